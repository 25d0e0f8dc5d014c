// Package feed delivers events to readers that may be slow, and never waits for one.
package feed

import (
	"context"
	"slices"
	"sync"
)

// Topic is what an event is about. A reader's queue holds one event for each.
type Topic struct{ Kind, ID string }

// Rules say how events merge.
type Rules[E any] struct {
	// Room is the length of a queue. Past it, the oldest event with an ID is dropped, so it must be at least the number of kinds.
	Room  int
	Topic func(E) Topic
	// Merge returns what takes the place of an unread event when another on its topic comes.
	Merge func(unread, next E) E
}

// Feed has a queue for each reader. It is safe for concurrent use.
type Feed[E any] struct {
	rules Rules[E]

	mu      sync.Mutex
	readers []*reader[E]
	closed  bool
}

type reader[E any] struct {
	cancel context.CancelFunc
	events chan E
}

// New returns a feed with no readers.
func New[E any](rules Rules[E]) *Feed[E] { return &Feed[E]{rules: rules} }

// Subscribe delivers events until ctx ends or the feed closes, and then closes the channel.
func (f *Feed[E]) Subscribe(ctx context.Context) <-chan E {
	ctx, cancel := context.WithCancel(ctx)
	r := &reader[E]{cancel: cancel, events: make(chan E, f.rules.Room)}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers = append(f.readers, r); f.closed {
		cancel()
	}
	context.AfterFunc(ctx, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.readers = slices.DeleteFunc(f.readers, func(o *reader[E]) bool { return o == r })
		close(r.events)
	})
	return r.events
}

// Publish calls events once for each reader, so that no two share what an event points to.
func (f *Feed[E]) Publish(events func(add func(E))) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.readers {
		events(func(e E) { f.add(r.events, e) })
	}
}

// Close ends every subscription.
func (f *Feed[E]) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	for _, r := range f.readers {
		r.cancel()
	}
}

// add takes back what is unread, and queues it again with e merged in.
// No goroutine stands between it and the reader, since each would wait its turn on a busy machine.
func (f *Feed[E]) add(events chan E, e E) {
	var queue []E
	for len(events) > 0 {
		select {
		case unread := <-events:
			queue = append(queue, unread)
		default:
		}
	}
	if i := slices.IndexFunc(queue, func(o E) bool { return f.rules.Topic(o) == f.rules.Topic(e) }); i >= 0 {
		queue[i] = f.rules.Merge(queue[i], e)
	} else if queue = append(queue, e); len(queue) > cap(events) {
		oldest := slices.IndexFunc(queue, func(o E) bool { return f.rules.Topic(o).ID != "" })
		queue = slices.Delete(queue, oldest, oldest+1)
	}
	for _, e := range queue {
		events <- e
	}
}
