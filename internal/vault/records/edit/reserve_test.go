package edit_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// emptyTrashApart has b purge "site" and erase its history before it hears of what a has done.
func emptyTrashApart(t *testing.T, a, b *recordstest.Device) {
	b.Save(edit.EmptyTrash(b.State, b.Now, b.Random, recordstest.Must(b.Get("site")).ID))
	emptied := recordstest.Checkpoint(t, b.Batches)
	b.State = recordstest.Load(t, nil, emptied)
	recordstest.Meet(a, b)
	recordstest.Equal(t, "held on both", a.Held(), b.Held())
}

// crossedRestore returns a pair on which a restore of "site" has crossed its purge.
func crossedRestore(t *testing.T) (a, b *recordstest.Device) {
	a, b = recordstest.Pair(t)
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	return a, b
}

func TestRecordThatCameBackOutlivesAnEmptiedTrash(t *testing.T) {
	eachReturn(t, func(t *testing.T, bringBack func(*recordstest.Device, string)) {
		a, b := recordstest.Pair(t)
		file := recordstest.ChunkStore{}.Seal(a, []byte("123"))
		a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "codes", file))
		deletion := a.Remove("site")
		recordstest.Meet(a, b)
		a.SetStore(recordstest.StoresAll)
		bringBack(a, deletion)
		a.Want("site", "username", "me", "password", "first")
		a.WantCounts(1, 0, 0)
		emptyTrashApart(t, a, b)
		recordstest.Equal(t, "held", recordstest.Must(b.Get("site")).Held, []string{records.FieldFile + "codes", "password", "username"})
		recordstest.Equal(t, "chunks that a checkpoint keeps", b.AppliedAttachments(), file.Chunks)
		b.Accept(b.Held()...)
		recordstest.Meet(a, b)
		for _, d := range []*recordstest.Device{a, b} {
			d.Want("site", "username", "me", "password", "first")
			recordstest.Equal(t, "attachment", recordstest.Must(d.File("site", "codes")), file)
			d.WantCounts(1, 0, 0)
		}
	})
}

func TestValuesThatOutlivedAPurgeCanBeErased(t *testing.T) {
	for name, erase := range map[string]func(*recordstest.Device){
		"discard":    func(d *recordstest.Device) { d.Discard(d.Held()...) },
		"one by one": func(d *recordstest.Device) { d.Discard(d.Held()[0]); d.Discard(d.Held()...) },
		"purge":      func(d *recordstest.Device) { d.Purge("site") },
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := crossedRestore(t)
			erase(a)
			a.WantCounts(0, 0, 0)
			recordstest.Equal(t, "keeps anything", a.Keeps("first") || a.Keeps("site") || a.Keeps("username"), false)
		})
	}
}

func TestValuesThatOutlivedAPurgeOutliveOtherCommands(t *testing.T) {
	a, _ := crossedRestore(t)
	a.Remove("site")
	a.Restore("site")
	a.Set("site", "password", "second")
	recordstest.Equal(t, "history has the password", slices.Contains(recordstest.Texts(recordstest.Must(a.History("site"))), "first"), true)
	recordstest.Equal(t, "held", recordstest.Texts(a.Held()), []string{"me"})
	a.Choose(a.Held()...)
	a.Want("site", "username", "me", "password", "second")
	a.WantCounts(1, 0, 0)
}

func TestAConflictOutlivesAnEmptiedTrash(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "a's")
	b.Set("site", "password", "b's")
	recordstest.Meet(a, b)
	before := recordstest.Texts(a.Conflicts()[0].Values)
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	a.Accept(a.Held()...)
	a.WantCounts(1, 1, 0)
	recordstest.Equal(t, "conflict", recordstest.Texts(a.Conflicts()[0].Values), before)
}

func TestAReserveIsNotOfferedInPlaceOfANewerValue(t *testing.T) {
	a, b := recordstest.Pair(t)
	c := recordstest.NewDevice(t, 3)
	recordstest.Meet(a, c)
	c.Set("site", "password", "newer")
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	recordstest.Meet(a, c)
	a.Accept(a.Held()...)
	a.Want("site", "username", "me", "password", "newer")
}

