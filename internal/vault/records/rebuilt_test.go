package records_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/site"
)

var twoSites = []string{"x.test", "y.test"}

// further has what goes before a site's name in its other hosts, by the field that names them.
var further = map[string]string{"url": "", "url2": "app-", site.FieldPattern: "sso-"}

// twoLogins has two devices that have each saved "login" for a site of their own. Every value names its site.
func twoLogins(t *rapid.T) (a, b *recordstest.Device) {
	devices := []*recordstest.Device{recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)}
	if rapid.Bool().Draw(t, "one record") {
		devices[0].Set("login", "notes", "shared")
		recordstest.Meet(devices...)
	}
	for who, d := range devices {
		addressAt := rapid.IntRange(0, 2).Draw(t, "address")
		for step := range 3 {
			set := map[string]string{}
			for _, field := range rapid.SliceOfN(rapid.SampledFrom([]string{"url", "password", "totp", "pin", "url2", site.FieldPattern}), 0, 2).Draw(t, "fields") {
				set[field] = fmt.Sprint(further[field], twoSites[who], "/", step)
				if field == site.FieldPattern {
					set[field] = "https://" + further[field] + twoSites[who] + "/.*"
				}
			}
			if step == addressAt {
				set["url"] = fmt.Sprint(twoSites[who], "/", step)
			}
			if len(set) > 0 {
				d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "login", Set: set}))
			}
		}
	}
	return devices[0], devices[1]
}

// meetings are the ways in which one device's edits reach another's records.
var meetings = map[string]func(t *rapid.T, a, b *recordstest.Device) *recordstest.Device{
	"sync": func(_ *rapid.T, a, b *recordstest.Device) *recordstest.Device { recordstest.Meet(a, b); return a },
	"held": func(_ *rapid.T, a, b *recordstest.Device) *recordstest.Device {
		a.Receive(b.Batches...)
		a.Hold(b, 0)
		a.AcceptAllHeld()
		return a
	},
	"hand-over": func(_ *rapid.T, a, b *recordstest.Device) *recordstest.Device {
		a.HandOver(edit.HowToCopy{}, b.Batches...)
		return a
	},
	"held hand-over": func(_ *rapid.T, a, b *recordstest.Device) *recordstest.Device {
		a.HandOver(edit.HowToCopy{Hold: true}, b.Batches...)
		a.AcceptAllHeld()
		return a
	},
	"follow": func(t *rapid.T, a, b *recordstest.Device) *recordstest.Device {
		d := recordstest.Moved(t, 3, recordstest.Former(a.State))
		d.Bring(recordstest.Former(b.State))
		d.AcceptAllHeld()
		return d
	},
}

