package records

import "testing"

func (d *device) restore(path string) string { return d.save(d.Undelete(d.now, d.random, path)) }

func TestSavingAnOldVersionOfTwinsOverwritesNothing(t *testing.T) {
	a, b := twinned(t)
	meet(a, b)
	a.set("new", "password", "agreed")
	meet(a, b)
	opened := must(a.Get("new"))
	b.set("new", "password", "meanwhile")
	meet(a, b)
	a.save(a.Put(a.now, a.random, Change{Path: "new", Set: map[string]string{"password": "typed"}, Base: opened.Version}))
	a.wantCounts(1, 1, 0)
	equal(t, "values", texts(a.Conflicts()[0].Values), []string{"typed", "meanwhile"})
}

func TestRestoringNeitherConflictsNorRepeatsHistory(t *testing.T) {
	a, b := pair(t)
	a.set("site", "password", "second")
	meet(a, b)
	for range 2 * FormerDepth {
		a.remove("site")
		a.restore("site")
	}
	b.set("site", "password", "meanwhile")
	b.save(b.Put(b.now, b.random, Change{Path: "site", Unset: []string{"username"}}))
	meet(a, b)
	a.want("site", "password", "meanwhile")
	a.wantCounts(1, 0, 0)
	a.set("site", "password", "last")
	a.compact()
	var passwords []string
	for _, v := range must(a.History("site")) {
		if v.Field == "password" {
			passwords = append(passwords, v.Value)
		}
	}
	equal(t, "history", passwords, []string{"last", "meanwhile", "second", "first"})
	a.purge("site")
	equal(t, "it is remembered", remembers(a.State, "second"), false)
}

func TestRestoringDoesNotVouchForAHeldValue(t *testing.T) {
	a, thief := pairOf(t)
	thief.set("bank", "url", "thief.example")
	thief.set("bank", "password", "thief's")
	thief.remove("bank")
	meet(a, thief)
	a.restore("bank")
	a.hold(thief, 0)
	a.want("bank", "password", "old")
	a.discard(a.Held()...)
	a.want("bank", "password", "old")
}

// survivor leaves a password that has outlived the purge of "bank", and has a new record claim its path.
func survivor(t *testing.T) *device {
	a, b := newDevice(t, 1), newDevice(t, 2)
	a.load(Entry{Path: "bank", Fields: map[string]string{"password": "imported"}})
	meet(a, b)
	b.set("bank", "password", "survivor")
	a.purge("bank")
	a.set("bank", "password", "new record")
	meet(a, b)
	return a
}

func TestGetGivesWhatSetSavedWhereTwoRecordsClaimAPath(t *testing.T) {
	for i := range 2 {
		d := survivor(t)
		if i == 1 { // The survivor is the younger.
			a, b := pairOf(t)
			a.purge("bank")
			a.set("bank", "password", "new record")
			b.now += 60_000
			b.set("bank", "password", "survivor")
			meet(a, b)
			d = a
		}
		for _, path := range d.Paths(false) {
			d.set(path, "password", "saved")
			d.want(path, "password", "saved")
		}
	}
}

func TestHeldTwinIsNamedInTheRecordThatIsShown(t *testing.T) {
	eachOrder(t, func(owner, phone *device) {
		owner.set("bank", "password", "old")
		phone.set("bank", "password", "new")
		owner.receive(hold(phone.batches, phone.id, 0)...)
		equal(t, "held", must(owner.Get("bank")).Held, []string{FieldPath, "password"})
		equal(t, "held, as listed", owner.List(false)[0].Held, []string{FieldPath, "password"})
	})
}

func TestSettlingAPathLeavesAFieldsConflict(t *testing.T) {
	a, b := pairOf(t)
	c := newDevice(t, 3)
	meet(a, c)
	a.purge("bank")
	a.set("bank", "password", "new record")
	b.now, c.now = b.now+60_000, c.now+60_000
	b.set("bank", "password", "from b")
	c.set("bank", "password", "from c")
	meet(a, b, c)
	conflicts := a.Conflicts()
	a.choose(conflicts[len(conflicts)-1].Values[0])
	equal(t, "conflicts", must(a.Get("bank (2)")).Conflicts, []string{"password"})
}

func TestSaveThatNeverSawAPurgesSurvivorConflictsWithIt(t *testing.T) {
	a, b := pairOf(t)
	a.remove("bank")
	meet(a, b)
	a.restore("bank")
	a.set("bank", "password", "survivor")
	b.purge("bank")
	meet(a, b)
	a.save(a.Put(a.now, a.random, Change{Path: "bank", Set: map[string]string{"password": "typed"}, Base: NoRecord}))
	equal(t, "conflicts", must(a.Get("bank")).Conflicts, []string{"password"})
}

func TestPlainEditOfARecordThatWasAlsoDeletedOutlivesAPurgeAlone(t *testing.T) {
	a, b := pair(t)
	a.remove("site")
	b.set("site", "notes", "beats the delete")
	meet(a, b)
	a.purge("site")
	b.set("site", "url", "example.org")
	meet(a, b)
	a.want("site", "url", "example.org")
}
