package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// purgedHere returns a device that has imported an entry, replaced its password, and purged that.
func purgedHere(t *testing.T, first transfer.Entry) *recordstest.Device {
	d := recordstest.NewDevice(t, 1)
	d.Load(first)
	d.Set("bank", "password", "ours")
	d.PurgeHistory("bank")
	recordstest.Equal(t, "remembered after the purge", recordstest.Remembers(d.State, first.Fields["password"]), false)
	return d
}

func matched(d *recordstest.Device, e transfer.Entry) transfer.Matched {
	d.T.Helper()
	all := recordstest.Must(transfer.ReviewImport(d.State, []transfer.Entry{e})).Matched
	recordstest.Equal(d.T, "records named", len(all), 1)
	return all[0]
}

// The vault keeps nothing by which to know a purged password, so it must treat that as it does a new one.
func TestAValueThatMayBePurgedOrNewIsKeptAsAConflict(t *testing.T) {
	old := item(10, "one")
	old.Source = transfer.Source{} // as releases up to 0.7.0 imported it
	for name, files := range map[string][2]transfer.Entry{
		"a row":              {row("one"), row("two")},
		"the same row":       {row("one"), row("one")},
		"a later item":       {item(10, "one"), item(20, "two")},
		"only a later date":  {item(10, "one"), item(20, "one")},
		"an earlier release": {old, item(20, "two")},
		"and the same date":  {old, item(10, "one")}, // It did not note the format, which may have been a poorer one.
	} {
		t.Run(name, func(t *testing.T) {
			d := purgedHere(t, files[0])
			named := matched(d, files[1])
			wantOutcome(d, transfer.Conflicted, files[1])
			wantPasswords(d, "ours", files[1].Fields["password"])
			recordstest.Equal(t, "the owner is told of the purge", named.AfterPurge, true)
			recordstest.Equal(t, "saved again", wantOutcome(d, transfer.Duplicate, files[1]), "")
			d.Set("bank", "password", "ours")
			d.PurgeHistory("bank")
			recordstest.Equal(t, "kept once it is purged again", d.Keeps(files[1].Fields["password"]), false)
		})
	}
}

func TestAFieldThatMayBePurgedOrNewDoesNotBecomeCurrent(t *testing.T) {
	d, first := recordstest.NewDevice(t, 1), row("one")
	first.Fields["pin"] = "1234"
	d.Load(first)
	d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "bank", Unset: []string{"pin"}}))
	d.PurgeHistory("bank")
	wantOutcome(d, transfer.Conflicted, first)
	recordstest.Equal(t, "shown", recordstest.Must(d.Get("bank")).Fields["pin"], "")
}

func TestAPurgedPasswordStaysOutIfItsItemHasNotChanged(t *testing.T) {
	d := purgedHere(t, item(10, "one"))
	recordstest.Equal(t, "named", matched(d, item(10, "one")).LeftOut, []string{"password"})
	for _, unchanged := range []transfer.Entry{item(10, "one"), item(5, "zero")} {
		wantOutcome(d, transfer.Duplicate, unchanged)
	}
	wantPasswords(d, "ours")
}

func TestAnExportThatWasOnlySeenIsNotTakenForPurged(t *testing.T) {
	for name, see := range map[string]func(*recordstest.Device){
		"in the trash here": func(d *recordstest.Device) {
			d.Remove("bank")
			wantOutcome(d, transfer.Trashed, item(20, "two"))
			d.Restore("bank")
		},
		"in the trash there": func(d *recordstest.Device) {
			trashed := item(20, "two")
			trashed.Trashed = true
			d.Load(trashed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			early := purgedHere(t, item(10, "one"))
			see(early)
			late := recordstest.NewDevice(t, 1)
			late.Load(item(10, "one"))
			see(late)
			late.Set("bank", "password", "ours")
			late.PurgeHistory("bank")
			for _, d := range []*recordstest.Device{early, late} {
				wantOutcome(d, transfer.Conflicted, item(20, "two"))
				wantPasswords(d, "ours", "two")
				d.Set("bank", "password", "ours")
				d.PurgeHistory("bank")
				wantOutcome(d, transfer.Duplicate, item(20, "two"))
			}
		})
	}
}
