package edit_test

import (
	"errors"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestUndoOneAtATimeOrAllAtOnce(t *testing.T) {
	for _, together := range []bool{false, true} {
		a, _ := recordstest.Pair(t)
		edits := []string{
			a.Set("site", "password", "second"),
			a.Set("site", "password", "third"),
			a.Set("site", "notes", "new"),
			a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "site", Unset: []string{"username"}})),
			a.Save(edit.Archive(a.State, a.Now, a.Random, "site", true)),
			a.Save(edit.Move(a.State, a.Now, a.Random, "site", "moved")),
			a.Remove("moved"),
			a.Set("made", "password", "1"),
			a.Set("made", "password", "2"),
		}
		a.Compact()
		var actions []string
		for i, entry := range a.Log(len(edits)) {
			actions = append(actions, entry.Action)
			recordstest.Equal(t, "edit", entry.Origin.Rev.String(), edits[len(edits)-1-i])
		}
		recordstest.Equal(t, "actions", actions, []string{"edit", "create", "delete", "move", "archive", "edit", "edit", "edit", "edit"})
		if together {
			a.Undo(edits...)
		} else {
			for i := range edits {
				a.Undo(edits[len(edits)-1-i][:10])
			}
		}
		a.Want("site", "username", "me", "password", "first")
		recordstest.Equal(t, "paths", recordstest.Paths(a.List(false)), []string{"site"})
	}
}

func TestUndoLeavesLaterAndConcurrentWorkAlone(t *testing.T) {
	a, b := recordstest.Pair(t)
	edit := a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "site", Set: map[string]string{"username": "oops", "password": "oops", "url": "oops"}}))
	a.Set("site", "username", "later")
	b.Set("site", "password", "concurrent")
	recordstest.Meet(a, b)
	a.Undo(edit)
	a.Want("site", "username", "later", "password", "concurrent")
	a.WantCounts(1, 0, 0)
}

func TestUndoCoversEveryBodyOfAnImport(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	entries := recordstest.SampleEntries(3000)
	edit, _ := a.Load(entries...)
	recordstest.Equal(t, "several bodies", len(a.Batches) > 1, true)
	a.Compact()
	for _, entry := range a.Log(0) {
		recordstest.Equal(t, "edit", entry.Origin.Rev.String(), edit)
	}
	a.Set(entries[0].Path, "password", "in use")
	a.Undo(edit)
	recordstest.Equal(t, "paths", recordstest.Paths(a.List(false)), []string{entries[0].Path})
	a.Load(entries...)
	a.WantCounts(len(entries), 0, 0)
}

func TestUndoRefusesWhatItCannotRestore(t *testing.T) {
	a, _ := recordstest.Pair(t)
	var edits []string
	for i := range records.FormerDepth + 1 {
		edits = append(edits, a.Set("site", "password", fmt.Sprint(i)))
	}
	a.CompactShallow()
	if _, err := edit.Undo(a.State, a.Now, a.Random, edits...); !errors.Is(err, records.ErrNotFound) {
		t.Errorf("past what an earlier release kept: %v", err)
	}
	if _, err := edit.Undo(a.State, a.Now, a.Random, a.Purge("site")); !errors.Is(err, records.ErrInvalid) {
		t.Errorf("a purge: %v", err)
	}
}

func TestUndoOfOneOfTwoCreationsKeepsTheOther(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("bank", "password", "right")
	b.Now += 60_000
	edit := b.Set("bank", "password", "wrong")
	recordstest.Meet(a, b)
	a.Want("bank", "password", "wrong")
	a.Undo(edit)
	a.Want("bank", "password", "right")
	a.WantCounts(2, 0, 0)
}

func TestUndoThatCoversACreationKeepsWhatOthersWrote(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	edits := []string{a.Set("bank", "password", "first")}
	recordstest.Meet(a, b)
	b.Set("bank", "password", "good")
	recordstest.Meet(a, b)
	edits = append(edits, a.Set("bank", "password", "bad"), a.Set("bank", "url", "bad.example"))
	a.Undo(edits...)
	a.Want("bank", "password", "good")
}

func TestUndoGivesBackThePathsThatItFrees(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Set("bank", "password", "bank's")
	a.Undo(a.Remove("site"), a.Save(edit.Move(a.State, a.Now, a.Random, "bank", "old")),
		a.Set("site", "password", "junk"), a.Set("bank", "password", "junk"))
	a.Want("site", "username", "me", "password", "first")
	a.Want("bank", "password", "bank's")
	a.WantCounts(2, 0, 0)
}

func TestUndoLeavesAndRestoresOthersConflicts(t *testing.T) {
	a, b := recordstest.Pair(t)
	c := recordstest.NewDevice(t, 3)
	recordstest.Meet(a, c)
	bad := a.Set("site", "password", "bad")
	b.Set("site", "password", "from b")
	c.Set("site", "password", "from c")
	recordstest.Meet(a, b, c)
	a.Undo(bad)
	a.WantCounts(1, 1, 0)
	before := recordstest.Texts(a.Conflicts()[0].Values)
	a.Undo(a.Set("site", "password", "settled by mistake"))
	a.WantCounts(1, 1, 0)
	recordstest.Equal(t, "conflict", recordstest.Texts(a.Conflicts()[0].Values), before)
}

