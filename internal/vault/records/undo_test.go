package records

import (
	"errors"
	"fmt"
	"testing"
)

func TestUndoOneAtATimeOrAllAtOnce(t *testing.T) {
	for _, together := range []bool{false, true} {
		a, _ := pair(t)
		edits := []string{
			a.set("site", "password", "second"),
			a.set("site", "password", "third"),
			a.set("site", "notes", "new"),
			a.save(a.Put(a.now, a.random, Change{Path: "site", Unset: []string{"username"}})),
			a.save(a.Archive(a.now, a.random, "site", true)),
			a.save(a.Move(a.now, a.random, "site", "moved")),
			a.remove("moved"),
			a.set("made", "password", "1"),
			a.set("made", "password", "2"),
		}
		a.compact()
		var actions []string
		for i, entry := range a.Log(len(edits)) {
			actions = append(actions, entry.Action)
			equal(t, "edit", entry.Origin.Rev.String(), edits[len(edits)-1-i])
		}
		equal(t, "actions", actions, []string{"edit", "create", "delete", "move", "archive", "edit", "edit", "edit", "edit"})
		if together {
			a.undo(edits...)
		} else {
			for i := range edits {
				a.undo(edits[len(edits)-1-i][:10])
			}
		}
		a.want("site", "username", "me", "password", "first")
		equal(t, "paths", paths(a.List(false)), []string{"site"})
	}
}

func TestUndoLeavesLaterAndConcurrentWorkAlone(t *testing.T) {
	a, b := pair(t)
	edit := a.save(a.Put(a.now, a.random, Change{Path: "site", Set: map[string]string{"username": "oops", "password": "oops", "url": "oops"}}))
	a.set("site", "username", "later")
	b.set("site", "password", "concurrent")
	meet(a, b)
	a.undo(edit)
	a.want("site", "username", "later", "password", "concurrent")
	a.wantCounts(1, 0, 0)
}

func TestUndoCoversEveryBodyOfAnImport(t *testing.T) {
	a := newDevice(t, 1)
	entries := sampleEntries(3000)
	edit, _ := a.load(entries...)
	equal(t, "several bodies", len(a.batches) > 1, true)
	a.compact()
	for _, entry := range a.Log(0) {
		equal(t, "edit", entry.Origin.Rev.String(), edit)
	}
	a.set(entries[0].Path, "password", "in use")
	a.undo(edit)
	equal(t, "paths", paths(a.List(false)), []string{entries[0].Path})
	a.load(entries...)
	a.wantCounts(len(entries), 0, 0)
}

func TestUndoRefusesWhatItCannotRestore(t *testing.T) {
	a, _ := pair(t)
	var edits []string
	for i := range FormerDepth + 1 {
		edits = append(edits, a.set("site", "password", fmt.Sprint(i)))
	}
	a.compactShallow()
	if _, err := a.Undo(a.now, a.random, edits...); !errors.Is(err, ErrNotFound) {
		t.Errorf("past what an earlier release kept: %v", err)
	}
	if _, err := a.Undo(a.now, a.random, a.purge("site")); !errors.Is(err, ErrInvalid) {
		t.Errorf("a purge: %v", err)
	}
}

func TestUndoOfOneOfTwoCreationsKeepsTheOther(t *testing.T) {
	a, b := pair(t)
	a.set("bank", "password", "right")
	b.now += 60_000
	edit := b.set("bank", "password", "wrong")
	meet(a, b)
	a.want("bank", "password", "wrong")
	a.undo(edit)
	a.want("bank", "password", "right")
	a.wantCounts(2, 0, 0)
}

func TestUndoThatCoversACreationKeepsWhatOthersWrote(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	edits := []string{a.set("bank", "password", "first")}
	meet(a, b)
	b.set("bank", "password", "good")
	meet(a, b)
	edits = append(edits, a.set("bank", "password", "bad"), a.set("bank", "url", "bad.example"))
	a.undo(edits...)
	a.want("bank", "password", "good")
}

func TestUndoGivesBackThePathsThatItFrees(t *testing.T) {
	a, _ := pair(t)
	a.set("bank", "password", "bank's")
	a.undo(a.remove("site"), a.save(a.Move(a.now, a.random, "bank", "old")),
		a.set("site", "password", "junk"), a.set("bank", "password", "junk"))
	a.want("site", "username", "me", "password", "first")
	a.want("bank", "password", "bank's")
	a.wantCounts(2, 0, 0)
}

