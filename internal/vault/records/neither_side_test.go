package records_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/site"
)

// offered lists the passwords and PINs that a page gets, on any side.
func offered(d *recordstest.Device, page string) string {
	var got []string
	for _, l := range d.Logins(recordstest.Must(site.ParsePage(page))) {
		got = append(got, l.Fields["password"], l.Fields["pin"])
		for _, s := range l.Sides {
			got = append(got, s.Fields["password"], s.Fields["pin"])
		}
	}
	slices.Sort(got)
	return strings.TrimSpace(strings.Join(slices.Compact(got), " "))
}

func TestChoosingNeitherSiteKeepsOnlyWhatBothHad(t *testing.T) {
	const (
		apart  = "a url=bank.test password=one pin=1,b url=forum.test password=two url2=cdn.test,meet,"
		shared = "a url=old.test url2=app.test password=both,meet,a url=x.test pin=1,b url=y.test,meet,"
	)
	for _, c := range []struct{ steps, page, want string }{
		{apart + "a url=third.test", "third.test", ""},
		{apart + "a url=third.test", "cdn.test", ""},
		{apart + "a url=third.test,a url=moved.test", "moved.test", ""},
		{apart + "a url=third.test password=own", "third.test", "own"},
		{apart + "a url=third.test,a password=two", "third.test", "two"},
		{apart + "a url=third.test,a url=bank.test", "bank.test", "1 one"},
		{apart + "a url=third.test,a url=forum.test", "cdn.test", "two"},
		{shared + "a url=third.test", "third.test", "both"},
		{shared + "a url=third.test", "app.test", "1 both"},
	} {
		a, b := saveAndMeet(t, strings.Split(c.steps, ","))
		for _, d := range []*recordstest.Device{a, b} {
			if got := offered(d, c.page); got != c.want {
				t.Errorf("after %s, %s gets %q, want %q", c.steps, c.page, got, c.want)
			}
		}
	}
}

func TestRemovingTwoSitesAddressesGivesAFurtherOneNothing(t *testing.T) {
	a, _ := saveAndMeet(t, []string{"a url=bank.test password=one pin=1", "b url=forum.test password=two url2=cdn.test"})
	a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "login", Unset: []string{"url"}}))
	recordstest.Equal(t, "once removed", offered(a, "cdn.test"), "")
	a.Save(edit.Undo(a.State, a.Now, a.Random, a.LastEdit()))
	recordstest.Equal(t, "the bank, once undone", offered(a, "bank.test"), "1 one")
	recordstest.Equal(t, "the forum's other host, once undone", offered(a, "cdn.test"), "two")
}

func TestNoRebuildMixesSitesOfWhichNeitherWasChosen(t *testing.T) {
	for _, meeting := range slices.Sorted(maps.Keys(meetings)) {
		t.Run(meeting, func(t *testing.T) {
			property.Check(t, func(t *rapid.T) {
				a, b := twoLogins(t)
				d := meetings[meeting](t, a, b)
				d.Save(edit.Put(d.State, d.Now, d.Random, rapid.SampledFrom([]edit.Change{
					{Path: "login", Set: map[string]string{"url": "third.test"}},
					{Path: "login", Unset: []string{"url"}},
				}).Draw(t, "neither")))
				for i, step := range []string{"compact", rapid.SampledFrom([]string{"trash", "purge the history", "move", "export", "unpurge"}).Draw(t, "step")} {
					d = rebuilds[step](t, d, byte(4+i))
					wantOnlyOwnValues(t, d, step)
					for _, l := range d.Logins(recordstest.Must(site.ParsePage("third.test"))) {
						if got := fmt.Sprint(l.Fields, l.Sides); strings.Contains(got, twoSites[0]) && strings.Contains(got, twoSites[1]) {
							t.Fatalf("after %s, the third site gets %s", step, got)
						}
					}
				}
			})
		})
	}
}
