package records

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/vault/site"
)

// The index is built at some point of a history, and must then agree with a look at every record.
func TestLoginsFollowEveryChange(t *testing.T) {
	addresses := []string{"https://a.test", "http://a.test", "www.a.test", "https://b.test", "no site", ""}
	rapid.Check(t, func(t *rapid.T) {
		devices := []*device{newDevice(t, 1), newDevice(t, 2)}
		path := func() string { return rapid.SampledFrom([]string{"x", "y", "z"}).Draw(t, "path") }
		field := func() string { return rapid.SampledFrom([]string{"url", "url2", "notes"}).Draw(t, "field") }
		address := func() string { return rapid.SampledFrom(addresses).Draw(t, "address") }
		for range 30 {
			d := rapid.SampledFrom(devices).Draw(t, "device")
			try := func(draft Draft, err error) {
				if err == nil {
					d.save(draft, nil)
				}
			}
			switch rapid.IntRange(0, 11).Draw(t, "step") {
			case 0, 1, 2:
				try(d.Put(d.now, d.random, Change{Path: path(), Set: map[string]string{field(): address()}}))
			case 3:
				try(d.Put(d.now, d.random, Change{Path: path(), Unset: []string{field()}}))
			case 4:
				try(d.Move(d.now, d.random, path(), path()))
			case 5:
				try(d.Delete(d.now, d.random, path()))
			case 6:
				try(d.Undelete(d.now, d.random, path()))
			case 7:
				try(d.Purge(d.now, d.random, path()))
			case 8:
				try(d.Archive(d.now, d.random, path(), rapid.Bool().Draw(t, "archived")))
			case 9:
				meet(devices...)
			default:
				page := must(site.Parse(rapid.SampledFrom(addresses[:4]).Draw(t, "page")))
				equal(t, "logins", slices.Sorted(slices.Values(paths(d.Logins(page)))), loginsByScan(d.State, page))
			}
		}
	})
}

func loginsByScan(s *State, page site.Site) (found []string) {
	for _, path := range s.Paths(false) {
		fields := must(s.Get(path)).Fields
		if slices.ContainsFunc([]string{fields["url"], fields["url2"]}, func(address string) bool {
			saved, err := site.Parse(address)
			return err == nil && page.Gets(saved)
		}) {
			found = append(found, path)
		}
	}
	return found
}
