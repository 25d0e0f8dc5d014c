//go:build unix

package upgrade

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
)

func forEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

func (d *device) expect(passwords map[string]string, held ...string) {
	d.Helper()
	var doubts []keystead.DoubtReason
	if d.unswept {
		doubts = append(doubts, keystead.DoubtUnswept)
	}
	if len(held) > 0 {
		doubts = append(doubts, keystead.DoubtHeld)
	}
	if got := d.passwords(doubts...); !maps.Equal(got, passwords) {
		d.Errorf("%s shows\n%q, want\n%q", d.name, got, passwords)
	}
	if got := d.held(); !slices.Equal(got, held) {
		d.Errorf("%s holds %q, want %q", d.name, got, held)
	}
}

func (d *device) expectOutdated(names ...string) {
	d.Helper()
	if got := d.outdated(); !slices.Equal(got, names) {
		d.Errorf("%s says to upgrade %q, want %q", d.name, got, names)
	}
	for _, name := range names {
		if d.peer(name).Current {
			d.Errorf("%s calls itself current with %s", d.name, name)
		}
	}
}

func (v *vault) expectNoAlarm(devices ...*device) {
	v.Helper()
	for _, d := range devices {
		if alarms := d.status().Alarms; len(alarms) > 0 {
			v.Errorf("%s: %+v", d.name, alarms)
		}
	}
}

func (v *vault) expectInStep(devices ...*device) {
	v.Helper()
	v.expectNoAlarm(devices...)
	for _, d := range devices {
		if s := d.status(); s.Head != devices[0].status().Head || s.LocalOnly+s.MissingChunks > 0 || d.outdated() != nil {
			v.Errorf("%s is not in step: %+v", d.name, s)
		}
	}
}

// One device upgrades first. Each side then edits, purges and removes a device, and the removed ones go on writing.
func TestOneDeviceAtATime(t *testing.T) {
	forEachRelease(t, func(t *testing.T, release string) {
		v, all := newVault(t, release, "laptop", "desk", "nas", "phone", "tablet")
		laptop, desk, nas, phone, tablet := all[0], all[1], all[2], all[3], all[4]
		nas.locked = true
		want := map[string]string{}
		set := func(d *device, path, value string) { d.set(path, value); want[path] = value }
		purge := func(d *device, path string) { d.purge(path); delete(want, path) }

		for _, path := range []string{"bank", "mail", "shop", "purged/before", "purged/new-side", "purged/old-side"} {
			set(laptop, path, "first "+path)
		}
		file := strings.Repeat("attached ", 40_000)
		v.ok(os.WriteFile(v.path("file"), []byte(file), 0o600))
		laptop.must("", "attach", "bank", v.path("file"))
		purge(laptop, "purged/before")
		rounds(all...)
		set(phone, "phone", "before its removal")
		set(tablet, "tablet", "before its removal")
		rounds(all...)
		set(laptop, "laptop/local", "never left")

		laptop.upgrade()
		if n := laptop.status().LocalOnly; n != 1 {
			t.Errorf("%d edits are local-only after the upgrade, want 1", n)
		}
		laptop.expect(want)
		if _, said, err := v.device("laptop", release).run("", "ls"); err == nil || !strings.Contains(said, "upgrade") {
			t.Errorf("the earlier release says of the upgraded folder: %v\n%s", err, said)
		}
		laptop.expectOutdated("desk", "nas", "phone", "tablet")
		set(laptop, "bank", "new side")
		purge(laptop, "purged/new-side")
		if _, said, err := laptop.run("", "devices", "remove", "phone", "--yes"); err != nil || !strings.Contains(said, `"desk", "nas", "tablet"`) {
			t.Errorf("the removal names no unprotected device: %v\n%s", err, said)
		}
		if err := laptop.carry(desk); err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("the earlier release says of a new bundle: %v", err)
		}

		set(desk, "shop", "old side")
		purge(desk, "purged/old-side")
		desk.must("", "devices", "remove", "tablet", "--yes")
		rounds(desk, nas, phone)
		phone.set("bank", "thief")
		rounds(phone, desk, nas)
		set(desk, "desk/local", "never left")
		v.expectNoAlarm(laptop, desk, nas)

		v.serve(today)
		nas.upgrade()
		rounds(nas, laptop)
		if nas.status().Head != laptop.status().Head {
			t.Error("the laptop's sync has not passed on what it signed on unlocking")
		}
		nas.expectOutdated("desk")
		if laptop.peer("tablet").State != "removed" || nas.peer("phone").State != "removed" {
			t.Error("a removal has not crossed between the versions")
		}
		desk.upgrade()
		rounds(desk, nas, laptop)
		v.expectInStep(laptop, desk, nas)

		newcomer := desk.pair(v.device("new", today))
		rounds(newcomer, laptop, desk, nas)
		nas.locked = false
		for _, d := range []*device{laptop, desk, nas, newcomer} {
			d.expect(want, "thief")
			if d.must("", "attachment", "get", "bank", "file") != file {
				t.Errorf("%s has another attachment", d.name)
			}
		}
		v.expectInStep(laptop, desk, nas, newcomer)
	})
}