func TestUndoOfTheFirstEditAfterAPurgeIsNoCreation(t *testing.T) {
	for name, edit := range map[string]func(*recordstest.Device) string{
		"set":    func(d *recordstest.Device) string { return d.Set("site", "password", "mistake") },
		"add":    func(d *recordstest.Device) string { return d.Set("site", "notes", "mistake") },
		"delete": func(d *recordstest.Device) string { return d.Remove("site") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := recordstest.Pair(t)
			a.Set("site", "password", "survivor")
			b.Purge("site")
			recordstest.Meet(a, b)
			mistake := edit(a)
			recordstest.Equal(t, "logged as a creation", a.Log(1)[0].Action == "create", false)
			a.Undo(mistake)
			a.Want("site", "password", "survivor")
		})
	}
}

func TestUndoDoesNotApplyAHeldValue(t *testing.T) {
	a, thief := recordstest.PairOf(t)
	thief.Set("bank", "password", "thief's")
	recordstest.Meet(a, thief)
	edit := a.Set("bank", "password", "mistake")
	a.Hold(thief, 0)
	a.Undo(edit)
	a.Want("bank", "password", "old")
}

func TestUndoGivesASharedPathBackToTheRecordThatHadIt(t *testing.T) {
	for _, remove := range []bool{false, true} {
		recordstest.EachOrder(t, func(a, b *recordstest.Device) {
			one, two := fmt.Sprint("one", a.ID[0]), fmt.Sprint("two", a.ID[0])
			a.Set(one, "password", "older")
			a.Set(two, "password", "younger")
			recordstest.Meet(a, b)
			a.Move(one, "work/bank")
			b.Move(two, "work/bank")
			recordstest.Meet(a, b)
			before := a.Paths(false)
			if remove {
				a.Undo(a.Save(edit.DeleteFolder(a.State, a.Now, a.Random, "work")))
			} else {
				a.Undo(a.Save(edit.MoveFolder(a.State, a.Now, a.Random, "work", "job")))
			}
			a.Want("work/bank", "password", "older")
			recordstest.Equal(t, "paths", a.Paths(false), before)
		})
	}
}

// The purge erases history up to a clock that is later than the survivor's.
func TestValueThatOutlivedAPurgeStaysInTheHistory(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "survivor")
	b.Set("site", "notes", "one")
	b.Set("site", "notes", "two")
	b.Purge("site")
	recordstest.Meet(a, b)
	mistake := a.Set("site", "password", "mistake")
	recordstest.Equal(t, "history", recordstest.Texts(recordstest.Must(a.History("site"))), []string{"mistake", "survivor"})
	a.Undo(mistake)
	a.Want("site", "password", "survivor")
}

func TestUndoOfASecondDeleteLeavesTheRecordInTheTrash(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Remove("site")
	again := a.Save(edit.Choose(a.State, a.Now, a.Random, recordstest.Must(a.History("site"))[0].ID))
	a.Undo(again, a.Set("other", "password", "junk"))
	a.WantCounts(0, 0, 0)
}

func TestUndoTrashesARecordThatTheEditsMadeDeletedAndRestored(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	a.Undo(a.Set("junk", "password", "one"), a.Remove("junk"), a.Restore("junk"), a.Set("junk", "password", "two"))
	a.WantCounts(0, 0, 0)
}

func TestValueThatOutlivedOnePurgeIsErasedByAnother(t *testing.T) {
	a, b := recordstest.Pair(t)
	c := recordstest.NewDevice(t, 3)
	a.Set("site", "password", "survivor")
	recordstest.Meet(a, c)
	b.Set("site", "notes", "one")
	b.Set("site", "notes", "two")
	b.Purge("site")
	c.Purge("site")
	recordstest.Meet(a, b)
	a.Set("site", "password", "later")
	recordstest.Meet(a, c)
	recordstest.Equal(t, "it is remembered", recordstest.Remembers(a.State, "survivor"), false)
}

// The edit gives the survivor the path of a held move, whose own past has been purged.
func TestUndoOfAnEditThatNamedARecordNeedsNoEarlierPath(t *testing.T) {
	a, phone := recordstest.PairOf(t)
	b := recordstest.NewDevice(t, 3)
	recordstest.Meet(a, b)
	phone.Move("bank", "moved")
	b.Receive(phone.Batches...)
	b.Set("moved", "password", "survivor")
	a.Purge("bank")
	recordstest.Meet(a, b)
	a.Hold(phone, 0)
	a.Undo(a.Set("moved", "password", "mistake"))
	a.Want("moved", "password", "survivor")
}