func TestAReserveGoesWithItsValue(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.SetStore(recordstest.StoresAll)
	a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "codes", recordstest.ChunkStore{}.Seal(a, []byte("123"))))
	a.Remove("site")
	a.Restore("site")
	for range records.FormerDepth + 1 {
		a.Set("site", "password", "later")
	}
	recordstest.Equal(t, "reserves of the password", len(a.Lookup("site").Heads(nil).Reserves().Of("Fpassword")), 0)
	a.Remove("site")
	a.KeepFormerDepth() // Then only a reserve could keep it.
	recordstest.Equal(t, "keeps the first password", a.Keeps("first"), false)
	recordstest.Equal(t, "reserves in the trash", len(a.Lookup("site").Heads(nil).Reserves()), 0)
	a.Restore("site")
	a.Purge("site")
	recordstest.Equal(t, "keeps anything", a.Keeps("later") || a.AppliedAttachments() != nil, false)
}

func TestARemovedDevicesRestoreUndoesNoPurge(t *testing.T) {
	a, thief := recordstest.Pair(t)
	a.Remove("site")
	recordstest.Meet(a, thief)
	seq := thief.Seq
	thief.Restore("site")
	a.Purge("site")
	recordstest.Meet(a, thief)
	a.Hold(thief, seq)
	recordstest.Equal(t, "held", recordstest.Texts(a.Held()), []string{"kept"})
	a.Discard(a.Held()...)
	a.WantCounts(0, 0, 0)
	recordstest.Equal(t, "keeps the password", a.Keeps("first"), false)
}

// The purge has erased what would show whether the held value replaced the other.
func TestAReserveConflictsWithAHeldValueThatIsAcceptedWithIt(t *testing.T) {
	a, b := recordstest.Pair(t)
	late := recordstest.NewDevice(t, 3)
	recordstest.Meet(a, late)
	late.Set("site", "password", "newer")
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	a.Receive(late.Batches...)
	a.Hold(late, 0)
	a.Accept(a.Held()...)
	a.Want("site", "username", "me", "password", "newer")
	a.WantCounts(1, 1, 0)
	recordstest.Equal(t, "conflict", recordstest.Texts(a.Conflicts()[0].Values), []string{"newer", "first"})
}

func TestUndoHoldsAReserveAgain(t *testing.T) {
	set := func(d *recordstest.Device) string { return d.Set("site", "password", "typo") }
	accept := func(d *recordstest.Device) string {
		return d.Save(edit.Accept(d.State, d.Now, d.Random, recordstest.IDsOf(d.Held())...))
	}
	for _, edit := range []func(*recordstest.Device) string{set, accept} {
		for _, forgets := range []bool{false, true} {
			a, _ := crossedRestore(t)
			held := recordstest.Texts(a.Held())
			for range 2 {
				made := edit(a)
				if forgets {
					a.Compact()
				}
				a.Undo(made)
				recordstest.Equal(t, "held", slices.Sorted(slices.Values(recordstest.Texts(a.Held()))), slices.Sorted(slices.Values(held)))
				a.Want("site")
			}
			accept(a)
			a.Want("site", "username", "me", "password", "first")
			a.WantCounts(1, 0, 0)
		}
	}
}

func TestEditingARecordOfReservesLeavesItsPathToTheLiveOne(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	b.Purge("site")
	b.Now += 60_000
	b.Compact()
	b.Save(edit.Put(b.State, b.Now, b.Random, edit.Change{Path: "other", Set: map[string]string{"password": "live"}}))
	b.Save(edit.Move(b.State, b.Now, b.Random, "other", "site"))
	recordstest.Meet(a, b)
	rival := recordstest.Must(a.Get("site")).Rivals[0]
	a.Set(rival, "password", "typed")
	a.Want("site", "password", "live")
	a.Want(rival, "password", "typed")
}
