package edit_test

import (
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// emptyTrashApart has b purge "site" and erase its history before it hears of what a has done.
func emptyTrashApart(t *testing.T, a, b *recordstest.Device) {
	b.Save(edit.EmptyTrash(b.State, b.Now, b.Random, recordstest.Must(b.Get("site")).ID))
	emptied := recordstest.Checkpoint(t, b.Batches)
	b.State = recordstest.Load(t, nil, emptied)
	recordstest.Meet(a, b)
	recordstest.Equal(t, "records on both", a.Paths(true), b.Paths(true))
	recordstest.Equal(t, "held on both", a.Held(), b.Held())
	for _, path := range a.Paths(true) {
		recordstest.Equal(t, "history on both", recordstest.Texts(recordstest.Must(a.History(path))), recordstest.Texts(recordstest.Must(b.History(path))))
	}
}

// restoreValues makes some values of a record's history current.
func restoreValues(d *recordstest.Device, keep func(records.Value) bool) {
	d.Choose(slices.DeleteFunc(recordstest.Must(d.History("site")), func(v records.Value) bool { return !v.Replaced || !keep(v) })...)
}

func inHistory(d *recordstest.Device, value string) bool {
	return slices.Contains(recordstest.Texts(recordstest.Must(d.History("site"))), value)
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
		b.Want("site")
		b.WantCounts(1, 1, 0)
		recordstest.Equal(t, "chunks that a checkpoint keeps", b.AppliedAttachments(), file.Chunks)
		restoreValues(b, func(v records.Value) bool { return v.Field != records.FieldState })
		recordstest.Meet(a, b)
		for _, d := range []*recordstest.Device{a, b} {
			d.Want("site", "username", "me", "password", "first")
			recordstest.Equal(t, "attachment", recordstest.Must(d.File("site", "codes")), file)
			d.WantCounts(1, 0, 0)
		}
	})
}

func TestValuesThatOutlivedAPurgeCanBeErased(t *testing.T) {
	a, _ := crossedRestore(t)
	a.Purge("site")
	a.WantCounts(0, 0, 0)
	recordstest.Equal(t, "keeps anything", a.Keeps("first") || a.Keeps("site") || a.Keeps("username"), false)

	a, _ = crossedRestore(t)
	a.Choose(a.Conflicts()[0].Values...)
	a.PurgeHistory("site")
	recordstest.Equal(t, "keeps a value", a.Keeps("first") || a.Keeps("username"), false)
}

func TestValuesThatOutlivedAPurgeOutliveOtherCommands(t *testing.T) {
	a, _ := crossedRestore(t)
	a.Remove("site")
	a.Restore("site")
	a.Undo(a.Set("site", "password", "typo"))
	a.Set("site", "password", "second")
	a.Compact()
	recordstest.Equal(t, "history has the password", inHistory(a, "first"), true)
	restoreValues(a, func(v records.Value) bool { return v.Value == "me" })
	a.Want("site", "username", "me", "password", "second")
	a.WantCounts(1, 0, 0)
}

func TestBothSidesOfAConflictOutliveAnEmptiedTrash(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "a's")
	b.Set("site", "password", "b's")
	recordstest.Meet(a, b)
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	recordstest.Equal(t, "history has both", inHistory(b, "a's") && inHistory(b, "b's"), true)
}

// Releases up to 0.5.0 reserved only the present values, under other keys.
func TestAStoredReserveOfAPresentValueJoinsTheHistory(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Save(edit.Draft(a.State, a.Now, a.Random, func(e *edit.Editor) error {
		r := a.Lookup("site")
		restored := edit.Over(r.Heads(nil), codec.Cell{Key: codec.KeyState, Value: string(codec.StateRestored) + "site"})
		e.Emit(e.Header(r.ID(), 1), []edit.Staged{{Cell: codec.Cell{Key: "Fpassword", Value: "first"}, Fresh: true}, {Cell: codec.Cell{Key: "Fusername", Value: "me"}, Fresh: true}}, nil)
		e.Emit(e.Header(r.ID(), 1), []edit.Staged{restored}, nil)
		return nil
	}))
	emptyTrashApart(t, a, b)
	b.WantCounts(1, 1, 0)
	b.Remove("site")
	b.Restore("site")
	b.Compact()
	restoreValues(b, func(v records.Value) bool { return v.Field != records.FieldState })
	b.Want("site", "username", "me", "password", "first")
}

func TestAnAttachmentWithTheLongestNameHasAReserve(t *testing.T) {
	a, b := recordstest.Pair(t)
	name, file := strings.Repeat("n", records.MaxName), recordstest.ChunkStore{}.Seal(a, []byte("123"))
	a.Save(edit.Attach(a.State, a.Now, a.Random, "site", name, file))
	a.Remove("site")
	recordstest.Meet(a, b)
	a.SetStore(recordstest.StoresAll)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	restoreValues(b, func(v records.Value) bool { return v.Field == records.FieldFile+name })
	recordstest.Equal(t, "attachment", recordstest.Must(b.File("site", name)), file)
}

func TestAReserveIsNoRivalToAHeldValueThatIsAccepted(t *testing.T) {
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
	a.Want("site", "password", "newer")
	a.WantCounts(1, 0, 0)
	recordstest.Equal(t, "history", a.PasswordsInHistory(), []string{"newer", "first"})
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
	a.Want("site", "password", "newer")
	recordstest.Equal(t, "held", len(a.Held()), 0)
	recordstest.Equal(t, "history has the others", inHistory(a, "first") && inHistory(a, "me"), true)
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
	a.Remove("site")
	a.KeepFormerDepth() // Then only a reserve could keep it.
	recordstest.Equal(t, "keeps the first password", a.Keeps("first"), false)
	recordstest.Equal(t, "reserves in the trash", a.Lookup("site").Heads(nil).HasReserves(), false)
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

// A restore drops the reserves that it writes anew, so its acceptance must not leave the new ones behind.
func TestAFollowersReserveOutlivesARestoreThatIsAccepted(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Save(edit.Draft(a.State, a.Now, a.Random, func(e *edit.Editor) error {
		reserve := codec.FieldCell("password", "brought").Reserve()
		reserve.Flags = codec.WriteFiller
		e.Emit(e.Header(a.Lookup("site").ID(), 1), []edit.Staged{{Cell: reserve, Fresh: true}}, nil)
		return nil
	}))
	a.Remove("site")
	recordstest.Meet(a, b)
	seq := b.Seq
	b.Restore("site")
	recordstest.Meet(a, b)
	a.Hold(b, seq)
	a.Accept(slices.DeleteFunc(a.Held(), func(v records.Value) bool { return v.Field != records.FieldState })...)
	recordstest.Equal(t, "held", recordstest.Texts(a.Held()), []string{"brought"})
	a.Accept(a.Held()...)
	a.Want("site", "username", "me", "password", "first")
	recordstest.Equal(t, "history has it", inHistory(a, "brought"), true)
}
