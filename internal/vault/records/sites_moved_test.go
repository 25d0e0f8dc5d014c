package records_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/site"
)

// The host stays the same, so the index finds the record either way, and must go by its present address.
func TestALoginThatMovesToHTTPSIsNoLongerGivenToHTTP(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	page := recordstest.Must(site.Parse("http://a.test"))
	for i, address := range []string{"http://a.test", "https://a.test"} {
		d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "x", Set: map[string]string{"url": address}}))
		recordstest.Equal(t, "logins", len(d.Logins(site.Page{Site: page})), 1-i)
	}
}
