package records_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestSavingAnOldVersionOfTwinsOverwritesNothing(t *testing.T) {
	a, b := twinned(t)
	recordstest.Meet(a, b)
	a.Set("new", "password", "agreed")
	recordstest.Meet(a, b)
	opened := recordstest.Must(a.Get("new"))
	b.Set("new", "password", "meanwhile")
	recordstest.Meet(a, b)
	a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "new", Set: map[string]string{"password": "typed"}, Base: opened.Version}))
	a.WantCounts(1, 1, 0)
	recordstest.Equal(t, "values", recordstest.Texts(a.Conflicts()[0].Values), []string{"typed", "meanwhile"})
}

func TestRestoringNeitherConflictsNorRepeatsHistory(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "second")
	recordstest.Meet(a, b)
	for range 2 * records.FormerDepth {
		a.Remove("site")
		a.Restore("site")
	}
	b.Set("site", "password", "meanwhile")
	b.Save(edit.Put(b.State, b.Now, b.Random, edit.Change{Path: "site", Unset: []string{"username"}}))
	recordstest.Meet(a, b)
	a.Want("site", "password", "meanwhile")
	a.WantCounts(1, 0, 0)
	a.Set("site", "password", "last")
	a.Compact()
	var passwords []string
	for _, v := range recordstest.Must(a.History("site")) {
		if v.Field == "password" {
			passwords = append(passwords, v.Value)
		}
	}
	recordstest.Equal(t, "history", passwords, []string{"last", "meanwhile", "second", "first"})
	a.Purge("site")
	recordstest.Equal(t, "it is remembered", recordstest.Remembers(a.State, "second"), false)
}

func TestRestoringDoesNotVouchForAHeldValue(t *testing.T) {
	a, thief := recordstest.PairOf(t)
	thief.Set("bank", "url", "thief.example")
	thief.Set("bank", "password", "thief's")
	thief.Remove("bank")
	recordstest.Meet(a, thief)
	a.Restore("bank")
	a.Hold(thief, 0)
	a.Want("bank", "password", "old")
	a.Discard(a.Held()...)
	a.Want("bank", "password", "old")
}

func TestGetGivesWhatSetSavedWhereTwoRecordsClaimAPath(t *testing.T) {
	for i := range 2 {
		d := recordstest.Survivor(t)
		if i == 1 { // The survivor is the younger.
			a, b := recordstest.PairOf(t)
			a.Purge("bank")
			a.Set("bank", "password", "new record")
			b.Now += 60_000
			b.Set("bank", "password", "survivor")
			recordstest.Meet(a, b)
			d = a
		}
		for _, path := range d.Paths(false) {
			d.Set(path, "password", "saved")
			d.Want(path, "password", "saved")
		}
	}
}

func TestHeldTwinIsNamedInTheRecordThatIsShown(t *testing.T) {
	recordstest.EachOrder(t, func(owner, phone *recordstest.Device) {
		owner.Set("bank", "password", "old")
		phone.Set("bank", "password", "new")
		owner.Receive(recordstest.Hold(phone.Batches, phone.ID, 0)...)
		recordstest.Equal(t, "held", recordstest.Must(owner.Get("bank")).Held, []string{records.FieldPath, "password"})
		recordstest.Equal(t, "held, as listed", owner.List(false)[0].Held, []string{records.FieldPath, "password"})
	})
}

func TestSettlingAPathLeavesAFieldsConflict(t *testing.T) {
	a, b := recordstest.PairOf(t)
	c := recordstest.NewDevice(t, 3)
	recordstest.Meet(a, c)
	a.Purge("bank")
	a.Set("bank", "password", "new record")
	b.Now, c.Now = b.Now+60_000, c.Now+60_000
	b.Set("bank", "password", "from b")
	c.Set("bank", "password", "from c")
	recordstest.Meet(a, b, c)
	conflicts := a.Conflicts()
	a.Choose(conflicts[len(conflicts)-1].Values[0])
	recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank (2)")).Conflicts, []string{"password"})
}

func TestSaveThatNeverSawAPurgesSurvivorConflictsWithIt(t *testing.T) {
	a, b := recordstest.PairOf(t)
	a.Remove("bank")
	recordstest.Meet(a, b)
	a.Restore("bank")
	a.Set("bank", "password", "survivor")
	b.Purge("bank")
	recordstest.Meet(a, b)
	a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "bank", Set: map[string]string{"password": "typed"}, Base: edit.NoRecord}))
	recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank")).Conflicts, []string{"password"})
}

func TestPlainEditOfARecordThatWasAlsoDeletedOutlivesAPurgeAlone(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Remove("site")
	b.Set("site", "notes", "beats the delete")
	recordstest.Meet(a, b)
	a.Purge("site")
	b.Set("site", "url", "example.org")
	recordstest.Meet(a, b)
	a.Want("site", "url", "example.org")
}