// A device that has not heard of a removal takes the removed device's edit, purge and checkpoint.
func TestAThiefsPurgeOnTheOldSideHidesNothing(t *testing.T) {
	forEachRelease(t, func(t *testing.T, release string) {
		v, all := newVault(t, release, "laptop", "desk", "phone", "tablet")
		laptop, desk, phone, tablet := all[0], all[1], all[2], all[3]
		laptop.set("bank", "first")
		laptop.set("mail", "first")
		rounds(all...)
		// A copy of the laptop's folder stands in for the seven days after which the others stop waiting for it.
		standIn := v.device("stand-in", release)
		v.ok(os.CopyFS(v.path("stand-in"), os.DirFS(v.path("laptop"))))
		laptop.upgrade()
		laptop.must("", "devices", "remove", "phone", "--yes")

		desk.set("desk", "its own")
		rounds(desk, phone)
		phone.set("bank", "thief")
		phone.purge("mail")
		rounds(phone, desk, tablet, standIn)
		if log := desk.must("", "log"); strings.Contains(log, "mail") {
			t.Fatalf("the purge has not reached the desk:\n%s", log)
		}

		v.serve(today)
		desk.upgrade()
		tablet.upgrade()
		rounds(laptop, desk, tablet)
		for _, d := range []*device{laptop, desk, tablet} {
			// Only the thief's snapshot has the desk's edit, and he could as well have made it up.
			d.expect(map[string]string{"bank": "first", "mail": "first"}, "its own", "thief")
		}
	})
}

func TestOldBundlesAndBackupsOpenAfterTheUpgrade(t *testing.T) {
	forEachRelease(t, func(t *testing.T, release string) {
		v, all := newVault(t, release, "laptop", "desk", "phone")
		laptop, desk := all[0], all[1]
		laptop.set("purged", "gone")
		rounds(all...)
		desk.upgrade()
		desk.set("desk", "new side")

		laptop.set("bank", "in the snapshot")
		laptop.must("", "devices", "remove", "phone", "--yes")
		laptop.purge("purged")
		laptop.set("mail", "in the log")
		laptop.must("", "backup", v.path("backup"))
		v.ok(laptop.carry(desk))
		desk.unswept = true
		desk.expect(map[string]string{"bank": "in the snapshot", "mail": "in the log", "desk": "new side"})
		desk.expectOutdated("laptop")
		if desk.peer("phone").State != "removed" {
			t.Error("the bundle's removal does not apply")
		}

		recovered := v.device("recovered", today)
		recovered.must(v.paperKey, "recover", "--backup", v.path("backup"), "--any-signer", "--name", "recovered", "--yes", "--servers-only")
		recovered.unswept = true
		recovered.expect(map[string]string{"bank": "in the snapshot", "mail": "in the log"})
	})
}

// An edit that its author's remover never saw is held, however early another device had it.
func TestARemovalHoldsWhatItsSignerNeverSaw(t *testing.T) {
	v, all := newVault(t, releases[2], "laptop", "desk", "phone")
	laptop, desk, phone := all[0], all[1], all[2]
	laptop.upgrade()
	phone.set("bank", "in time")
	rounds(phone, desk)
	laptop.must("", "devices", "remove", "phone", "--yes")
	phone.set("mail", "too late")
	rounds(phone, desk)

	v.serve(today)
	desk.upgrade()
	desk.locked = true
	rounds(laptop, desk)
	desk.locked = false
	for _, d := range []*device{laptop, desk} {
		d.expect(map[string]string{}, "in time", "too late")
	}
}

// A folder that is put back as it was before the upgrade is restored, but its second seal is no second history.
func TestUpgradingARestoredFolderAccusesNobody(t *testing.T) {
	v, all := newVault(t, releases[2], "laptop", "desk")
	laptop, desk := all[0], all[1]
	v.ok(os.CopyFS(v.path("copy"), os.DirFS(v.path("desk/vault"))))
	desk.set("bank", "after the copy")
	v.serve(today)
	laptop.upgrade()
	desk.upgrade()
	rounds(all...)

	v.ok(os.RemoveAll(v.path("desk/vault")))
	v.ok(os.Rename(v.path("copy"), v.path("desk/vault")))
	if !desk.status().Restored {
		t.Error("the restore goes unnoticed")
	}
	rounds(all...)
	v.expectNoAlarm(laptop)
	desk.expect(map[string]string{"bank": "after the copy"})
}

// Devices edit, purge, carry bundles and upgrade at random. No two write one path, so the right end is known.
func TestRandomUpgrades(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			v, all := newVault(t, releases[seed%3], "a", "b", "c")
			random, want := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
			for step := range 50 {
				d, other := all[random.IntN(len(all))], all[random.IntN(len(all))]
				path := fmt.Sprint(d.name, "/", random.IntN(3))
				switch roll := random.IntN(20); {
				case roll < 7:
					want[path] = fmt.Sprint("step ", step)
					d.set(path, want[path])
				case roll < 10 && want[path] != "":
					d.purge(path)
					delete(want, path)
				case roll == 10 && step > 10:
					d.upgrade()
				case d != other && (d.release != today || other.release == today):
					v.ok(d.carry(other))
				}
			}
			v.serve(today)
			for _, d := range all {
				d.upgrade()
			}
			rounds(all...)
			for _, d := range all {
				d.expect(want)
			}
			rounds(all...)
			v.expectInStep(all...)
		})
	}
}
