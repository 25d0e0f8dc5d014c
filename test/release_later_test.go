package keystead_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// forEachLaterStory goes through the stored data of releases 0.6.0 to 0.8.0.
func forEachLaterStory(t *testing.T, test func(f *storedStory)) {
	testrun.Long(t)
	t.Parallel()
	each := []string{"plain", "held", "housekeeping", "moved"}
	for release, stories := range map[string][]string{"release-6": each, "release-7": append(each, "held-purge", "crossed"), "release-8": each} {
		for _, story := range stories {
			subtest(t, release+"/"+story, func(t *testing.T) {
				f := &storedStory{world: &world{TB: t}, ending: ending{devices: []string{"laptop", "nas"}}}
				if story == "plain" {
					f.devices = append(f.devices, "phone")
				}
				f.dir, f.made = f.unpackStored(release, story)
				test(f)
			})
		}
	}
}

func TestFoldersOfLaterReleasesOpenWhole(t *testing.T) {
	forEachLaterStory(t, func(f *storedStory) {
		for _, name := range f.devices {
			d := f.open(name)
			for range 2 { // as it was stored, and as this release has stored it
				now, before := f.shown(d), f.showed(name)
				if now.LocalOnly >= before.LocalOnly { // No peer's word counts until that is upgraded.
					now.LocalOnly = before.LocalOnly
				}
				if !reflect.DeepEqual(now, before) {
					f.Errorf("%s shows\n%+v, and showed\n%+v", name, now, before)
				}
				f.ok(d.Verify())
				f.reopen(d)
			}
		}
	})
}

func TestBackupsOfLaterReleasesAreRecoveredWhole(t *testing.T) {
	forEachLaterStory(t, (*storedStory).expectWholeBackup)
}

func TestVaultsOfLaterReleasesSyncAndLoseNothing(t *testing.T) {
	forEachLaterStory(t, func(f *storedStory) {
		var all []*device
		for _, name := range f.devices {
			all = append(all, f.open(name))
			f.ok(all[len(all)-1].ConfirmEveryRemoval())
		}
		if slices.Contains(f.devices, "phone") {
			f.ok(all[0].ReadBundle(bytes.NewReader(f.file("nas.bundle"))))
			f.expectKept("the NAS's bundle", f.showed("nas"), f.shown(all[0]))
		}
		f.meet(all...)
		f.set(all[0], "doomed", "soon")
		f.purge(all[0], "doomed")
		f.meet(all...)
		for i, d := range all {
			if s := f.status(d); s.Head != f.status(all[0]).Head || s.LocalOnly+len(s.Alarms) > 0 || d.HoldsEdits() {
				f.Errorf("%s is not in step, or has not erased its history: %+v", f.devices[i], s)
			}
			for _, other := range f.devices {
				if f.passwords = nil; other == "nas" && strings.HasSuffix(f.Name(), "housekeeping") {
					f.passwords = map[string]string{"shop": ""} // It had not heard of that history's purge.
				}
				f.expectKept(f.devices[i]+", from "+other+",", f.showed(other), f.shown(d))
			}
		}
	})
}
