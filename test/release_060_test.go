package keystead_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

func forEachStoryOf060(t *testing.T, test func(f *storedStory)) {
	testrun.Long(t)
	t.Parallel()
	two := []string{"laptop", "nas"}
	for story, devices := range map[string][]string{"plain": {"laptop", "nas", "phone"}, "held": two, "housekeeping": two, "moved": two} {
		subtest(t, story, func(t *testing.T) {
			f := &storedStory{world: &world{TB: t}, ending: ending{devices: devices}}
			f.dir, f.made = f.unpackStored("release-6", story)
			test(f)
		})
	}
}

func TestFoldersOfRelease060OpenWhole(t *testing.T) {
	forEachStoryOf060(t, func(f *storedStory) {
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

func TestBackupsOfRelease060AreRecoveredWhole(t *testing.T) {
	forEachStoryOf060(t, (*storedStory).expectWholeBackup)
}

func TestVaultsOfRelease060SyncAndLoseNothing(t *testing.T) {
	forEachStoryOf060(t, func(f *storedStory) {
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
