package records

import "testing"

func TestUndoGivesAPathBackBesideARivalThatItHadBefore(t *testing.T) {
	for name, leave := range map[string]func(d *device, path string) string{
		"move":   func(d *device, path string) string { return d.save(d.Move(d.now, d.random, path, "money")) },
		"delete": (*device).remove,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newDevice(t, 1), newDevice(t, 2)
			a.set("bank", "password", "current")
			b.now += 60_000
			b.load(Entry{Path: "bank", Fields: map[string]string{"password": "stale", "username": "me"}})
			meet(a, b)
			before := a.Paths(false)
			equal(t, "records", len(before), 2)
			for _, path := range before {
				a.undo(leave(a, path))
				a.want("bank", "password", "current")
				equal(t, "paths", a.Paths(false), before)
				equal(t, "rivals", must(a.Get("bank")).Rivals, before[1:])
			}
		})
	}
}

func TestUndoLeavesAPathToARecordRestoredSince(t *testing.T) {
	a := newDevice(t, 1)
	a.set("bank", "password", "restored")
	a.remove("bank")
	a.set("bank", "password", "moved")
	move := a.save(a.Move(a.now, a.random, "bank", "money"))
	a.restore("bank")
	a.undo(move)
	a.want("bank", "password", "restored")
	a.want("bank (2)", "password", "moved")
}

func TestUndoOfARestoreLeavesAnotherDevicesRestore(t *testing.T) {
	for _, editor := range []string{"the undone device", "the other, before they meet", "the other, after they meet"} {
		for _, compact := range []bool{false, true} {
			a, b := pairOf(t)
			a.remove("bank")
			meet(a, b)
			a.restore("bank")
			edits, want := []string{b.restore("bank")}, "new"
			switch editor {
			case "the undone device":
				edits, want = append(edits, b.set("bank", "password", "bad")), "old"
			case "the other, after they meet":
				meet(a, b)
				fallthrough
			default:
				a.set("bank", "password", "new")
			}
			edits = append(edits, b.set("junk", "password", "bad"))
			if meet(a, b); compact {
				a.compact()
			}
			a.undo(edits...)
			a.wantCounts(1, 0, 0)
			a.want("bank", "password", want)
		}
	}
}

func TestUndoOfAnEditThatBeatADeleteLetsTheDeleteStand(t *testing.T) {
	for _, settled := range []bool{false, true} {
		a, b := pairOf(t)
		a.remove("bank")
		edits := []string{b.set("bank", "password", "bad")}
		if meet(a, b); settled {
			edits = append(edits, b.set("bank", "password", "worse"))
			meet(a, b)
		}
		a.undo(edits...)
		a.wantCounts(0, 0, 0)
		a.restore("bank")
		a.want("bank", "password", "old")
	}
}

func TestUndoLeavesADeleteInConflictWithAnotherEdit(t *testing.T) {
	for _, settled := range []bool{false, true} {
		a, b := pairOf(t)
		a.remove("bank")
		if b.set("bank", "notes", "good"); settled {
			meet(a, b)
		}
		bad := b.set("bank", "password", "bad")
		meet(a, b)
		a.undo(bad)
		a.want("bank", "password", "old", "notes", "good")
		equal(t, "conflicts", must(a.Get("bank")).Conflicts, []string{FieldState})
	}
}

// A checkpoint forgets whether the edit was the only one to cross the delete.
func TestUndoAfterACheckpointLeavesADeleteInConflict(t *testing.T) {
	a, b := pairOf(t)
	a.remove("bank")
	b.set("bank", "notes", "good")
	bad := b.set("bank", "password", "bad")
	meet(a, b)
	a.compact()
	a.undo(bad)
	a.want("bank", "password", "old", "notes", "good")
	equal(t, "conflicts", must(a.Get("bank")).Conflicts, []string{FieldState})
}

func TestUndoDoesNotGuessThatADeleteHadSeenAnEdit(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "notes", "good")
	a.set("bank", "url", "one")
	a.set("bank", "url", "two")
	a.remove("bank")
	a.compact()
	a.receive(b.batches...)
	a.undo(a.set("bank", "password", "bad"))
	a.want("bank", "password", "old", "notes", "good", "url", "two")
}

func TestUndoOfADeleteDoesNotGuessThatAnEarlierOneHadSeenAnEdit(t *testing.T) {
	for _, restored := range []bool{false, true} {
		a, b := pairOf(t)
		a.set("bank", "password", "good")
		b.set("bank", "notes", "one")
		b.set("bank", "notes", "two")
		b.remove("bank")
		meet(a, b)
		a.compact()
		edits := []string{a.set("junk", "password", "bad"), a.remove("bank")}
		if restored {
			edits = append(edits, a.restore("bank"))
		}
		a.undo(edits...)
		equal(t, "paths", a.Paths(false), []string{"bank"})
		a.want("bank", "password", "good", "notes", "two")
	}
}

func TestUndoStepByStepGivesAPathBackBesideARival(t *testing.T) {
	for name, leave := range map[string]func(d *device, to string) string{
		"move":   func(d *device, to string) string { return d.save(d.Move(d.now, d.random, "bank", to)) },
		"delete": func(d *device, _ string) string { return d.remove("bank") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newDevice(t, 1), newDevice(t, 2)
			a.set("bank", "password", "current")
			b.now += 60_000
			b.load(Entry{Path: "bank", Fields: map[string]string{"password": "stale", "username": "me"}})
			meet(a, b)
			before := a.Paths(false)
			first, second := leave(a, "one"), leave(a, "two")
			a.undo(second)
			a.undo(first)
			equal(t, "paths", a.Paths(false), before)
			a.want("bank", "password", "current")
			equal(t, "rivals", must(a.Get("bank")).Rivals, before[1:])
		})
	}
}

func TestUndoLeavesAPathToARecordMovedBackSince(t *testing.T) {
	a := newDevice(t, 1)
	a.set("bank", "password", "moved back")
	a.save(a.Move(a.now, a.random, "bank", "old"))
	a.set("bank", "password", "deleted")
	remove := a.remove("bank")
	a.save(a.Move(a.now, a.random, "old", "bank"))
	a.undo(remove)
	a.want("bank", "password", "moved back")
	a.want("bank (2)", "password", "deleted")
}
