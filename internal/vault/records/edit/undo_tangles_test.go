package edit_test

import (
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// twinsApart returns a device with its own "bank", and the edit by which another deleted or moved its twin.
func twinsApart(t *testing.T, leave func(*recordstest.Device) string) (a *recordstest.Device, edit string) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	b.Set("bank", "totp", "theirs")
	b.Set("bank", "password", "theirs")
	edit = leave(b)
	a.Now += 60_000
	a.Set("bank", "password", "right")
	recordstest.Meet(a, b)
	return a, edit
}

func TestUndoDoesNotGiveATwinThePathOfAnother(t *testing.T) {
	for name, leave := range map[string]func(*recordstest.Device) string{
		"delete": func(d *recordstest.Device) string { return d.Remove("bank") },
		"move":   func(d *recordstest.Device) string { return d.Save(edit.Move(d.State, d.Now, d.Random, "bank", "old")) },
	} {
		t.Run(name, func(t *testing.T) {
			a, edit := twinsApart(t, leave)
			before := a.Paths(true)
			typo := a.Set("bank", "password", "typo")
			a.Undo(edit)
			a.Want("bank", "password", "typo")
			a.Want("bank (2)", "password", "theirs", "totp", "theirs")
			a.Undo(typo, a.LastEdit())
			a.Want("bank", "password", "right")
			recordstest.Equal(t, "paths", a.Paths(true), before)
		})
	}
}

func TestUndoOfTwoDeletesKeepsTwinsApart(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set("bank", "password", "one")
	b.Set("bank", "password", "two")
	edits := []string{a.Remove("bank"), b.Remove("bank")}
	recordstest.Meet(a, b)
	a.Undo(edits...)
	a.WantCounts(2, 0, 0)
}

func TestUndoOfARestoreDoesNotTrashTheTwinThatItJoined(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a, restore := twinsApart(t, func(d *recordstest.Device) string { d.Remove("bank"); return d.Restore("bank") })
		a.Set("bank", "password", "chosen")
		junk := a.Set("junk", "password", "bad")
		if compact {
			a.Compact()
		}
		a.Undo(restore, junk)
		a.Want("bank", "password", "chosen", "totp", "theirs")
	}
}

func TestUndoOfAnUndoThatSettledADeleteKeepsTheRecord(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		remove := b.Remove("bank")
		a.Set("bank", "password", "new")
		recordstest.Meet(a, b)
		if a.Undo(remove); compact {
			a.Compact()
		}
		a.WantCounts(1, 0, 0)
		a.Undo(a.LastEdit())
		a.Want("bank", "password", "new")
		recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank")).Conflicts, []string{records.FieldState})
	}
}

func TestUndoOfAnAcceptedEditLetsTheDeleteStand(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		b.Set("bank", "notes", "late")
		a.Receive(b.Batches...)
		a.Hold(b, 0)
		a.Remove("bank")
		c := recordstest.NewDevice(t, 3)
		c.Receive(a.Batches...)
		c.Now = a.Now
		c.Set("bank", "password", "new")
		a.Accept(a.Held()...)
		accepted := a.LastEdit()
		if a.Receive(c.Batches...); compact {
			a.Compact()
		}
		a.Want("bank", "password", "old", "notes", "late")
		a.Undo(accepted)
		a.Want("bank", "password", "new")
		a.WantCounts(1, 0, 0)
	}
}

func TestUndoOfAFormSavedOverADeleteLetsTheDeleteStand(t *testing.T) {
	a, _ := recordstest.PairOf(t)
	form := recordstest.Must(a.Get("bank")).Version
	a.Remove("bank")
	a.Undo(a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "bank", Set: map[string]string{"notes": "typed"}, Base: form})))
	a.WantCounts(0, 0, 0)
}

func TestUndoMovesBackARecordThatOutlivedAPurge(t *testing.T) {
	for _, edited := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		a.Set("bank", "password", "survivor")
		b.Purge("bank")
		recordstest.Meet(a, b)
		var edits []string
		if edited {
			edits = append(edits, a.Set("bank", "notes", "mistake"))
		}
		a.Undo(append(edits, a.Save(edit.Move(a.State, a.Now, a.Random, "bank", "moved")))...)
		a.Want("bank", "password", "survivor")
	}
}

func TestUndoAmongRivalsIgnoresWhatItTakesBack(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set("bank", "password", "current")
	b.Now += 60_000
	b.Load(transfer.Entry{Path: "bank", Fields: map[string]string{"password": "stale", "username": "me"}})
	recordstest.Meet(a, b)
	before := a.Paths(false)
	a.Undo(a.Remove(before[1]), a.Remove("bank"), a.Restore(before[1]))
	a.Want("bank", "password", "current")
	recordstest.Equal(t, "paths", a.Paths(false), before)
}

func TestUndoOfAMoveInTheTrashTakesNoPath(t *testing.T) {
	a, _ := recordstest.PairOf(t)
	a.Remove("bank")
	a.Set("bank", "password", "new")
	move := a.Save(edit.Move(a.State, a.Now, a.Random, a.Paths(true)[1], "former"))
	a.Restore("former")
	a.Undo(move)
	a.Want("bank", "password", "new")
	a.Want("bank (2)", "password", "old")
}

