package fleet

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/lab/record"
)

// flushEvery is how much of a killed process's record may be lost, claims aside.
const flushEvery = 5 * time.Second

// recorder writes one process's record. Adding an event takes no lock: devices
// do it under their vault's, and on a busy machine would all queue behind
// whichever was descheduled while holding ours.
type recorder struct {
	clock
	// eager is for machines that may lose power.
	eager bool
	// brief tells the nodes whose events are abridged. It may be nil.
	brief  func(record.Node) bool
	latest atomic.Pointer[queued]

	mu  sync.Mutex
	out *record.Writer
}

type queued struct {
	record.Event
	earlier *queued
}

// addAt keeps the event, which must not change afterwards.
func (r *recorder) addAt(at time.Duration, n record.Node, event record.Body) {
	if r.abridges(n) {
		if event = record.Abridge(event); event == nil {
			return
		}
	}
	q := &queued{record.Event{At: at, Node: n, Body: event}, r.latest.Load()}
	for !r.latest.CompareAndSwap(q.earlier, q) {
		q.earlier = r.latest.Load()
	}
}

func (r *recorder) abridges(n record.Node) bool { return r.brief != nil && r.brief(n) }

func (r *recorder) add(n record.Node, event record.Body) { r.addAt(r.now(), n, event) }

// flush makes the events so far durable. After an error, every later call fails too.
func (r *recorder) flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var events []*queued
	for q := r.latest.Swap(nil); q != nil; q = q.earlier {
		events = append(events, q)
	}
	for _, q := range slices.Backward(events) {
		r.out.Append(q.At, q.Node, q.Body)
	}
	return r.out.Flush()
}

func (r *recorder) close() error { return cmp.Or(r.flush(), r.out.Close()) }

// addDurably is for what others will rely on: a save, a stored revision, a
// claim to be synced or a change to a disk. A record in brief does not wait for the disk.
func (r *recorder) addDurably(n record.Node, event record.Body) {
	r.add(n, event)
	if r.eager && !r.abridges(n) {
		_ = r.flush() // close returns the error again
	}
}

func (r *recorder) keepFlushing(ctx context.Context) {
	for r.wait(ctx, r.now()+flushEvery) {
		_ = r.flush() // close returns the error again
	}
}

// past is what a resumed share knows of a node from its earlier records.
type past struct {
	last     time.Duration        // of its latest event
	unsynced map[record.Hash]bool // its saved edits that it had not shown as synced
	removed  int                  // how many removals it had made
}

// beginning is before any event.
const beginning = -time.Duration(1 << 62)

type history map[record.Node]*past

func (h history) of(n record.Node) *past {
	if h[n] == nil {
		h[n] = &past{last: beginning, unsynced: map[record.Hash]bool{}}
	}
	return h[n]
}

// readHistory is empty unless the share is resuming.
func readHistory(s *Share) (history, error) {
	h := history{}
	if !s.Resume {
		return h, nil
	}
	files, err := record.ReadDir(s.Records())
	if err != nil {
		return nil, err
	}
	var synced []record.Event
	for _, f := range files {
		for _, e := range f.Events {
			p := h.of(e.Node)
			p.last = max(p.last, e.At)
			switch body := e.Body.(type) {
			case *record.Edit:
				p.unsynced[body.Revision] = true
			case *record.Synced:
				synced = append(synced, e)
			case *record.Removal:
				p.removed++
			}
		}
	}
	for _, e := range synced {
		delete(h[e.Node].unsynced, e.Body.(*record.Synced).Revision)
	}
	return h, nil
}
