package transfer_test

import (
	"maps"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/site"
)

type fields = map[string]string

const otherSite = "https://other.test"

func conflictIn(d *recordstest.Device, field string) records.Conflict {
	d.T.Helper()
	for _, c := range d.ConflictsAt("bank") {
		if c.Field == field {
			return c
		}
	}
	d.T.Fatalf("%q has no conflict: %+v", field, d.Conflicts())
	return records.Conflict{}
}

func TestALoginIsChosenWholeAndOtherFieldsByThemselves(t *testing.T) {
	eachVault(t, func(d *recordstest.Device, between func()) {
		d.Load(item(10, "one", "notes", "old", "pin", "1"))
		d.Set("bank", "totp", "ours")
		later := item(20, "two", "url", otherSite, "notes", "new", "pin", "2")
		wantOutcome(d, transfer.Conflicted, later)
		between()
		d.WantCounts(1, 5, 0)
		d.Choose(conflictIn(d, "notes").Values[1])
		d.Set("bank", "pin", "3")
		between()
		d.Want("bank", "username", "ann", "url", "https://bank.test", "password", "one", "totp", "ours", "notes", "new", "pin", "3")
		d.WantCounts(1, 3, 0)
		wantOutcome(d, transfer.Duplicate, later)
		_, err := edit.Choose(d.State, d.Now, d.Random, conflictIn(d, "url").Values[1].ID, conflictIn(d, "password").Values[0].ID)
		recordstest.Equal(t, "their site with our password is refused", err != nil, true)
		d.Choose(conflictIn(d, "url").Values[1])
		d.Want("bank", "username", "ann", "url", otherSite, "password", "two", "notes", "new", "pin", "3")
		d.WantCounts(1, 0, 0)
	})
}

func TestAnOfferReplacesNothingThatItsChooserHasNotSeen(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Load(item(10, "one"))
	d.Load(item(20, "one", "url", otherSite))
	seen := conflictIn(d, "url")
	d.Set("bank", "password", "newer")
	_, err := edit.Resolve(d.State, d.Now, d.Random, edit.Choice{ID: seen.Values[1].ID, Base: seen.Version})
	recordstest.Equal(t, "error", err, records.ChangedError("bank"))
}

func TestAnExportHasAnOfferAsAnEarlierVersion(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Load(item(10, "one"))
	later := item(20, "two", "url", otherSite)
	d.Load(later)
	e := transfer.Export(d.State)[0]
	recordstest.Equal(t, "fields, and the last version", []fields{e.Fields, e.History[len(e.History)-1].Fields}, []fields{item(10, "one").Fields, later.Fields})
	recordstest.WantOwnExportSkipped(t, d.State)
}