// rebuilds each write the record again, or settle it. None of them is the owner's word that a value belongs to a site.
var rebuilds = map[string]func(t *rapid.T, d *recordstest.Device, name byte) *recordstest.Device{
	"settle": func(t *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device {
		settleAddress(t, d)
		return d
	},
	"settle and undo": func(t *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device {
		if settleAddress(t, d) {
			d.Save(edit.Undo(d.State, d.Now, d.Random, d.LastEdit()))
		}
		return d
	},
	"remove a field and undo": func(t *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device {
		field := rapid.SampledFrom([]string{"password", "totp"}).Draw(t, "field")
		if recordstest.Must(d.Get("login")).Fields[field] != "" {
			d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "login", Unset: []string{field}}))
			d.Save(edit.Undo(d.State, d.Now, d.Random, d.LastEdit()))
		}
		return d
	},
	"restore": func(t *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device {
		old := slices.DeleteFunc(recordstest.Must(d.WholeHistory("login")), func(v records.Value) bool {
			inConflict := func(c records.Conflict) bool { return slices.Contains(recordstest.IDsOf(c.Values), v.ID) }
			return v.Current || v.Field != "password" && v.Field != "totp" || slices.ContainsFunc(d.Conflicts(), inConflict)
		})
		if len(old) > 0 {
			if draft, err := edit.Choose(d.State, d.Now, d.Random, recordstest.Pick(t, old).ID); err == nil {
				d.Save(draft, nil)
			}
		}
		return d
	},
	"trash": func(_ *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device {
		d.Remove("login")
		d.Restore("login")
		return d
	},
	"compact": func(_ *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device { d.Compact(); return d },
	"purge the history": func(_ *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device {
		if draft, err := edit.PurgeHistory(d.State, d.Now, d.Random, recordstest.Must(d.Get("login")).Version); err == nil {
			d.Save(draft, nil)
		}
		return d
	},
	"move": func(t *rapid.T, d *recordstest.Device, name byte) *recordstest.Device {
		return recordstest.Moved(t, name, recordstest.Former(d.State))
	},
	"export": func(t *rapid.T, d *recordstest.Device, name byte) *recordstest.Device {
		fresh := recordstest.NewDevice(t, name)
		fresh.Load(transfer.Export(d.State)...)
		return fresh
	},
	"unpurge": func(_ *rapid.T, d *recordstest.Device, _ byte) *recordstest.Device {
		d.Purge("login")
		v := transfer.SearchPurged(d.State)
		for _, b := range d.Batches {
			v.AddEdit(b)
		}
		draft, _, err := v.Unpurge(d.Now, d.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
		d.Save(draft, err)
		return d
	},
}

func settleAddress(t *rapid.T, d *recordstest.Device) bool {
	for _, c := range d.Conflicts() {
		if c.Path == "login" && c.Field == "url" {
			d.Choose(recordstest.Pick(t, c.Values))
			return true
		}
	}
	return false
}

func TestNoRebuildGivesASiteAnothersValue(t *testing.T) {
	for _, meeting := range slices.Sorted(maps.Keys(meetings)) {
		t.Run(meeting, func(t *testing.T) {
			property.Check(t, func(t *rapid.T) {
				a, b := twoLogins(t)
				d, rebuilt := meetings[meeting](t, a, b), false
				steps := rapid.SliceOfN(rapid.SampledFrom(append(slices.Sorted(maps.Keys(rebuilds)), "settle", "settle")), 1, 5).Draw(t, "steps")
				for i, step := range append(steps, "settle") {
					// A rebuilt history no longer says whose an old value was, so to name one is the owner's word.
					if step == "restore" && rebuilt {
						continue
					}
					had := slices.Collect(maps.Values(recordstest.Must(d.Get("login")).Fields))
					d = rebuilds[step](t, d, byte(4+i))
					wantOnlyOwnValues(t, d, step)
					if step == "move" || step == "export" || step == "unpurge" {
						wantAmongFields(t, d, had)
						rebuilt = true
					}
				}
			})
		})
	}
}

func TestARebuiltRecordKeepsTheShownSitesOwnLogin(t *testing.T) {
	for _, meeting := range []string{"sync", "held", "hand-over"} {
		for _, step := range []string{"settle", "move", "export", "unpurge"} {
			if meeting == "held" && step == "unpurge" { // That keeps no held edit, which alone shows what an accepted address was saved with.
				continue
			}
			property.Check(t, func(t *rapid.T) {
				a, b := twoLogins(t)
				own := map[string]map[string]string{twoSites[0]: recordstest.Must(a.Get("login")).Fields, twoSites[1]: recordstest.Must(b.Get("login")).Fields}
				d := rebuilds[step](t, meetings[meeting](t, a, b), 4)
				host, _, _ := strings.Cut(recordstest.Must(d.Get("login")).Fields["url"], "/")
				if second := own[host]["url2"]; second != "" {
					if l := d.Logins(recordstest.Must(site.ParsePage(second))); len(l) != 1 || l[0].Fields["password"] != own[host]["password"] {
						t.Fatalf("after %s and %s, %s gets %v, want the password of %v", meeting, step, second, l, own[host])
					}
				}
				delete(own[host], "url2") // A page is not told of other addresses while they may be another site's.
				got := d.Logins(recordstest.Must(site.ParsePage(host)))[0].Fields
				if delete(got, "url2"); !maps.Equal(got, own[host]) {
					t.Fatalf("after %s and %s, %s gets %v, want %v", meeting, step, host, got, own[host])
				}
			})
		}
	}
}

func wantOnlyOwnValues(t *rapid.T, d *recordstest.Device, after string) {
	for who, host := range twoSites {
		for _, prefix := range slices.Sorted(maps.Values(further)) {
			for _, l := range d.Logins(recordstest.Must(site.ParsePage("https://" + prefix + host + "/"))) {
				if got := fmt.Sprint(l.Fields, l.Sides); strings.Contains(got, twoSites[1-who]) {
					t.Fatalf("after %s, %s gets %v, with the sides %v", after, prefix+host, l.Fields, l.Sides)
				}
			}
		}
	}
}

func wantAmongFields(t *rapid.T, d *recordstest.Device, values []string) {
	fields := recordstest.Must(d.Get("login")).Fields
	for _, value := range values {
		if !slices.Contains(slices.Collect(maps.Values(fields)), value) {
			t.Fatalf("%q is no longer among %v", value, fields)
		}
	}
}
