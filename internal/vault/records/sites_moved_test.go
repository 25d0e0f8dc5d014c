package records

import (
	"testing"

	"keystead.example/keystead/internal/vault/site"
)

// The host stays the same, so the index finds the record either way, and must go by its present address.
func TestALoginThatMovesToHTTPSIsNoLongerGivenToHTTP(t *testing.T) {
	d := newDevice(t, 1)
	page := must(site.Parse("http://a.test"))
	for i, address := range []string{"http://a.test", "https://a.test"} {
		d.save(d.Put(d.now, d.random, Change{Path: "x", Set: map[string]string{"url": address}}))
		equal(t, "logins", len(d.Logins(page)), 1-i)
	}
}
