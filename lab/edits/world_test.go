package edits

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// A store is the product's side of a device.
type store interface {
	state() *records.State
	save(records.Draft) format.Hash
	chunk(format.Hash) ([]byte, error)
	putChunk([]byte)
	exchange(with store)
	remove(target store)
	checkpoint()
	forgetPurged()
	former() transfer.FormerVault

	// These return another: a new member, the same after a restart, one from its backup, and the founder of an empty vault.
	invite() store
	reopened() store
	recovered(kept ...store) store
	newVault() store
}

type device struct {
	store
	// author tells it from the others that have had its place.
	author int
	knows  knowledge
}

// world is three devices, and the model of each.
type world struct {
	devices [3]*device
	// now is the number of the present step, from 1.
	now     int
	metAt   int // the last step in which all met to end the wait of a purge or discard
	events  []*event
	edits   map[*event]format.Hash // those that undo can be given
	records map[string]int         // the step that made each family
	files   map[string]string      // contents, by how listings describe them
	// notes say what each step turned out to do.
	notes map[int]string
}

func newWorld(first store) *world {
	w := &world{edits: map[*event]format.Hash{}, records: map[string]int{}, files: map[string]string{}, notes: map[int]string{}}
	w.devices = [3]*device{{first, 0, knowledge{}}, {first.invite(), -1, knowledge{}}, {first.invite(), -2, knowledge{}}}
	w.syncAll(w.devices[0])
	return w
}

func (w *world) note(format string, args ...any) {
	w.notes[w.now] += fmt.Sprintf(format, args...) + " "
}

func (w *world) wall() int64 { return start + int64(w.now)*stepTime }

func (w *world) check(d *device) sight {
	s := w.look(d.store)
	for _, record := range slices.Sorted(maps.Values(w.records)) {
		d.knows.judge(record).require(s[record])
	}
	return s
}

func requireSame(kind string, a, b sight) {
	if a.String() != b.String() {
		fail(kind, "%v\nagainst%v", a, b)
	}
}

func (w *world) sync(a, b *device) {
	a.exchange(b.store)
	maps.Copy(a.knows, b.knows)
	maps.Copy(b.knows, a.knows)
	requireSame("diverged", w.check(a), w.check(b))
}

// syncAll goes by way of a device that all know.
func (w *world) syncAll(hub *device) {
	others := only(w.devices[:], func(d *device) bool { return d != hub })
	for _, d := range append(others, others[0]) {
		hub.exchange(d.store)
		maps.Copy(hub.knows, d.knows)
	}
	for _, d := range others {
		maps.Copy(d.knows, hub.knows)
		requireSame("diverged", w.check(hub), w.check(d))
	}
}

// endWait does what a refusal says, if there is one. That must end it.
func (w *world) endWait(d *device, try func() error) {
	if errors.Is(try(), records.ErrUnconfirmed) {
		w.note("after a wait")
		w.syncAll(d)
		w.syncAll(d)
		if err := try(); errors.Is(err, records.ErrUnconfirmed) {
			fail("waiting", "%v", err)
		}
	}
}

func (w *world) checkpoint(d *device) {
	before := w.look(d.store)
	d.checkpoint()
	requireSame("checkpoint", before, w.look(d.store))
	requireSame("checkpoint", before, w.look(d.reopened()))
}

func (w *world) restart(d *device) {
	before := w.look(d.store)
	d.store = d.reopened()
	requireSame("restart", before, w.look(d.store))
}

// rehearse recovers from a backup of a device, and moves it, both on the side. So it can be done amid any crossing.
func (w *world) rehearse(d *device) {
	before := w.look(d.store)
	requireSame("backup", before, w.look(d.recovered()))
	requireSame("move", before, w.look(w.moved(d.store)))
}

// recoverFrom replaces a device by one recovered from its backup.
func (w *world) recoverFrom(d *device) {
	w.syncAll(d)
	before := w.look(d.store)
	peers := only(w.devices[:], func(p *device) bool { return p != d })
	d.store, d.author = d.recovered(peers[0].store, peers[1].store), w.now
	w.syncAll(d)
	requireSame("backup", before, w.look(d.store))
}