func TestUndoLeavesAndRestoresOthersConflicts(t *testing.T) {
	a, b := pair(t)
	c := newDevice(t, 3)
	meet(a, c)
	bad := a.set("site", "password", "bad")
	b.set("site", "password", "from b")
	c.set("site", "password", "from c")
	meet(a, b, c)
	a.undo(bad)
	a.wantCounts(1, 1, 0)
	before := texts(a.Conflicts()[0].Values)
	a.undo(a.set("site", "password", "settled by mistake"))
	a.wantCounts(1, 1, 0)
	equal(t, "conflict", texts(a.Conflicts()[0].Values), before)
}

func TestUndoOfTheFirstEditAfterAPurgeIsNoCreation(t *testing.T) {
	for name, edit := range map[string]func(*device) string{
		"set":    func(d *device) string { return d.set("site", "password", "mistake") },
		"add":    func(d *device) string { return d.set("site", "notes", "mistake") },
		"delete": func(d *device) string { return d.remove("site") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t)
			a.set("site", "password", "survivor")
			b.purge("site")
			meet(a, b)
			mistake := edit(a)
			equal(t, "logged as a creation", a.Log(1)[0].Action == "create", false)
			a.undo(mistake)
			a.want("site", "password", "survivor")
		})
	}
}

func TestUndoDoesNotApplyAHeldValue(t *testing.T) {
	a, thief := pairOf(t)
	thief.set("bank", "password", "thief's")
	meet(a, thief)
	edit := a.set("bank", "password", "mistake")
	a.hold(thief, 0)
	a.undo(edit)
	a.want("bank", "password", "old")
}

func TestUndoGivesASharedPathBackToTheRecordThatHadIt(t *testing.T) {
	for _, remove := range []bool{false, true} {
		eachOrder(t, func(a, b *device) {
			one, two := fmt.Sprint("one", a.id[0]), fmt.Sprint("two", a.id[0])
			a.set(one, "password", "older")
			a.set(two, "password", "younger")
			meet(a, b)
			a.move(one, "work/bank")
			b.move(two, "work/bank")
			meet(a, b)
			before := a.Paths(false)
			if remove {
				a.undo(a.save(a.DeleteFolder(a.now, a.random, "work")))
			} else {
				a.undo(a.save(a.MoveFolder(a.now, a.random, "work", "job")))
			}
			a.want("work/bank", "password", "older")
			equal(t, "paths", a.Paths(false), before)
		})
	}
}

// The purge erases history up to a clock that is later than the survivor's.
func TestValueThatOutlivedAPurgeStaysInTheHistory(t *testing.T) {
	a, b := pair(t)
	a.set("site", "password", "survivor")
	b.set("site", "notes", "one")
	b.set("site", "notes", "two")
	b.purge("site")
	meet(a, b)
	mistake := a.set("site", "password", "mistake")
	equal(t, "history", texts(must(a.History("site"))), []string{"mistake", "survivor"})
	a.undo(mistake)
	a.want("site", "password", "survivor")
}

func TestUndoOfASecondDeleteLeavesTheRecordInTheTrash(t *testing.T) {
	a, _ := pair(t)
	a.remove("site")
	again := a.save(a.Choose(a.now, a.random, must(a.History("site"))[0].ID))
	a.undo(again, a.set("other", "password", "junk"))
	a.wantCounts(0, 0, 0)
}

func TestUndoTrashesARecordThatTheEditsMadeDeletedAndRestored(t *testing.T) {
	a := newDevice(t, 1)
	a.undo(a.set("junk", "password", "one"), a.remove("junk"), a.restore("junk"), a.set("junk", "password", "two"))
	a.wantCounts(0, 0, 0)
}

func TestValueThatOutlivedOnePurgeIsErasedByAnother(t *testing.T) {
	a, b := pair(t)
	c := newDevice(t, 3)
	a.set("site", "password", "survivor")
	meet(a, c)
	b.set("site", "notes", "one")
	b.set("site", "notes", "two")
	b.purge("site")
	c.purge("site")
	meet(a, b)
	a.set("site", "password", "later")
	meet(a, c)
	equal(t, "it is remembered", remembers(a.State, "survivor"), false)
}

// The edit gives the survivor the path of a held move, whose own past has been purged.
func TestUndoOfAnEditThatNamedARecordNeedsNoEarlierPath(t *testing.T) {
	a, phone := pairOf(t)
	b := newDevice(t, 3)
	meet(a, b)
	phone.move("bank", "moved")
	b.receive(phone.batches...)
	b.set("moved", "password", "survivor")
	a.purge("bank")
	meet(a, b)
	a.hold(phone, 0)
	a.undo(a.set("moved", "password", "mistake"))
	a.want("moved", "password", "survivor")
}
