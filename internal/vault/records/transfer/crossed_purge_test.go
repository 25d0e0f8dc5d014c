package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// crossPurge returns two devices that have met since one purged an item and the other made its first import of that.
func crossPurge(t *testing.T, theirs transfer.Entry, meanwhile func(*recordstest.Device)) (a, b *recordstest.Device) {
	a, b = recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Load(item(10, "one"))
	a.Purge("bank")
	meanwhile(a)
	wantOutcome(b, transfer.Added, theirs)
	recordstest.Meet(a, b)
	return a, b
}

func wantStates(d *recordstest.Device, want ...string) {
	d.T.Helper()
	var got []string
	for _, c := range d.Conflicts() {
		for _, v := range c.Values {
			got = append(got, c.Field+" "+v.Value)
		}
	}
	recordstest.Equal(d.T, "in conflict", got, want)
	_, counted, _ := d.Counts()
	recordstest.Equal(d.T, "counted", counted, len(d.Conflicts()))
}

func TestAFirstImportThatCrossesAPurgeIsAConflict(t *testing.T) {
	renamed := item(20, "two")
	renamed.Path = "bank of old"
	for _, theirs := range []transfer.Entry{item(10, "one"), renamed} {
		for _, meanwhile := range []func(*recordstest.Device){func(*recordstest.Device) {}, func(d *recordstest.Device) { d.Compact() }} {
			a, b := crossPurge(t, theirs, meanwhile)
			b.Compact()
			for _, d := range []*recordstest.Device{a, b, recordstest.Moved(t, 3, recordstest.Former(a.State))} {
				wantStates(d, "@state kept", "@state deleted")
				theirs.Modified++
				d.Load(theirs)
				wantStates(d, "@state kept", "@state deleted")
			}
		}
	}
}

func TestTheOwnerSettlesAnImportThatCrossedAPurge(t *testing.T) {
	choose := func(i int) func(*recordstest.Device) {
		return func(d *recordstest.Device) {
			c := d.Conflicts()[0]
			d.Save(edit.Resolve(d.State, d.Now, d.Random, edit.Choice{ID: c.Values[i].ID, Base: c.Version}))
		}
	}
	for name, c := range map[string]struct {
		answer func(*recordstest.Device)
		left   int
	}{
		"kept":     {choose(0), 1},
		"deleted":  {choose(1), 0},
		"edited":   {func(d *recordstest.Device) { d.Set("bank", "password", "new") }, 1},
		"restored": {func(d *recordstest.Device) { d.Remove("bank"); d.Restore("bank") }, 1},
		"purged":   {func(d *recordstest.Device) { d.Purge("bank") }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := crossPurge(t, item(10, "one"), func(*recordstest.Device) {})
			c.answer(b)
			recordstest.Meet(a, b)
			for _, d := range []*recordstest.Device{a, b, recordstest.Moved(t, 3, recordstest.Former(a.State))} {
				wantStates(d)
				recordstest.Equal(t, "records in use", len(d.List(false)), c.left)
			}
		})
	}
}

func TestAnItemThatTheOwnerKeepsOrBringsBackIsNoConflict(t *testing.T) {
	d, again := recordstest.NewDevice(t, 1), item(10, "one")
	d.Load(again)
	d.Purge("bank")
	again.Source.Revive = true
	wantOutcome(d, transfer.Added, again)
	wantStates(d)

	other, second := recordstest.NewDevice(t, 2), item(10, "one")
	second.Path = "second"
	other.Load(second)
	recordstest.Meet(d, other)
	d.Purge("second")
	wantStates(d)
}

func TestAPurgeOfAnotherItemHidesNoCrossing(t *testing.T) {
	a, b := crossPurge(t, item(10, "one"), func(*recordstest.Device) {})
	other := item(10, "other")
	other.Path, other.Source.ID = "other", "item-2"
	b.Load(other)
	b.Purge("other")
	recordstest.Meet(a, b)
	wantStates(a, "@state kept", "@state deleted")
}

func TestAnUndonePurgeOfAnImportedItemIsNoConflict(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Load(item(10, "one"))
	d.Purge("bank")
	v := transfer.SearchPurged(d.State)
	for _, b := range d.Batches {
		v.AddEdit(b)
	}
	draft, _, err := v.Unpurge(d.Now, d.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
	d.Save(draft, err)
	wantPasswords(d, "one")
	wantStates(d)
}

func TestAPurgeThatCrossesAnImportLeavesNoID(t *testing.T) {
	for _, trashed := range []bool{false, true} {
		a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
		if a.Load(item(10, "first")); trashed {
			a.Remove("bank")
		}
		recordstest.Meet(a, b)
		a.Load(item(20, "first"))
		b.Purge("bank")
		recordstest.Meet(a, b)
		b.Save(edit.Sweep(b.State, b.Now, b.Random, recordstest.Everything))
		b.Compact()
		recordstest.Equal(t, "records", len(b.List(true)), 0)
		recordstest.Equal(t, "the item's ID is stored", b.Keeps("item-1"), false)
		recordstest.Equal(t, "left to sweep", len(b.Leftovers()), 0)
	}
}