func TestConflictsOfAnEarlierReleaseAreResolvedByAccount(t *testing.T) {
	for name, story := range map[string]struct {
		store        func(*recordstest.Device)
		ours, theirs fields
	}{
		"a name was updated beside a rival password": {func(d *recordstest.Device) {
			d.Set("bank", "password", "mine")
			d.ImportAsFormer("bank", fields{"username": "bob"}, fields{"password": "bob's"})
		}, fields{"password": "mine"}, fields{"username": "bob", "password": "bob's"}},
		"a password was updated beside a rival name": {func(d *recordstest.Device) {
			d.Set("bank", "username", "anna")
			d.ImportAsFormer("bank", nil, fields{"username": "bob"})
			d.ImportAsFormer("bank", fields{"password": "bob's"}, nil)
		}, fields{"username": "anna"}, fields{"username": "bob", "password": "bob's"}},
		"a password was updated beside a dropped site": {func(d *recordstest.Device) {
			d.ImportAsFormer("bank", fields{"url2": otherSite}, nil)
			d.ImportAsFormer("bank", nil, fields{"url2": ""})
			d.ImportAsFormer("bank", fields{"password": "two"}, nil)
		}, fields{"url2": otherSite}, fields{"password": "two"}},
		"a password was updated beside a further site": {func(d *recordstest.Device) {
			d.ImportAsFormer("bank", nil, fields{"url2": otherSite})
			d.ImportAsFormer("bank", fields{"password": "two"}, nil)
		}, fields{"password": "two"}, fields{"password": "two", "url2": otherSite}},
		"a further site came first": {func(d *recordstest.Device) {
			d.Set("bank", "password", "mine")
			d.ImportAsFormer("bank", nil, fields{"url": otherSite, "url2": "https://bank.test", "username": "ann"})
		}, fields{"password": "mine"}, fields{"url": otherSite, "url2": "https://bank.test"}},
		"a password was saved beside a rival site": {func(d *recordstest.Device) {
			d.ImportAsFormer("bank", nil, fields{"url": otherSite, "username": "ann", "password": "one"})
			d.Set("bank", "password", "mine")
			recordstest.Equal(d.T, "filled", [][]string{filledAt(d, "bank.test"), filledAt(d, "other.test")}, [][]string{{"mine"}, nil})
			recordstest.Equal(d.T, "exported", transfer.Export(d.State)[0].Fields["password"], "mine")
		}, fields{"password": "mine"}, fields{"url": otherSite}},
		"one account": {func(d *recordstest.Device) {
			d.Set("bank", "totp", "mine")
			d.ImportAsFormer("bank", nil, fields{"password": "two"})
		}, fields{"totp": "mine"}, fields{"totp": "mine", "password": "two"}},
	} {
		for imported, changed := range map[bool]fields{false: story.ours, true: story.theirs} {
			t.Run(name, func(t *testing.T) {
				d, want := recordstest.NewDevice(t, 1), item(10, "one").Fields
				maps.Copy(want, changed)
				d.Load(item(10, "one"))
				story.store(d)
				d.Compact()
				recordstest.Present(t, d.State)
				own, given := item(10, "one").Fields, d.Logins(recordstest.Must(site.ParsePage("bank.test")))[0].Fields
				maps.Copy(own, story.ours)
				recordstest.Equal(t, "given meanwhile", given["username"]+" "+given["password"], own["username"]+" "+own["password"])
				d.Undo(d.Keep("bank", !imported))
				d.Keep("bank", imported)
				d.WantCounts(1, 0, 0)
				recordstest.Equal(t, "exported", transfer.Export(d.State)[0].Fields, want)
				recordstest.Equal(t, "filled", filledAt(d, want["url"]), []string{want["password"]})
			})
		}
	}
}

func TestRowsOfTwoFilesAreNotTiedByTheirFamilyAlone(t *testing.T) {
	marks := map[string]bool{}
	for _, path := range []string{"bank", "shop"} {
		d, e := recordstest.NewDevice(t, 1), row("one")
		e.Path = path
		d.Load(e)
		marks[d.Lookup(path).Heads(nil).Of(codec.KeySource)[0].Value[codec.SourceItemAt:]] = true
	}
	recordstest.Equal(t, "items that the marks name", len(marks), 2)
}

func TestRowsWithOtherTitlesAreOtherLogins(t *testing.T) {
	d, office := recordstest.NewDevice(t, 1), row("two")
	office.Path = "office"
	d.Load(row("one"))
	wantOutcome(d, transfer.Added, office)
	d.WantCounts(2, 0, 0)
}

func TestAnItemThatLeftTheArchiveIsNamed(t *testing.T) {
	d, archived := recordstest.NewDevice(t, 1), item(10, "one")
	archived.Archived = true
	d.Load(archived)
	for named, e := range map[bool]transfer.Entry{false: archived, true: item(20, "one")} {
		matched := recordstest.Must(transfer.ReviewImport(d.State, []transfer.Entry{e})).Matched
		recordstest.Equal(t, "named", len(matched) == 1 && matched[0].Unarchived, named)
	}
}

func TestADateInTheFutureMakesNoLaterFileOlder(t *testing.T) {
	const year2056 = 2735236701000
	d := recordstest.NewDevice(t, 1)
	d.Load(item(year2056, "one"))
	wantOutcome(d, transfer.Conflicted, item(d.Now, "two"))
	d.Keep("bank", true)
	wantPasswords(d, "two")
}

func TestOppositeChoicesOnTwoDevicesAreAConflict(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Load(item(10, "one"))
	a.Set("bank", "password", "mine")
	a.Load(item(20, "two"))
	recordstest.Meet(a, b)
	a.Keep("bank", true)
	b.Keep("bank", false)
	recordstest.Meet(a, b)
	recordstest.Equal(t, "passwords", slices.Sorted(slices.Values(recordstest.Texts(conflictIn(a, "password").Values))), []string{"mine", "two"})
}

func TestASaveEndsAConflictOfAnEarlierReleaseWithOneAccount(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Load(item(10, "one"))
	d.Set("bank", "password", "mine")
	d.ImportAsFormer("bank", fields{"username": "bob"}, fields{"password": "bob's"})
	d.Set("bank", "password", "my next")
	d.Want("bank", "username", "ann", "url", "https://bank.test", "password", "my next")
	d.WantCounts(1, 0, 0)
}