func TestUndoOfTheRestoreOfAnImportedRecord(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a := recordstest.NewDevice(t, 1)
		past := []transfer.Past{{Fields: map[string]string{"password": "first"}}, {Fields: map[string]string{"password": "second"}}}
		a.Load(transfer.Entry{Path: "bank", Fields: map[string]string{"password": "third"}, History: past, Trashed: true})
		a.Set("bank", "password", "new")
		restore := a.Restore(a.Paths(true)[1])
		if compact {
			a.Compact()
		}
		a.Undo(restore)
		recordstest.Equal(t, "paths", a.Paths(false), []string{"bank"})
	}
}

// The accepted twin is older than the record's rival, and its date cannot be taken back.
func TestUndoRefusesToLeaveAPathWithTheWrongRecord(t *testing.T) {
	a, phone := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	phone.Set("bank", "password", "held")
	b := recordstest.NewDevice(t, 3)
	b.Now += 60_000
	b.Load(transfer.Entry{Path: "bank", Fields: map[string]string{"password": "right", "username": "me"}})
	a.Now += 120_000
	a.Set("bank", "notes", "younger")
	recordstest.Meet(a, phone)
	a.Hold(phone, 0)
	a.Accept(a.Held()...)
	accepted := a.LastEdit()
	a.Receive(b.Batches...)
	if _, err := edit.Undo(a.State, a.Now, a.Random, accepted); !errors.Is(err, records.ErrInvalid) || !strings.Contains(err.Error(), "keystead history") {
		t.Errorf("got %v", err)
	}
}

func TestCheckOfAnUndoFindsWhatWasNotPlanned(t *testing.T) {
	for fault, wrong := range map[string]func(a *recordstest.Device, trashed string) (records.Draft, error){
		"merge it": func(a *recordstest.Device, trashed string) (records.Draft, error) {
			return edit.Draft(a.State, a.Now, a.Random, func(e *edit.Editor) error {
				r := a.Lookup(trashed)
				e.Returning = map[*records.Merged]bool{r: true}
				e.Change(r, []edit.Staged{edit.Over(r.Heads(nil), codec.StateCell(codec.StateRestored))}, nil)
				return nil
			})
		},
		"put it in the trash": func(a *recordstest.Device, _ string) (records.Draft, error) {
			return edit.Delete(a.State, a.Now, a.Random, "bank")
		},
		"move it": func(a *recordstest.Device, _ string) (records.Draft, error) {
			return edit.Move(a.State, a.Now, a.Random, "bank", "other")
		},
		"leave a wrong value": func(a *recordstest.Device, _ string) (records.Draft, error) {
			return edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "bank", Set: map[string]string{"password": "other"}})
		},
	} {
		a, _ := twinsApart(t, func(d *recordstest.Device) string { return d.Remove("bank") })
		before, r := recordstest.Present(t, a.State), a.Lookup(a.Paths(true)[1])
		if err := edit.CheckAgainstNoChange(a.State, r, fault != "merge it", recordstest.Must(wrong(a, a.ShownPath(r))).Bodies); err == nil || !strings.Contains(err.Error(), fault) {
			t.Errorf("got %v, want one that says %q", err, fault)
		}
		recordstest.Equal(t, "the state after a preview", recordstest.Present(t, a.State), before)
	}
}

func TestUndoOfAFormLeavesOthersConflictAndDelete(t *testing.T) {
	a, b := recordstest.PairOf(t)
	form := recordstest.Must(a.Get("bank")).Version
	a.Set("bank", "password", "one")
	b.Set("bank", "password", "first try")
	b.Set("bank", "password", "two")
	b.Remove("bank")
	recordstest.Meet(a, b)
	a.Undo(a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "bank", Set: map[string]string{"password": "typed"}, Base: form})))
	recordstest.Equal(t, "values", recordstest.Look(a.State)["bank"].Values["password"], []string{"two", "one"})
	recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank")).Conflicts, []string{"password", records.FieldState})
}

// The twin in the trash makes the acceptance take a low clock.
func TestUndoOfAnAcceptedRecordTakesItsValuesThoughAnotherEditCameFirst(t *testing.T) {
	a, b, phone := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2), recordstest.NewDevice(t, 3)
	phone.Set("bank", "password", "held")
	b.Receive(phone.Batches...)
	b.Save(edit.Archive(b.State, b.Now, b.Random, "bank", true))
	a.Now += 60_000
	a.Set("bank", "password", "twin")
	a.Remove("bank")
	a.Receive(b.Batches...)
	a.Hold(phone, 0)
	a.Accept(a.Held()...)
	a.Want("bank", "password", "held")
	a.Undo(a.LastEdit())
	a.Want("bank")
}

func TestUndoLetsADeleteStandThoughACheckpointCameBeforeBoth(t *testing.T) {
	a, b := recordstest.PairOf(t)
	a.Set("bank", "notes", "later than the password")
	recordstest.Meet(a, b)
	a.Compact()
	a.Remove("bank")
	bad := b.Set("bank", "password", "bad")
	a.Receive(b.Batches...)
	a.Undo(bad)
	a.WantCounts(0, 0, 0)
}
