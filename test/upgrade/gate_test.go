//go:build unix

package upgrade

import (
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func forEachGated(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range gated {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// Servers and devices upgrade one at a time. Meanwhile edits cross only to the upgraded side, and removals both ways.
func TestAcrossTheGateOneAtATime(t *testing.T) { forEachGated(t, acrossTheGate) }

func acrossTheGate(t *testing.T, release string) {
	v, all := newVault(t, release, "laptop", "desk", "nas", "phone")
	laptop, desk, nas, phone := all[0], all[1], all[2], all[3]
	nas.locked = true
	want, files := map[string]string{}, map[string]string{}
	set := func(d *device, path, value string) { d.set(path, value); want[path] = value }
	purge := func(d *device, path string) { d.purge(path); delete(want, path) }
	attach := func(d *device, name string) {
		files[name] = strings.Repeat(name, 40_000)
		v.ok(os.WriteFile(v.path(name), []byte(files[name]), 0o600))
		d.must("", "attach", "bank", v.path(name))
	}
	expect := func(d *device, held ...string) {
		t.Helper()
		d.expect(want, held...)
		for name, file := range files {
			if d.must("", "attachment", "get", "bank", name) != file {
				t.Errorf("%s has another %s", d.name, name)
			}
		}
	}

	for _, path := range []string{"bank", "mail", "shop", "purged/before", "purged/new-side", "purged/old-side"} {
		set(laptop, path, "first "+path)
	}
	attach(laptop, "before")
	purge(laptop, "purged/before")
	rounds(all...)
	laptop.must("", "backup", v.path("backup"))
	inBackup := laptop.passwords()
	set(laptop, "laptop/local", "never left")

	// One device, with the earlier servers. Each side edits, attaches and purges, and so writes a checkpoint.
	laptop.upgrade()
	if laptop.status().LocalOnly == 0 {
		t.Error("after the upgrade, an edit that never left is not local-only")
	}
	laptop.expectOutdated("desk", "nas", "phone")
	expect(laptop)
	set(laptop, "mail", "new side")
	attach(laptop, "new-side")
	purge(laptop, "purged/new-side")
	set(desk, "shop", "old side")
	attach(desk, "old-side")
	purge(desk, "purged/old-side")
	rounds(all...)
	expect(laptop)
	v.ok(laptop.carry(desk))
	oldSide := maps.Clone(inBackup)
	oldSide["shop"] = "old side"
	delete(oldSide, "purged/old-side")
	desk.expect(oldSide)
	desk.expectOutdated("desk")
	laptop.expectOutdated("desk", "nas", "phone")
	if _, said, err := laptop.run("", "sync", "--servers-only"); err == nil || !strings.Contains(said, "local-only") || !strings.Contains(said, "upgrade Keystead on") {
		t.Errorf("beside earlier releases alone, sync gives %v: %s", err, said)
	}
	earlier := *laptop
	earlier.release = release
	if _, said, err := earlier.run("", "status"); err == nil || !strings.Contains(said, "upgrade") {
		t.Errorf("the earlier release does not refuse the upgraded folder: %v: %s", err, said)
	}

	// The servers, while a deposit waits in them, and the locked device. The new side removes a device of the old.
	set(phone, "phone", "before its removal")
	phone.sync()
	v.serve(today)
	nas.upgrade()
	rounds(laptop, desk, nas)
	laptop.must("", "devices", "remove", "phone", "--yes")
	phone.set("bank", "thief")
	v.ok(phone.carry(desk))
	set(desk, "desk", "beside the removal")
	rounds(laptop, desk, nas)
	v.ok(desk.carry(laptop))
	expect(laptop, "thief")
	if desk.peer("phone").State != "removed" {
		t.Error("the earlier release has not heard of the removal")
	}
	if nas.status().Held == 0 {
		t.Error("the locked device does not warn of the held edit")
	}

	// The last device, with an edit that has not left it. Then a newcomer.
	set(desk, "desk/local", "never left")
	desk.upgrade()
	newcomer := desk.pair(v.device("new", today))
	rounds(desk, newcomer, laptop, nas)
	nas.locked = false
	for _, d := range []*device{laptop, desk, nas, newcomer} {
		expect(d, "thief")
	}
	rounds(laptop, desk, nas, newcomer)
	v.expectInStep(laptop, desk, nas, newcomer)

	v.stopServers()
	recovered := v.device("recovered", today)
	recovered.must(v.paperKey, "recover", "--backup", v.path("backup"), "--any-signer", "--name", "recovered", "--yes", "--no-servers")
	recovered.unswept = true
	recovered.expect(inBackup)
}

func TestNoDeviceIsPairedAcrossTheGate(t *testing.T) {
	forEachGated(t, func(t *testing.T, release string) {
		v, all := newVault(t, release, "laptop")
		sponsor := all[0]
		for _, newcomer := range []*device{v.device("new", today), v.device("old", release)} {
			invite, code := sponsor.invite()
			_, said, err := newcomer.run(code, "join", "--name", newcomer.name, "--servers", v.path("servers/servers.json"), "--servers-only")
			if err == nil || !strings.Contains(said, "runs an earlier release") || invite.Wait() == nil || len(sponsor.status().Devices) != 1 {
				t.Errorf("%s: %v: %s", newcomer.name, err, said)
			}
			sponsor.upgrade()
		}
	})
}

// A removal misses a recovery of the stolen phone. Release 0.4.0 takes the new keys for paired, and passes on all that it has.
func TestAnEarlierReleaseHasNothingNewToGiveAThief(t *testing.T) {
	forEachGated(t, func(t *testing.T, release string) {
		v, all := newVault(t, release, "laptop", "nas", "phone")
		laptop, nas, phone := all[0], all[1], all[2]
		laptop.set("bank", "old")
		rounds(all...)
		if release == gated[0] { // It does not say whose folder a recovery was.
			phone.release = gated[1]
		}
		phone.must(v.paperKey, "recover", "--keep-others", "--name", "recovered", "--yes")
		v.ok(phone.carry(nas))
		laptop.upgrade()
		laptop.must("", "devices", "remove", "phone", "--yes", "--no-sync")
		laptop.set("bank", "new")
		v.ok(laptop.carry(nas))
		rounds(laptop, nas, phone)
		_ = nas.carry(phone) // Release 0.5.0 has dismissed it.
		for _, d := range []*device{nas, phone} {
			if got := d.passwords()["bank"]; got != "old" {
				t.Errorf("%s shows %q", d.name, got)
			}
		}
		nas.upgrade()
		rounds(laptop, nas)
		if nas.expect(map[string]string{"bank": "new"}); nas.peer("recovered").State != "removed" {
			t.Error("the upgraded NAS takes the thief for paired")
		}
	})
}

// Daemons of both releases meet on a relay. The earlier one is upgraded with a deposit that it has seen and could not read.
func TestDaemonsMeetAcrossTheGate(t *testing.T) {
	forEachGated(t, func(t *testing.T, release string) {
		v, all := newVault(t, release, "laptop", "nas")
		laptop, nas := all[0], all[1]
		laptop.upgrade()
		stopNAS, stopLaptop := nas.daemon(), laptop.daemon()
		laptop.set("bank", "new side")
		nas.set("mail", "old side")
		v.eventually("each hears the other", func() bool { return laptop.passwords()["mail"] != "" && nas.outdated() != nil })
		stopLaptop()
		laptop.sync()
		nas.sync()
		nas.expect(map[string]string{"mail": "old side"})
		stopNAS()
		nas.upgrade()
		defer nas.daemon()()
		v.eventually("the deposit is read", func() bool { return nas.passwords()["bank"] != "" })
	})
}

// Release 0.4.0's checkpoints do not say where an edit ends, so only the peers' statements show that a backup is whole.
func TestABackupOverAnEarlierCheckpointVerifies(t *testing.T) {
	v, all := newVault(t, gated[0], "laptop", "phone")
	laptop, phone := all[0], all[1]
	phone.set("bank", "secret")
	laptop.set("junk", "soon")
	rounds(all...)
	laptop.purge("junk")
	rounds(all...)
	laptop.upgrade()
	phone.upgrade()
	rounds(all...)
	for _, d := range all {
		d.must("", "backup", v.path(d.name+".backup"))
		d.must(v.paperKey, "backup", "verify", v.path(d.name+".backup"))
	}
}

// Each slot is fresh, and has a statement that no longer counts.
func TestUpgradedDevicesThatTakeTurnsAreInStep(t *testing.T) {
	forEachGated(t, func(t *testing.T, release string) {
		_, all := newVault(t, release, "laptop", "phone")
		all[0].set("bank", "secret")
		rounds(all...)
		for _, d := range all {
			d.upgrade()
		}
		rounds(all...)
		for _, d := range all {
			d.must("", "sync", "--servers-only")
			d.expectOutdated()
		}
	})
}

// The earlier release cannot read what the later one has left in their slot. Whichever device is next upgraded or synced gets it.
func TestADiskThatGoesBackToAnEarlierReleaseKeepsItsLeftEdit(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"laptop", "phone"} {
		t.Run(first, func(t *testing.T) {
			if err := leaveAnEditAndGoBack(t, today, first); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestADiskThatGoesBackKeepsItsLeftEditInAnEarlierMailbox(t *testing.T) {
	knownbug.Shows(t, "an-earlier-release-overwrites-a-left-edit", leaveAnEditAndGoBack(t, gated[len(gated)-1], "phone"))
}

// leaveAnEditAndGoBack returns an error if the first device to be upgraded afterwards does not get the edit.
func leaveAnEditAndGoBack(t *testing.T, servers, first string) error {
	release := gated[len(gated)-1]
	v, all := newVault(t, release, "laptop", "phone")
	laptop, phone := all[0], all[1]
	v.ok(os.CopyFS(v.path("copy"), os.DirFS(v.path("laptop"))))
	v.serve(servers)
	laptop.upgrade()
	laptop.set("bank", "left")
	laptop.sync()

	v.ok(os.RemoveAll(v.path("laptop")))
	v.ok(os.Rename(v.path("copy"), v.path("laptop")))
	laptop.release = release
	laptop.sync()

	reader := map[string]*device{"laptop": laptop, "phone": phone}[first]
	reader.upgrade()
	reader.sync()
	if got, stderr, _ := reader.run("", "get", "bank"); strings.TrimSpace(got) != "left" {
		return fmt.Errorf("%s has %q: %s", first, got, stderr)
	}
	return nil
}
