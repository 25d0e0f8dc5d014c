package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestALoginIsWithheldUntilTheOwnerRefusesAFilesRule(t *testing.T) {
	for _, rule := range [][]string{{"url match", "never"}, {"fill rule", "never"}, {"never fill on", "https://bank.test"}, {"url match", "exact"}} {
		for side, want := range [][]string{{"one"}, nil} {
			eachVault(t, func(d *recordstest.Device, between func()) {
				d.Load(item(10, "one"))
				wantOutcome(d, transfer.Conflicted, item(20, "one", rule...))
				between()
				recordstest.Equal(t, rule[0]+", in conflict", filledAt(d, "bank.test/in"), []string(nil))
				d.Choose(d.Conflicts()[0].Values[side])
				recordstest.Equal(t, rule[0]+", once settled", filledAt(d, "bank.test/in"), want)
			})
		}
	}
}

func TestAFilesRuleWithholdsALoginWhoseAddressWasEditedHere(t *testing.T) {
	d, old := recordstest.NewDevice(t, 1), item(10, "one")
	old.Source = transfer.Source{} // as releases up to 0.7.0 imported it
	d.Load(old)
	d.Set("bank", "url", "https://bank.test/in")
	wantOutcome(d, transfer.Conflicted, item(10, "one", "url match", "never"))
	recordstest.Equal(t, "filled", filledAt(d, "bank.test"), []string(nil))
}

func TestAFilesRuleGivesNoPageTheLoginUntilItIsChosen(t *testing.T) {
	for _, ours := range [][]string{{"url match", "host"}, {"url", "https://bank.test/in/*"}} {
		d := recordstest.NewDevice(t, 1)
		d.Load(item(10, "one", ours...))
		wantOutcome(d, transfer.Conflicted, item(20, "one", append(ours, "url match", "domain")...))
		recordstest.Equal(t, ours[0], filledAt(d, "forum.bank.test"), []string(nil))
	}
}

func TestAFilesPasswordIsNotOfferedInPlaceOfARemovedOne(t *testing.T) {
	eachVault(t, func(d *recordstest.Device, between func()) {
		d.Load(item(10, "one"))
		d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "bank", Unset: []string{"password"}}))
		wantOutcome(d, transfer.Conflicted, item(20, "two"))
		between()
		recordstest.Equal(t, "in conflict", filledAt(d, "bank.test"), []string{""})
		d.Choose(d.Conflicts()[0].Values[1])
		recordstest.Equal(t, "once chosen", filledAt(d, "bank.test"), []string{"two"})
	})
}

// Such a row is byte for byte that of a second account at the site, whose first has been closed.
func TestARowWithANewNameAndPasswordIsAddedAndTheOldOneNamed(t *testing.T) {
	d, renamed := recordstest.NewDevice(t, 1), row("two")
	renamed.Fields["username"] = "anna"
	same := transfer.Entry{Path: "mail", Fields: map[string]string{"password": "same"}, Source: renamed.Source}
	d.Load(row("one"), same)
	recordstest.Equal(t, "gone", goneWith(d, renamed, same), []string{"bank"})
	wantOutcome(d, transfer.Renamed, renamed)
	recordstest.Equal(t, "filled", filledAt(d, "bank.test"), []string{"one", "two"})
}