// remove has the third device get the last edits of the one that is removed. A new one takes its place, and all meet.
func (w *world) remove(d, target, third *device) {
	crossing := only(target.knows.events(), func(e *event) bool { return e.author == target.author && !d.knows[e] })
	w.sync(target, third)
	d.remove(target.store)
	for _, e := range crossing {
		e.held = true
	}
	*target = device{d.invite(), w.now, maps.Clone(d.knows)}
	w.syncAll(d)
}

func (e *event) takesValues() bool {
	return e.command == "discard" || slices.ContainsFunc(slices.Concat(e.writes, e.accepts), func(w *write) bool { return w.key == keyPurge })
}

// showsErased reports whether a device has a current value that is purged on another, where an edit has replaced it again.
func (w *world) showsErased(d, other *device) bool {
	for _, record := range w.records {
		v := d.knows.judge(record)
		for x := range other.knows.judge(record).erased {
			if v.applied[x] && !v.dead[x] {
				return true
			}
		}
	}
	return false
}

// move takes a device to a new paper key. The others follow, and what only they had is held.
func (w *world) move(d *device) {
	late := only(w.events, func(e *event) bool { return !d.knows[e] })
	left := &device{d.store, d.author, maps.Clone(d.knows)}
	d.store = w.moved(d.store)
	purges := w.purgesUnheardBy(d, late)
	for _, follower := range only(w.devices[:], func(p *device) bool { return p != d }) {
		// A follower holds again what was purged or discarded unknown to it. The tests of package transfer judge that.
		if slices.ContainsFunc(d.knows.events(), func(e *event) bool { return !follower.knows[e] && e.takesValues() }) || w.showsErased(follower, d) {
			w.sync(left, follower)
		}
		next := d.invite()
		w.carry(follower.store, next, false)
		follower.store = next
		d.exchange(next)
	}
	offered := writeSet{}
	for _, e := range late {
		brought := func(x *write) bool {
			return slices.ContainsFunc(w.devices[:], func(p *device) bool {
				v := p.knows.judge(e.record)
				return p.knows[e] && !v.erased[x] && (v.applied[x] || !v.discarded[x])
			})
		}
		for _, x := range e.writes {
			x.neverBrought = !brought(x)
		}
		offered.add(only(e.accepts, brought))
	}
	for _, e := range late {
		e.held = true
		for _, purge := range e.writes { // Its discards stay behind, so its list names no value that it had only discarded.
			purge.saw = only(purge.saw, func(x *write) bool {
				return !slices.Contains(purge.sawDiscarded, x) || !d.knows[x.by] || !d.knows.judge(e.record).isHeld(x)
			})
		}
	}
	for _, e := range w.events { // What a follower has accepted is offered again, in spite of a discard.
		e.untraced = true
		e.discards = only(e.discards, func(x *write) bool { return !offered[x] })
		for _, purge := range e.writes {
			purge.saw = only(purge.saw, func(x *write) bool { return !offered[x] || !slices.Contains(purge.sawDiscarded, x) })
		}
	}
	clear(w.edits)
	w.syncAll(d)
	w.requireHeldPurges(d, purges)
}

func (w *world) moved(from store) store {
	next := from.newVault()
	w.carry(from, next, true)
	w.carry(from, next, false)
	return next
}

func (w *world) carry(from, to store, first bool) {
	former := from.former()
	var draft records.Draft
	var err error
	if first {
		draft, err = transfer.MoveIn(to.state(), w.wall(), rand.Reader, former)
	} else {
		draft, _, err = transfer.Bring(to.state(), w.wall(), rand.Reader, former)
	}
	ok(err)
	for _, body := range draft.Bodies {
		for _, id := range body.Chunks {
			chunk, err := from.chunk(id)
			ok(err)
			to.putChunk(chunk)
		}
	}
	to.save(draft)
}
