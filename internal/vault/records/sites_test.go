package records_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/site"
)

// The index is built at some point of a history, and must then agree with a look at every record.
func TestLoginsFollowEveryChange(t *testing.T) {
	addresses := []string{"https://a.test", "http://a.test", "www.a.test", "https://b.test", "no site", ""}
	property.Check(t, func(t *rapid.T) {
		devices := []*recordstest.Device{recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)}
		path := func() string { return rapid.SampledFrom([]string{"x", "y", "z"}).Draw(t, "path") }
		field := func() string { return rapid.SampledFrom([]string{"url", "url2", "notes", "password"}).Draw(t, "field") }
		address := func() string { return rapid.SampledFrom(addresses).Draw(t, "address") }
		for range 30 {
			d := rapid.SampledFrom(devices).Draw(t, "device")
			try := func(draft records.Draft, err error) {
				if err == nil {
					d.Save(draft, nil)
				}
			}
			switch rapid.IntRange(0, 11).Draw(t, "step") {
			case 0, 1, 2:
				try(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: path(), Set: map[string]string{field(): address()}}))
			case 3:
				try(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: path(), Unset: []string{field()}}))
			case 4:
				try(edit.Move(d.State, d.Now, d.Random, path(), path()))
			case 5:
				try(edit.Delete(d.State, d.Now, d.Random, path()))
			case 6:
				try(edit.Undelete(d.State, d.Now, d.Random, path()))
			case 7:
				try(edit.Purge(d.State, d.Now, d.Random, path()))
			case 8:
				try(edit.Archive(d.State, d.Now, d.Random, path(), rapid.Bool().Draw(t, "archived")))
			case 9:
				recordstest.Meet(devices...)
			default:
				page := recordstest.Must(site.Parse(rapid.SampledFrom(addresses[:4]).Draw(t, "page")))
				recordstest.Equal(t, "logins", slices.Sorted(slices.Values(lists.Map(d.Logins(site.Page{Site: page}), func(l records.Login) string { return l.Path }))), loginsByScan(d.State, page))
				var bases []records.Base
				if cut := rapid.IntRange(0, len(d.Batches)).Draw(t, "checkpoint"); cut > 0 {
					bases = append(bases, recordstest.Checkpoint(t, d.Batches[:cut]))
				}
				tail, at := recordstest.Above(d.Batches, bases...), site.Page{Site: page}
				if few := records.LoadSite(bases, tail, at); few != nil {
					recordstest.Equal(t, "logins from a few records", few.Logins(at), recordstest.Load(t, tail, bases...).Logins(at))
				}
			}
		}
	})
}

func loginsByScan(s *records.State, page site.Site) (found []string) {
	for _, path := range s.Paths(false) {
		fields := recordstest.Must(s.Get(path)).Fields
		addresses := []string{fields["url"], fields["url2"]}
		for _, c := range s.ConflictsAt(path) {
			if site.IsField(c.Field) {
				addresses = append(addresses, lists.Map(c.Values, func(v records.Value) string { return v.Value })...)
			}
		}
		if slices.ContainsFunc(addresses, func(address string) bool {
			saved, err := site.Parse(address)
			return err == nil && page.Gets(saved)
		}) {
			found = append(found, path)
		}
	}
	return found
}

func TestAListedSiteIsNoPartOfAPassword(t *testing.T) {
	for address, want := range map[string]string{"mysql://root:a@secret#1@db.test/x": "", "mysql://root:a@b@db.test/x": "db.test", "a.test/@ann?key=1": "a.test"} {
		recordstest.Equal(t, address, records.Record{Address: address}.Site(), want)
	}
}

func TestOneSiteMergesOnlyItsLoginsAndTheirNamesakes(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set("other", "url", "https://other.test")
	a.Set("bank", "url", "HTTPS://Bank.Test/login")
	a.Set("any", site.FieldPattern, `^https://www\.bank\.test/`)
	b.Set("savings", "password", "x")
	b.Move("savings", "bank")
	recordstest.Meet(a, b)
	page := recordstest.Must(site.ParsePage("https://www.bank.test/"))
	few := records.LoadSite(nil, a.Batches, page)
	recordstest.Equal(t, "logins", few.Logins(page), a.Logins(page))
	recordstest.Equal(t, "found", len(few.Logins(page)), 2)
	recordstest.Equal(t, "records merged", few.RecordIDs(), 3)
}
