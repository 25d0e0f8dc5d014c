package edit_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestUndoGivesAPathBackBesideARivalThatItHadBefore(t *testing.T) {
	for name, leave := range map[string]func(d *recordstest.Device, path string) string{
		"move": func(d *recordstest.Device, path string) string {
			return d.Save(edit.Move(d.State, d.Now, d.Random, path, "money"))
		},
		"delete": (*recordstest.Device).Remove,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
			a.Set("bank", "password", "current")
			b.Now += 60_000
			b.Load(transfer.Entry{Path: "bank", Fields: map[string]string{"password": "stale", "username": "me"}})
			recordstest.Meet(a, b)
			before := a.Paths(false)
			recordstest.Equal(t, "records", len(before), 2)
			for _, path := range before {
				a.Undo(leave(a, path))
				a.Want("bank", "password", "current")
				recordstest.Equal(t, "paths", a.Paths(false), before)
				recordstest.Equal(t, "rivals", recordstest.Must(a.Get("bank")).Rivals, before[1:])
			}
		})
	}
}

func TestUndoLeavesAPathToARecordRestoredSince(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	a.Set("bank", "password", "restored")
	a.Remove("bank")
	a.Set("bank", "password", "moved")
	move := a.Save(edit.Move(a.State, a.Now, a.Random, "bank", "money"))
	a.Restore("bank")
	a.Undo(move)
	a.Want("bank", "password", "restored")
	a.Want("bank (2)", "password", "moved")
}

func TestUndoOfARestoreLeavesAnotherDevicesRestore(t *testing.T) {
	for _, editor := range []string{"the undone device", "the other, before they meet", "the other, after they meet"} {
		for _, compact := range []bool{false, true} {
			a, b := recordstest.PairOf(t)
			a.Remove("bank")
			recordstest.Meet(a, b)
			a.Restore("bank")
			edits, want := []string{b.Restore("bank")}, "new"
			switch editor {
			case "the undone device":
				edits, want = append(edits, b.Set("bank", "password", "bad")), "old"
			case "the other, after they meet":
				recordstest.Meet(a, b)
				fallthrough
			default:
				a.Set("bank", "password", "new")
			}
			edits = append(edits, b.Set("junk", "password", "bad"))
			if recordstest.Meet(a, b); compact {
				a.Compact()
			}
			a.Undo(edits...)
			a.WantCounts(1, 0, 0)
			a.Want("bank", "password", want)
		}
	}
}

func TestUndoOfAnEditThatBeatADeleteLetsTheDeleteStand(t *testing.T) {
	for _, settled := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		a.Remove("bank")
		edits := []string{b.Set("bank", "password", "bad")}
		if recordstest.Meet(a, b); settled {
			edits = append(edits, b.Set("bank", "password", "worse"))
			recordstest.Meet(a, b)
		}
		a.Undo(edits...)
		a.WantCounts(0, 0, 0)
		a.Restore("bank")
		a.Want("bank", "password", "old")
	}
}

func TestUndoLeavesADeleteInConflictWithAnotherEdit(t *testing.T) {
	for _, settled := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		a.Remove("bank")
		if b.Set("bank", "notes", "good"); settled {
			recordstest.Meet(a, b)
		}
		bad := b.Set("bank", "password", "bad")
		recordstest.Meet(a, b)
		a.Undo(bad)
		a.Want("bank", "password", "old", "notes", "good")
		recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank")).Conflicts, []string{records.FieldState})
	}
}

// A checkpoint forgets whether the edit was the only one to cross the delete.
func TestUndoAfterACheckpointLeavesADeleteInConflict(t *testing.T) {
	a, b := recordstest.PairOf(t)
	a.Remove("bank")
	b.Set("bank", "notes", "good")
	bad := b.Set("bank", "password", "bad")
	recordstest.Meet(a, b)
	a.Compact()
	a.Undo(bad)
	a.Want("bank", "password", "old", "notes", "good")
	recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank")).Conflicts, []string{records.FieldState})
}

func TestUndoDoesNotGuessThatADeleteHadSeenAnEdit(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("bank", "notes", "good")
	a.Set("bank", "url", "one")
	a.Set("bank", "url", "two")
	a.Remove("bank")
	a.Compact()
	a.Receive(b.Batches...)
	a.Undo(a.Set("bank", "password", "bad"))
	a.Want("bank", "password", "old", "notes", "good", "url", "two")
}

func TestUndoOfADeleteDoesNotGuessThatAnEarlierOneHadSeenAnEdit(t *testing.T) {
	for _, restored := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		a.Set("bank", "password", "good")
		b.Set("bank", "notes", "one")
		b.Set("bank", "notes", "two")
		b.Remove("bank")
		recordstest.Meet(a, b)
		a.Compact()
		edits := []string{a.Set("junk", "password", "bad"), a.Remove("bank")}
		if restored {
			edits = append(edits, a.Restore("bank"))
		}
		a.Undo(edits...)
		recordstest.Equal(t, "paths", a.Paths(false), []string{"bank"})
		a.Want("bank", "password", "good", "notes", "two")
	}
}

func TestUndoStepByStepGivesAPathBackBesideARival(t *testing.T) {
	for name, leave := range map[string]func(d *recordstest.Device, to string) string{
		"move": func(d *recordstest.Device, to string) string {
			return d.Save(edit.Move(d.State, d.Now, d.Random, "bank", to))
		},
		"delete": func(d *recordstest.Device, _ string) string { return d.Remove("bank") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
			a.Set("bank", "password", "current")
			b.Now += 60_000
			b.Load(transfer.Entry{Path: "bank", Fields: map[string]string{"password": "stale", "username": "me"}})
			recordstest.Meet(a, b)
			before := a.Paths(false)
			first, second := leave(a, "one"), leave(a, "two")
			a.Undo(second)
			a.Undo(first)
			recordstest.Equal(t, "paths", a.Paths(false), before)
			a.Want("bank", "password", "current")
			recordstest.Equal(t, "rivals", recordstest.Must(a.Get("bank")).Rivals, before[1:])
		})
	}
}

func TestUndoLeavesAPathToARecordMovedBackSince(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	a.Set("bank", "password", "moved back")
	a.Save(edit.Move(a.State, a.Now, a.Random, "bank", "old"))
	a.Set("bank", "password", "deleted")
	remove := a.Remove("bank")
	a.Save(edit.Move(a.State, a.Now, a.Random, "old", "bank"))
	a.Undo(remove)
	a.Want("bank", "password", "moved back")
	a.Want("bank (2)", "password", "deleted")
}
