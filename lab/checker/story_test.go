package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

const (
	ms  = time.Millisecond
	sec = time.Second
)

var (
	relay   = record.ServerNode(0)
	mailbox = record.ServerNode(1)
	servers = []record.Node{relay, mailbox}
	item    = record.Digest("item")
	secret  = record.Digest("password")
)

// story writes the record of one vault of three toy devices, a, b and c, on
// machines 0 to 2. A run lasts 100 s and settles for 30.
type story struct {
	now     time.Duration
	run     *record.Run
	files   []*record.File
	devices []*toy
	a, b, c *toy
	made    int
}

// toy is a device that keeps a set of revisions.
type toy struct {
	*story
	node    record.Node
	machine int
	key     record.Hash
	seeded  frontier
	held    []*toyRevision
	lost    bool
	final   *record.Final
}

type toyRevision struct {
	record.Revision
	past []*toyRevision
	edit *record.Edit
}

func newStory() *story {
	s := &story{now: -sec, run: &record.Run{Duration: 100 * sec, Settle: 30 * sec}}
	for machine := range 5 {
		s.files = append(s.files, &record.File{Machine: machine})
	}
	s.lab(record.Nobody, s.run)
	s.lab(relay, &record.Server{Role: record.Relay, Machine: 4})
	s.lab(mailbox, &record.Server{Role: record.Mailbox, Machine: 4})
	s.a, s.b, s.c = s.declare(false), s.declare(false), s.declare(false)
	for _, d := range s.devices {
		d.open()
		d.log(&record.Links{Want: servers, Up: servers})
	}
	s.now = sec
	return s
}

func (s *story) declare(late bool) *toy {
	i := len(s.devices)
	d := &toy{story: s, node: record.DeviceNode(i), machine: i, key: record.Digest(fmt.Sprint("key", i)),
		seeded: frontier{{Author: record.Digest("key0"), Seq: 9, Hash: record.Digest("seed")}}}
	s.devices = append(s.devices, d)
	s.lab(d.node, &record.Device{Machine: i, Late: late})
	return d
}

func (s *story) write(machine int, n record.Node, b record.Body) {
	s.files[machine].Events = append(s.files[machine].Events, record.Event{At: s.now, Node: n, Body: b})
}

func (s *story) lab(n record.Node, b record.Body) { s.write(4, n, b) }
func (s *story) wait(d time.Duration)             { s.now += d }
func (d *toy) log(b record.Body)                  { d.write(d.machine, d.node, b) }
func (d *toy) open()                              { d.log(&record.Opened{Key: d.key, Frontier: d.frontier()}) }
func (d *toy) online(on bool)                     { d.log(&record.Presence{Online: on}) }
func (d *toy) synced(r *toyRevision)              { d.log(&record.Synced{Revision: r.Hash}) }

func (d *toy) flag(kind string, about ...*toy) {
	f := &record.Finding{Kind: kind}
	for _, p := range about {
		f.Devices = append(f.Devices, p.key)
	}
	d.log(f)
}

func (d *toy) current(with *toy, age time.Duration) {
	d.log(&record.Current{Claims: []record.Claim{{Peer: with.key, Age: age}}})
}

func (d *toy) frontier() frontier {
	f := slices.Clone(d.seeded)
	for _, r := range d.held {
		f = append(slices.DeleteFunc(f, func(tip record.Ref) bool { return tip.Author == r.Author && slices.Contains(r.Parents, tip) }), r.Ref)
	}
	slices.SortFunc(f, func(a, b record.Ref) int { return cmp.Compare(a.Hash.String(), b.Hash.String()) })
	return f
}

func (d *toy) author(kind string, chunks ...record.Hash) *toyRevision {
	d.wait(ms)
	d.made++
	r := &toyRevision{past: slices.Clone(d.held), Revision: record.Revision{Kind: kind, Parents: d.frontier(), Chunks: chunks, Size: 100,
		Ref: record.Ref{Author: d.key, Seq: 1, Hash: record.Digest(fmt.Sprint("revision", d.made))}}}
	for _, tip := range r.Parents {
		if tip.Author == d.key {
			r.Seq = max(r.Seq, tip.Seq+1)
		}
	}
	d.held = append(d.held, r)
	d.log(&record.Commit{Revisions: []record.Revision{r.Revision}, Chunks: chunks, Frontier: d.frontier()})
	return r
}

