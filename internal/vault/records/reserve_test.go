package records

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func storesAll(format.Hash) bool { return true }

// emptyTrashApart has b purge "site" and erase its history before it hears of what a has done.
func emptyTrashApart(t *testing.T, a, b *device) {
	b.save(b.EmptyTrash(b.now, b.random, must(b.Get("site")).ID))
	emptied := checkpoint(t, b.batches)
	b.State = load(t, nil, emptied)
	meet(a, b)
	equal(t, "held on both", a.Held(), b.Held())
}

// crossedRestore returns a pair on which a restore of "site" has crossed its purge.
func crossedRestore(t *testing.T) (a, b *device) {
	a, b = pair(t)
	a.remove("site")
	meet(a, b)
	a.restore("site")
	emptyTrashApart(t, a, b)
	return a, b
}

func (d *device) keeps(text string) bool {
	snapshot, _ := d.Snapshot()
	return bytes.Contains(snapshot, []byte(text))
}

func TestRecordThatCameBackOutlivesAnEmptiedTrash(t *testing.T) {
	eachReturn(t, func(t *testing.T, bringBack func(*device, string)) {
		a, b := pair(t)
		file := chunkStore{}.seal(a, []byte("123"))
		a.save(a.Attach(a.now, a.random, "site", "codes", file))
		deletion := a.remove("site")
		meet(a, b)
		a.SetStore(storesAll)
		bringBack(a, deletion)
		a.want("site", "username", "me", "password", "first")
		a.wantCounts(1, 0, 0)
		emptyTrashApart(t, a, b)
		equal(t, "held", must(b.Get("site")).Held, []string{FieldFile + "codes", "password", "username"})
		equal(t, "chunks that a checkpoint keeps", b.AppliedAttachments(), file.Chunks)
		b.accept(b.Held()...)
		meet(a, b)
		for _, d := range []*device{a, b} {
			d.want("site", "username", "me", "password", "first")
			equal(t, "attachment", must(d.File("site", "codes")), file)
			d.wantCounts(1, 0, 0)
		}
	})
}

func TestValuesThatOutlivedAPurgeCanBeErased(t *testing.T) {
	for name, erase := range map[string]func(*device){
		"discard":    func(d *device) { d.discard(d.Held()...) },
		"one by one": func(d *device) { d.discard(d.Held()[0]); d.discard(d.Held()...) },
		"purge":      func(d *device) { d.purge("site") },
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := crossedRestore(t)
			erase(a)
			a.wantCounts(0, 0, 0)
			equal(t, "keeps anything", a.keeps("first") || a.keeps("site") || a.keeps("username"), false)
		})
	}
}

func TestValuesThatOutlivedAPurgeOutliveOtherCommands(t *testing.T) {
	a, _ := crossedRestore(t)
	a.remove("site")
	a.restore("site")
	a.set("site", "password", "second")
	equal(t, "history has the password", slices.Contains(texts(must(a.History("site"))), "first"), true)
	equal(t, "held", texts(a.Held()), []string{"me"})
	a.choose(a.Held()...)
	a.want("site", "username", "me", "password", "second")
	a.wantCounts(1, 0, 0)
}

func TestAConflictOutlivesAnEmptiedTrash(t *testing.T) {
	a, b := pair(t)
	a.set("site", "password", "a's")
	b.set("site", "password", "b's")
	meet(a, b)
	before := texts(a.Conflicts()[0].Values)
	a.remove("site")
	meet(a, b)
	a.restore("site")
	emptyTrashApart(t, a, b)
	a.accept(a.Held()...)
	a.wantCounts(1, 1, 0)
	equal(t, "conflict", texts(a.Conflicts()[0].Values), before)
}

func TestAReserveIsNotOfferedInPlaceOfANewerValue(t *testing.T) {
	a, b := pair(t)
	c := newDevice(t, 3)
	meet(a, c)
	c.set("site", "password", "newer")
	a.remove("site")
	meet(a, b)
	a.restore("site")
	emptyTrashApart(t, a, b)
	meet(a, c)
	a.accept(a.Held()...)
	a.want("site", "username", "me", "password", "newer")
}

func TestAReserveGoesWithItsValue(t *testing.T) {
	a, _ := pair(t)
	a.SetStore(storesAll)
	a.save(a.Attach(a.now, a.random, "site", "codes", chunkStore{}.seal(a, []byte("123"))))
	a.remove("site")
	a.restore("site")
	for range FormerDepth + 1 {
		a.set("site", "password", "later")
	}
	equal(t, "reserves of the password", len(a.lookup("site").heads(nil).reserves().of("Fpassword")), 0)
	a.remove("site")
	a.KeepFormerDepth() // Then only a reserve could keep it.
	equal(t, "keeps the first password", a.keeps("first"), false)
	equal(t, "reserves in the trash", len(a.lookup("site").heads(nil).reserves()), 0)
	a.restore("site")
	a.purge("site")
	equal(t, "keeps anything", a.keeps("later") || a.AppliedAttachments() != nil, false)
}

func TestARemovedDevicesRestoreUndoesNoPurge(t *testing.T) {
	a, thief := pair(t)
	a.remove("site")
	meet(a, thief)
	seq := thief.seq
	thief.restore("site")
	a.purge("site")
	meet(a, thief)
	a.hold(thief, seq)
	equal(t, "held", texts(a.Held()), []string{"kept"})
	a.discard(a.Held()...)
	a.wantCounts(0, 0, 0)
	equal(t, "keeps the password", a.keeps("first"), false)
}

// The purge has erased what would show whether the held value replaced the other.
func TestAReserveConflictsWithAHeldValueThatIsAcceptedWithIt(t *testing.T) {
	a, b := pair(t)
	late := newDevice(t, 3)
	meet(a, late)
	late.set("site", "password", "newer")
	a.remove("site")
	meet(a, b)
	a.restore("site")
	emptyTrashApart(t, a, b)
	a.receive(late.batches...)
	a.hold(late, 0)
	a.accept(a.Held()...)
	a.want("site", "username", "me", "password", "newer")
	a.wantCounts(1, 1, 0)
	equal(t, "conflict", texts(a.Conflicts()[0].Values), []string{"newer", "first"})
}

func TestUndoHoldsAReserveAgain(t *testing.T) {
	set := func(d *device) string { return d.set("site", "password", "typo") }
	accept := func(d *device) string { return d.save(d.Accept(d.now, d.random, idsOf(d.Held())...)) }
	for _, edit := range []func(*device) string{set, accept} {
		for _, forgets := range []bool{false, true} {
			a, _ := crossedRestore(t)
			held := texts(a.Held())
			for range 2 {
				made := edit(a)
				if forgets {
					a.compact()
				}
				a.undo(made)
				equal(t, "held", slices.Sorted(slices.Values(texts(a.Held()))), slices.Sorted(slices.Values(held)))
				a.want("site")
			}
			accept(a)
			a.want("site", "username", "me", "password", "first")
			a.wantCounts(1, 0, 0)
		}
	}
}

func TestEditingARecordOfReservesLeavesItsPathToTheLiveOne(t *testing.T) {
	a, b := pair(t)
	a.remove("site")
	meet(a, b)
	a.restore("site")
	b.purge("site")
	b.now += 60_000
	b.compact()
	b.save(b.Put(b.now, b.random, Change{Path: "other", Set: map[string]string{"password": "live"}}))
	b.save(b.Move(b.now, b.random, "other", "site"))
	meet(a, b)
	rival := must(a.Get("site")).Rivals[0]
	a.set(rival, "password", "typed")
	a.want("site", "password", "live")
	a.want(rival, "password", "typed")
}
