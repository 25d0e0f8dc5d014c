package records

import (
	"errors"
	"strings"
	"testing"
)

func (d *device) lastEdit() string { return d.batches[len(d.batches)-1].Rev.String() }

// twinsApart returns a device with its own "bank", and the edit by which another deleted or moved its twin.
func twinsApart(t *testing.T, leave func(*device) string) (a *device, edit string) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	b.set("bank", "totp", "theirs")
	b.set("bank", "password", "theirs")
	edit = leave(b)
	a.now += 60_000
	a.set("bank", "password", "right")
	meet(a, b)
	return a, edit
}

func TestUndoDoesNotGiveATwinThePathOfAnother(t *testing.T) {
	for name, leave := range map[string]func(*device) string{
		"delete": func(d *device) string { return d.remove("bank") },
		"move":   func(d *device) string { return d.save(d.Move(d.now, d.random, "bank", "old")) },
	} {
		t.Run(name, func(t *testing.T) {
			a, edit := twinsApart(t, leave)
			before := a.Paths(true)
			typo := a.set("bank", "password", "typo")
			a.undo(edit)
			a.want("bank", "password", "typo")
			a.want("bank (2)", "password", "theirs", "totp", "theirs")
			a.undo(typo, a.lastEdit())
			a.want("bank", "password", "right")
			equal(t, "paths", a.Paths(true), before)
		})
	}
}

func TestUndoOfTwoDeletesKeepsTwinsApart(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	a.set("bank", "password", "one")
	b.set("bank", "password", "two")
	edits := []string{a.remove("bank"), b.remove("bank")}
	meet(a, b)
	a.undo(edits...)
	a.wantCounts(2, 0, 0)
}

func TestUndoOfARestoreDoesNotTrashTheTwinThatItJoined(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a, restore := twinsApart(t, func(d *device) string { d.remove("bank"); return d.restore("bank") })
		a.set("bank", "password", "chosen")
		junk := a.set("junk", "password", "bad")
		if compact {
			a.compact()
		}
		a.undo(restore, junk)
		a.want("bank", "password", "chosen", "totp", "theirs")
	}
}

func TestUndoOfAnUndoThatSettledADeleteKeepsTheRecord(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a, b := pairOf(t)
		remove := b.remove("bank")
		a.set("bank", "password", "new")
		meet(a, b)
		if a.undo(remove); compact {
			a.compact()
		}
		a.wantCounts(1, 0, 0)
		a.undo(a.lastEdit())
		a.want("bank", "password", "new")
		equal(t, "conflicts", must(a.Get("bank")).Conflicts, []string{FieldState})
	}
}

func TestUndoOfAnAcceptedEditLetsTheDeleteStand(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a, b := pairOf(t)
		b.set("bank", "notes", "late")
		a.receive(b.batches...)
		a.hold(b, 0)
		a.remove("bank")
		a.set("bank", "password", "new")
		if a.accept(a.Held()...); compact {
			a.compact()
		}
		a.want("bank", "password", "old", "notes", "late")
		a.undo(a.lastEdit())
		a.want("bank", "password", "new")
		a.wantCounts(1, 0, 0)
	}
}

func TestUndoOfAFormSavedOverADeleteLetsTheDeleteStand(t *testing.T) {
	a, _ := pairOf(t)
	form := must(a.Get("bank")).Version
	a.remove("bank")
	a.undo(a.save(a.Put(a.now, a.random, Change{Path: "bank", Set: map[string]string{"notes": "typed"}, Base: form})))
	a.wantCounts(0, 0, 0)
}

func TestUndoMovesBackARecordThatOutlivedAPurge(t *testing.T) {
	for _, edited := range []bool{false, true} {
		a, b := pairOf(t)
		a.set("bank", "password", "survivor")
		b.purge("bank")
		meet(a, b)
		var edits []string
		if edited {
			edits = append(edits, a.set("bank", "notes", "mistake"))
		}
		a.undo(append(edits, a.save(a.Move(a.now, a.random, "bank", "moved")))...)
		a.want("bank", "password", "survivor")
	}
}

func TestUndoAmongRivalsIgnoresWhatItTakesBack(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	a.set("bank", "password", "current")
	b.now += 60_000
	b.load(Entry{Path: "bank", Fields: map[string]string{"password": "stale", "username": "me"}})
	meet(a, b)
	before := a.Paths(false)
	a.undo(a.remove(before[1]), a.remove("bank"), a.restore(before[1]))
	a.want("bank", "password", "current")
	equal(t, "paths", a.Paths(false), before)
}

func TestUndoOfAMoveInTheTrashTakesNoPath(t *testing.T) {
	a, _ := pairOf(t)
	a.remove("bank")
	a.set("bank", "password", "new")
	move := a.save(a.Move(a.now, a.random, a.Paths(true)[1], "former"))
	a.restore("former")
	a.undo(move)
	a.want("bank", "password", "new")
	a.want("bank (2)", "password", "old")
}