func (d *toy) save(e *record.Edit, chunks ...record.Hash) *toyRevision {
	e.Due, e.Record = d.now, item
	r := d.author(record.EditRevision, chunks...)
	if !e.Delete {
		e.Writes = []record.Write{{Field: secret, Value: r.Hash}}
	}
	r.edit, e.Revision = e, r.Hash
	d.log(e)
	return r
}

func (d *toy) put() *toyRevision { return d.save(&record.Edit{}) }

func (d *toy) attach() *toyRevision {
	return d.save(&record.Edit{Class: record.Attachment, AttachedBytes: 1000}, record.Digest("chunk"))
}

// hear takes a peer's statement and revisions, 10 ms from now. It flags nothing.
func (d *toy) hear(from *toy) *record.Commit {
	d.wait(10 * ms)
	c := &record.Commit{Exchanges: []record.Exchange{{Peer: from.key, Theirs: from.frontier(), Ours: d.frontier()}}}
	for _, r := range from.held {
		if !slices.Contains(d.held, r) {
			d.held = append(d.held, r)
			c.Revisions, c.Chunks, c.Frontier = append(c.Revisions, r.Revision), append(c.Chunks, r.Chunks...), d.frontier()
		}
	}
	d.log(c)
	return c
}

// spread gives everyone else what d has.
func (d *toy) spread() {
	for _, p := range d.devices {
		if p != d && !p.lost {
			p.hear(d)
		}
	}
}

// restart strikes the device, and reopens it a second later with its first keep revisions.
func (d *toy) restart(f *record.Fault, keep int) {
	d.wait(ms)
	d.log(f)
	d.wait(sec)
	d.held = slices.Clone(d.held[:keep])
	d.log(&record.Healed{Kind: f.Kind})
	d.open()
}

func (d *toy) wipe() { d.wait(ms); d.log(&record.Fault{Kind: record.Wipe}); d.lost = true }

func (d *toy) remove(target *toy) {
	d.author(record.RemoveRevision)
	d.log(&record.Removal{Target: target.key})
}

// outage takes servers down from now on.
func (s *story) outage(length time.Duration, of ...record.Node) {
	for _, n := range of {
		s.lab(n, &record.Fault{Kind: record.Kill})
		s.wait(length)
		s.lab(n, &record.Healed{Kind: record.Kill})
		s.wait(-length)
	}
}

// end reopens the stores: every write that no other saw is kept, the last one shown.
func (s *story) end() {
	s.now = 131 * sec
	for _, d := range s.devices {
		if d.lost || d.final != nil {
			continue
		}
		d.final = &record.Final{Frontier: d.frontier(), Head: record.Digest(fmt.Sprint(d.frontier()))}
		live, deleted := map[string]record.Write{}, false
		for _, r := range d.held {
			if r.edit == nil {
				continue
			}
			for _, old := range r.past {
				delete(live, old.Hash.String())
			}
			if deleted = deleted || r.edit.Delete; !r.edit.Delete {
				live[r.Hash.String()] = r.edit.Writes[0]
			}
		}
		for i, k := range slices.Sorted(maps.Keys(live)) {
			d.final.Values = append(d.final.Values, record.Value{Record: item, Write: live[k], State: record.State(min(i, 1))})
		}
		if deleted && len(live) == 0 {
			d.final.Deleted = []record.Hash{item}
		}
		d.log(d.final)
	}
}

// doctor ends the story and changes every final store.
func (s *story) doctor(change func(*record.Final)) {
	s.end()
	for _, d := range s.devices {
		if d.final != nil {
			change(d.final)
		}
	}
}

func (s *story) check(t *testing.T) *Report {
	t.Helper()
	s.end()
	r, err := Check(s.files)
	if err != nil {
		t.Fatal(err)
	}
	return r
}
