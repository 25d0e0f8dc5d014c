package transfer_test

import (
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func wrongIf(wrong bool, format string, args ...any) error {
	if wrong {
		return fmt.Errorf(format, args...)
	}
	return nil
}

func TestKnownExportsImportedApartShowTheLater(t *testing.T) {
	for _, first := range [][]transfer.Entry{nil, {item(10, "one")}} {
		a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
		a.Load(first...)
		recordstest.Meet(a, b)
		a.Load(item(30, "three"))
		for i := range 10 { // Its logical clock gets ahead.
			b.Set("other", "notes", fmt.Sprint(i))
		}
		b.Load(item(20, "two"))
		recordstest.Meet(a, b)
		recordstest.Equal(t, "conflicts", len(a.Conflicts()), 1)
		recordstest.Equal(t, "the later is kept", recordstest.CurrentValues(a.State)["three"], true)
		shown := recordstest.Must(a.Get("bank")).Fields["password"]
		knownbug.Shows(t, "imports-made-apart-show-the-older-password", wrongIf(shown != "three", "%q is shown", shown))
	}
}

func TestKnownAFirstImportThatCrossesADeleteIsNotSilent(t *testing.T) {
	for _, remove := range []func(*recordstest.Device, string) string{(*recordstest.Device).Remove, (*recordstest.Device).Purge} {
		a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
		a.Load(item(10, "one"))
		remove(a, "bank")
		wantOutcome(b, transfer.Added, item(10, "one"))
		recordstest.Meet(a, b)
		silent := len(a.List(false)) > 0 && len(a.Conflicts())+len(a.Held()) == 0
		knownbug.Shows(t, "an-import-made-apart-revives-a-deleted-login", wrongIf(silent, "the record is back, with no conflict"))
	}
}

func TestKnownAPurgeThatCrossesAnImportLeavesNoID(t *testing.T) {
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
		knownbug.Shows(t, "smaller-faults-of-a-second-import", wrongIf(b.Keeps("item-1"), "the item's ID is still stored"))
	}
}

func TestKnownSmallerFaultsOfASecondImport(t *testing.T) {
	for name, story := range map[string]func(*recordstest.Device) error{
		"a row's new user name and password": func(d *recordstest.Device) error {
			renamed := row("two")
			renamed.Fields["username"] = "anna"
			d.Load(row("one"))
			d.Load(renamed)
			return wrongIf(len(d.List(false)) > 1, "it is a second record")
		},
		"a password that was removed here": func(d *recordstest.Device) error {
			d.Load(item(10, "one"))
			d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "bank", Unset: []string{"password"}}))
			wantOutcome(d, transfer.Conflicted, item(20, "two"))
			return wrongIf(slices.Contains(filledAt(d, "bank.test"), "two"), "the file's is offered before the owner has chosen it")
		},
		"a rule for an address that was edited here": func(d *recordstest.Device) error {
			old := item(10, "one")
			old.Source = transfer.Source{} // as releases up to 0.7.0 imported it
			d.Load(old)
			d.Set("bank", "url", "https://bank.test/in")
			wantOutcome(d, transfer.Conflicted, item(10, "one", "url match", "never"))
			return wrongIf(filledAt(d, "bank.test") != nil, "it is still filled in")
		},
		"an undone import that was purged": func(d *recordstest.Device) error {
			d.Undo(wantOutcome(d, transfer.Added, item(10, "one")))
			d.Purge("bank")
			_, outcomes := d.Load(item(10, "one"))
			return wrongIf(outcomes[0] == transfer.Purged, "it counts as deleted here")
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Shows(t, "smaller-faults-of-a-second-import", story(recordstest.NewDevice(t, 1)))
		})
	}
}