func TestUndoOfTheRestoreOfAnImportedRecord(t *testing.T) {
	for _, compact := range []bool{false, true} {
		a := newDevice(t, 1)
		past := []Past{{Fields: map[string]string{"password": "first"}}, {Fields: map[string]string{"password": "second"}}}
		a.load(Entry{Path: "bank", Fields: map[string]string{"password": "third"}, History: past, Trashed: true})
		a.set("bank", "password", "new")
		restore := a.restore(a.Paths(true)[1])
		if compact {
			a.compact()
		}
		a.undo(restore)
		equal(t, "paths", a.Paths(false), []string{"bank"})
	}
}

// The accepted twin is older than the record's rival, and its date cannot be taken back.
func TestUndoRefusesToLeaveAPathWithTheWrongRecord(t *testing.T) {
	a, phone := newDevice(t, 1), newDevice(t, 2)
	phone.set("bank", "password", "held")
	b := newDevice(t, 3)
	b.now += 60_000
	b.load(Entry{Path: "bank", Fields: map[string]string{"password": "right", "username": "me"}})
	a.now += 120_000
	a.set("bank", "notes", "younger")
	meet(a, b, phone)
	a.hold(phone, 0)
	a.want("bank", "password", "right", "username", "me")
	a.accept(a.Held()...)
	if _, err := a.Undo(a.now, a.random, a.lastEdit()); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "keystead history") {
		t.Errorf("got %v", err)
	}
}

func TestCheckOfAnUndoFindsWhatWasNotPlanned(t *testing.T) {
	for fault, wrong := range map[string]func(a *device, trashed string) (Draft, error){
		"merge it": func(a *device, trashed string) (Draft, error) {
			return a.draft(a.now, a.random, func(e *editor) error {
				r := a.lookup(trashed)
				e.returning = map[*record]bool{r: true}
				e.change(r, []staged{r.heads(nil).over(stateCell(stateRestored))}, nil)
				return nil
			})
		},
		"put it in the trash": func(a *device, _ string) (Draft, error) { return a.Delete(a.now, a.random, "bank") },
		"move it":             func(a *device, _ string) (Draft, error) { return a.Move(a.now, a.random, "bank", "other") },
		"leave a wrong value": func(a *device, _ string) (Draft, error) {
			return a.Put(a.now, a.random, Change{Path: "bank", Set: map[string]string{"password": "other"}})
		},
	} {
		a, _ := twinsApart(t, func(d *device) string { return d.remove("bank") })
		before, r := present(t, a.State), a.lookup(a.Paths(true)[1])
		plan := &reverting{s: a.State, r: r, heads: r.heads(nil), trashed: fault != "merge it"}
		if err := a.checkUndo([]*reverting{plan}, must(wrong(a, a.name(r))).Bodies); err == nil || !strings.Contains(err.Error(), fault) {
			t.Errorf("got %v, want one that says %q", err, fault)
		}
		equal(t, "the state after a preview", present(t, a.State), before)
	}
}

func TestUndoOfAFormLeavesOthersConflictAndDelete(t *testing.T) {
	a, b := pairOf(t)
	form := must(a.Get("bank")).Version
	a.set("bank", "password", "one")
	b.set("bank", "password", "first try")
	b.set("bank", "password", "two")
	b.remove("bank")
	meet(a, b)
	a.undo(a.save(a.Put(a.now, a.random, Change{Path: "bank", Set: map[string]string{"password": "typed"}, Base: form})))
	equal(t, "values", look(a.State)["bank"].values["password"], []string{"two", "one"})
	equal(t, "conflicts", must(a.Get("bank")).Conflicts, []string{"password", FieldState})
}

// The twin in the trash makes the acceptance take a low clock.
func TestUndoOfAnAcceptedRecordTakesItsValuesThoughAnotherEditCameFirst(t *testing.T) {
	a, b, phone := newDevice(t, 1), newDevice(t, 2), newDevice(t, 3)
	phone.set("bank", "password", "held")
	b.receive(phone.batches...)
	b.save(b.Archive(b.now, b.random, "bank", true))
	a.now += 60_000
	a.set("bank", "password", "twin")
	a.remove("bank")
	a.receive(b.batches...)
	a.hold(phone, 0)
	a.accept(a.Held()...)
	a.want("bank", "password", "held")
	a.undo(a.lastEdit())
	a.want("bank")
}

func TestUndoLetsADeleteStandThoughACheckpointCameBeforeBoth(t *testing.T) {
	a, b := pairOf(t)
	a.set("bank", "notes", "later than the password")
	meet(a, b)
	a.compact()
	a.remove("bank")
	bad := b.set("bank", "password", "bad")
	a.receive(b.batches...)
	a.undo(bad)
	a.wantCounts(0, 0, 0)
}
