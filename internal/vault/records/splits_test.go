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
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestALoginWithOnlyAFurtherAddressGetsNothingOfItsTwin(t *testing.T) {
	const apart = "a url=bank.test password=one pin=1,b url2=forum.test password=two,meet"
	for _, c := range []struct{ steps, page, want string }{
		{apart, "forum.test", "two"},
		{apart, "bank.test", "1 one"},
		{apart + ",a password=whose", "forum.test", ""},
		{apart + ",a password=whose", "bank.test", "1"},
		{apart + ",a url2=moved.test", "moved.test", "two"},
		{apart + ",a url=moved.test", "moved.test", "1 one"},
		{apart + ",a url3=third.test", "third.test", ""},
		{apart + ",a url2=forum.test/in password=both", "bank.test", "1 both"},
		{apart + ",a url2=forum.test/in password=both", "forum.test", "both"},
		{"a url=bank.test url2=app.test,b url2=forum.test,meet,b url=app.test password=whose", "forum.test", ""},
		{"a url=bank.test pin=1,b url2=forum.test password=two", "bank.test", "1"},
		{"a url=bank.test url2=app.test pin=1,b url2=app.test password=two", "app.test", "1 two"},
		{"a url=bank.test pin=1,b password=two,meet,b url2=app.test", "app.test", "1 two"},
		{"a url=bank.test pin=1,meet,a password=two,b url2=app.test", "app.test", "1 two"},
	} {
		a, b := saveAndMeet(t, strings.Split(c.steps, ","))
		for _, d := range []*recordstest.Device{a, b} {
			if got := offered(d, c.page); got != c.want {
				t.Errorf("after %s, %s gets %q, want %q", c.steps, c.page, got, c.want)
			}
		}
	}
}

func TestATwinsFurtherAddressGetsNothingOnceTheOtherIsRemovedOrRebuilt(t *testing.T) {
	a, _ := saveAndMeet(t, []string{"a url=bank.test url3=cdn.test password=one pin=1", "b url2=forum.test password=two"})
	exported := recordstest.NewDevice(t, 3)
	exported.Load(transfer.Export(a.State)...)
	for _, d := range []*recordstest.Device{exported, recordstest.Moved(t, 4, recordstest.Former(a.State))} {
		recordstest.Equal(t, "rebuilt", []string{offered(d, "bank.test"), offered(d, "forum.test")}, []string{"1 one", ""})
		recordstest.Equal(t, "kept", recordstest.Must(d.Get("login")).Fields["other site: password"], "two")
	}
	a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "login", Unset: []string{"url"}}))
	recordstest.Equal(t, "removed", []string{offered(a, "cdn.test"), offered(a, "forum.test")}, []string{"", "two"})
}

func TestNoRebuildMixesTwinsWhoseAddressesAreInDifferentFields(t *testing.T) {
	for _, meeting := range slices.Sorted(maps.Keys(meetings)) {
		t.Run(meeting, func(t *testing.T) {
			property.Check(t, func(t *rapid.T) {
				devices := []*recordstest.Device{recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)}
				addresses := rapid.Permutation([]string{"url", "url2", "url3"}).Draw(t, "addresses")
				for who, d := range devices {
					for _, field := range rapid.Permutation([]string{addresses[who], "password", rapid.SampledFrom([]string{"pin", "totp"}).Draw(t, "more")}).Draw(t, "order") {
						d.Set("login", field, twoSites[who]+"/"+field)
					}
				}
				d := meetings[meeting](t, devices[0], devices[1])
				wantOnlyOwnValues(t, d, meeting)
				for i, step := range rapid.SliceOfN(rapid.SampledFrom([]string{"trash", "compact", "purge the history", "move", "export", "unpurge"}), 1, 3).Draw(t, "steps") {
					d = rebuilds[step](t, d, byte(4+i))
					wantOnlyOwnValues(t, d, step)
				}
			})
		})
	}
}

func TestARebuildDoesNotSplitTwinsOfOneLogin(t *testing.T) {
	for _, steps := range [][]string{
		{"a url=bank.test pin=1", "b password=two", "meet", "b notes=1", "b notes=2", "b url2=app.test", "b notes=3"},
		{"b url=bank.test pin=1", "a password=two", "meet", "a notes=1", "a notes=2", "a url2=app.test", "a notes=3"},
	} {
		a, _ := saveAndMeet(t, steps)
		moved := recordstest.Moved(t, 3, recordstest.Former(a.State))
		a.PurgeHistory("login")
		a.Compact()
		for _, d := range []*recordstest.Device{a, moved} {
			d.Set("login", "url3", "third.test")
			for _, page := range []string{"bank.test", "app.test", "third.test"} {
				recordstest.Equal(t, page, offered(d, page), "1 two")
			}
		}
	}
}

func TestTwinsThatEachPurgedTheirHistoryBeforeMeetingStayApart(t *testing.T) {
	for _, field := range []string{"url", "url2"} {
		for _, purgers := range []string{"a", "b", "ab"} {
			a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
			a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "login", Set: map[string]string{"url": "bank.test", "password": "old", "pin": "1"}}))
			b.Save(edit.Put(b.State, b.Now, b.Random, edit.Change{Path: "login", Set: map[string]string{field: "forum.test", "password": "older"}}))
			a.Set("login", "password", "one")
			b.Set("login", "password", "two")
			for _, who := range purgers {
				map[rune]*recordstest.Device{'a': a, 'b': b}[who].PurgeHistory("login")
			}
			recordstest.Meet(a, b)
			b.Compact()
			for _, d := range []*recordstest.Device{a, b} {
				recordstest.Equal(t, field+", purged by "+purgers, []string{offered(d, "bank.test"), offered(d, "forum.test")}, []string{"1 one", "two"})
			}
		}
	}
}

func TestNoRebuildMixesTwinsThatEachPurgedTheirHistory(t *testing.T) {
	for _, meeting := range slices.Sorted(maps.Keys(meetings)) {
		t.Run(meeting, func(t *testing.T) {
			property.Check(t, func(t *rapid.T) {
				devices := []*recordstest.Device{recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)}
				for who, d := range devices {
					fields := []string{rapid.SampledFrom([]string{"url", "url2"}).Draw(t, "address"), "password", "password", rapid.SampledFrom([]string{"pin", "totp"}).Draw(t, "more")}
					for i, field := range rapid.Permutation(fields).Draw(t, "order") {
						d.Set("login", field, fmt.Sprint(twoSites[who], "/", i))
					}
					if d.PurgeHistory("login"); rapid.Bool().Draw(t, "compact") {
						d.Compact()
					}
				}
				d := meetings[meeting](t, devices[0], devices[1])
				wantOnlyOwnValues(t, d, meeting)
				for i, step := range rapid.SliceOfN(rapid.SampledFrom([]string{"trash", "compact", "purge the history", "move", "export", "unpurge"}), 1, 3).Draw(t, "steps") {
					d = rebuilds[step](t, d, byte(4+i))
					wantOnlyOwnValues(t, d, step)
				}
			})
		})
	}
}
