package transfer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/site"
)

var copiedSites = []string{"https://a.test", "https://b.test", "https://c.test"}

// crossedLogin has two devices edit one login, meet, and edit it again apart.
func crossedLogin(t *testing.T, seed uint64) (a, b *recordstest.Device, story []string) {
	random := rand.New(rand.NewPCG(seed, 3))
	a, b = recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	b.Now += 500
	a.SetAsTwin("login", fields{"url": copiedSites[0], "username": "u", "password": "p"})
	for range 2 {
		recordstest.Meet(a, b)
		story = append(story, "meet")
		for range random.IntN(4) {
			d, n, address := []*recordstest.Device{a, b}[random.IntN(2)], fmt.Sprint(len(story)), copiedSites[random.IntN(3)]
			set := []fields{
				{"url": address, "username": "u" + n, "password": "p" + n}, {"username": "u" + n, "password": "p" + n},
				{"password": "p" + n}, {"password": "p" + n}, {"url": address}, {"url2": address}, {"totp": "t" + n}, {"notes": n},
			}[random.IntN(8)]
			d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "login", Set: set}))
			story = append(story, fmt.Sprint(d.ID[0], set))
		}
	}
	return a, b, story
}

// secretsGiven lists each site with each name and secret that it may be given, and whether it is given that unasked.
func secretsGiven(s *records.State) (given []string) {
	for _, address := range copiedSites {
		for _, l := range s.Logins(recordstest.Must(site.ParsePage(address))) {
			sides := l.Sides
			if sides == nil {
				sides = []records.Side{{Fields: l.Fields}}
			}
			for _, side := range sides {
				for _, secret := range []string{side.Fields["password"], side.Fields["totp"]} {
					if secret != "" {
						given = append(given, address+" "+side.Fields["username"]+" "+secret)
					}
				}
			}
			if l.Crossed {
				given = append(given, address+" asks")
			}
		}
	}
	slices.Sort(given)
	return slices.Compact(given)
}

// Whatever writes a record anew must leave each secret with the name and the site that a plain sync gives it.
func TestCopiesOfALoginPairAsTheOriginalsDo(t *testing.T) {
	for name, way := range map[string]struct {
		copied func(a, b *recordstest.Device) *recordstest.Device
		// setsApart says that another site's values get other names, so that fewer are given.
		setsApart bool
	}{
		"a move": {func(a, b *recordstest.Device) *recordstest.Device {
			recordstest.Meet(a, b)
			return recordstest.Moved(t, 4, recordstest.Former(recordstest.Moved(t, 3, recordstest.Former(a.State)).State))
		}, true},
		"a follower": {func(a, b *recordstest.Device) *recordstest.Device {
			if a.Apart(a.Lookup("login")) != nil {
				return nil
			}
			next := recordstest.Moved(t, 3, recordstest.Former(a.State))
			next.Bring(recordstest.Former(b.State))
			next.AcceptAllHeld()
			return next
		}, false},
		"an undone purge": {func(a, b *recordstest.Device) *recordstest.Device {
			recordstest.Meet(a, b)
			a.Purge("login")
			vanished := transfer.SearchPurged(a.State)
			for _, batch := range a.Batches {
				vanished.AddEdit(batch)
			}
			draft, _, err := vanished.Unpurge(a.Now, a.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
			a.Save(draft, err)
			return a
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broken, shortest := 0, ""
			for seed := range 4 * *lawSeeds {
				a, b, story := crossedLogin(t, seed)
				want := secretsGiven(recordstest.Load(t, slices.Concat(a.Batches, b.Batches)))
				d := way.copied(a, b)
				if d == nil {
					continue
				}
				isSetApart := way.setsApart && strings.Contains(fmt.Sprint(recordstest.Must(d.Get("login")).Fields), records.ApartPrefix)
				for range 2 {
					got := secretsGiven(d.State)
					isNew := func(x string) bool { // A name stays even if its own password is set apart, so only the site and the secret count.
						words := strings.Fields(x)
						return !slices.ContainsFunc(want, func(y string) bool {
							return strings.HasPrefix(y, words[0]) && strings.HasSuffix(y, " "+words[len(words)-1])
						})
					}
					if report := fmt.Sprintf("seed %d: %q\n got %q\nwant %q", seed, story, got, want); !slices.Equal(got, want) && (!isSetApart || slices.ContainsFunc(got, isNew)) {
						if broken++; shortest == "" || len(report) < len(shortest) {
							shortest = report
						}
						break
					}
					d.Reload()
				}
			}
			if broken > 0 {
				t.Errorf("%d histories pair otherwise, as does %s", broken, shortest)
			}
		})
	}
}
