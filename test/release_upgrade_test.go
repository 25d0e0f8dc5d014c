package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// These tests start from release 0.1.0's folders, and upgrade them at different times.

func servedRelease(t *testing.T) *release {
	r := unpackRelease(t, time.Hour)
	r.run(wire.Relay)
	return r
}

func (r *release) upgrade(name string) *device {
	d := r.open(name)
	r.ok(d.Unlock(passphrase))
	return d
}

func connect(all ...*device) []*device {
	for _, d := range all {
		d.Connect()
	}
	return all
}

func (r *release) expectGone(d *device, path string) {
	r.Helper()
	if _, err := d.Inspect(path); !errors.Is(err, keystead.ErrNotFound) {
		r.Errorf("%s has %s (%v)", r.status(d).Device, path, err)
	}
}

func (r *release) holds(d *device, password string) bool {
	held, err := d.Held()
	r.ok(err)
	return slices.ContainsFunc(held, func(v keystead.Value) bool { return v.Value == password })
}

func (r *release) expectNoNewAlarm(all ...*device) {
	r.Helper()
	for _, d := range all {
		for _, f := range r.status(d).Alarms {
			if f.First.After(releaseTime.Add(time.Hour / 2)) {
				r.Errorf("%s: %+v", r.status(d).Device, f)
			}
		}
	}
}

func TestOldEditsStayLocalOnlyUntilAPeerHasThem(t *testing.T) {
	virtual(t, testOldEditsStayLocalOnlyUntilAPeerHasThem)
}

func testOldEditsStayLocalOnlyUntilAPeerHasThem(t *testing.T) {
	r := servedRelease(t)
	desk := r.upgrade("desk")
	history, err := desk.History("only/tail")
	r.ok(err)
	if r.status(desk).LocalOnly != 2 || desk.Synced(history[0].Edit) {
		t.Error("the upgrade has made its edits look synced")
	}
	r.converge(connect(desk, r.open("nas"))...)
	if !desk.Synced(history[0].Edit) {
		t.Error("the edit is not synced")
	}
}

func TestAPurgeOutlivesALateUpgradeAndCanBeUndone(t *testing.T) {
	virtual(t, testAPurgeOutlivesALateUpgradeAndCanBeUndone)
}

func testAPurgeOutlivesALateUpgradeAndCanBeUndone(t *testing.T) {
	testrun.Long(t)
	r := servedRelease(t)
	laptop, nas := r.upgrade("laptop"), r.open("nas")
	r.converge(connect(laptop, nas)...)
	_, err := laptop.Purge("bank")
	r.ok(err)
	// Under an earlier release the others have had their seven days, so a checkpoint is all that is left of the early seals.
	for range 9 {
		now := r.now
		r.now = func() time.Time { return now().Add(24 * time.Hour) }
		for _, d := range []*device{laptop, nas} {
			d.options.Now, d.hooks.EarlierErasing = r.now, labhook.AfterAWeek
			r.reopen(d)
		}
		r.converge(connect(laptop, nas)...)
	}
	r.awaitCheckpoint(laptop, nas)

	all := connect(laptop, nas, r.upgrade("desk"), r.upgrade("tablet"))
	r.converge(all...)
	r.awaitCheckpoint(all...)
	for _, d := range all {
		r.expectGone(d, "bank")
		r.expectGone(d, "purged/late")
		r.expect(d, "only/tail", "unflushed")
		r.expect(d, "tablet/after", "waiting")
		if held := r.status(d).Held; held != 1 {
			t.Errorf("%d values are held, want the lost phone's one", held)
		}
	}
	r.expectNoNewAlarm(all...)

	_, err = nas.Unpurge(keystead.Unpurging{PaperKey: r.paper, Paths: []string{"bank"}})
	r.ok(err)
	r.expect(nas, "bank", "third")
	r.expectFile(nas, "bank", noise(17000))
}

func TestARemovalCutsOldEditsThatACheckpointHasApplied(t *testing.T) {
	virtual(t, testARemovalCutsOldEditsThatACheckpointHasApplied)
}

func testARemovalCutsOldEditsThatACheckpointHasApplied(t *testing.T) {
	testrun.Long(t)
	r := servedRelease(t)
	laptop := r.upgrade("laptop")
	r.ok(laptop.RemoveDevice("desk"))
	time.Sleep(5 * time.Millisecond)

	desk, nas := r.upgrade("desk"), r.upgrade("nas")
	r.converge(connect(desk, nas)...)
	r.expect(nas, "only/tail", "unflushed")
	head := r.status(nas).Head
	_, err := nas.Purge("archive/old")
	r.ok(err)
	r.ok(desk.Close())
	r.eventually("the checkpoint is written", func() bool { return r.status(nas).Head != head })

	r.converge(connect(laptop, nas)...)
	for _, d := range []*device{laptop, nas} {
		r.eventually("the late edit is held", func() bool { return r.holds(d, "unflushed") })
		r.expectGone(d, "only/tail")
		r.expectGone(d, "archive/old")
		r.expect(d, "desk/after", "another")
	}
	r.expectNoNewAlarm(laptop, nas)
}

func TestARecoveryKeepsWhatAnOldFolderShowed(t *testing.T) {
	for name, path := range map[string]string{"desk": "only/tail", "lost": "phone"} {
		subtest(t, name, func(t *testing.T) {
			r := unpackRelease(t, time.Hour)
			d := r.folder(name)
			var err error
			d.Vault, err = keystead.Recover(r.context(d), d.options, keystead.Recovery{PaperKey: r.paper, Name: "again", Passphrase: passphrase}, nil)
			r.ok(err)
			r.same(r.contents(d), name+".contents")
			if _, err := d.Get(path); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnUpgradedVaultIsBackedUpAndRecovered(t *testing.T) {
	virtual(t, testAnUpgradedVaultIsBackedUpAndRecovered)
}

func testAnUpgradedVaultIsBackedUpAndRecovered(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	var backup bytes.Buffer
	r.ok(r.open("desk").Backup(&backup))
	d := r.folder("recovered")
	var err error
	d.Vault, err = keystead.Recover(r.context(d), d.options, vouched(keystead.Recovery{PaperKey: r.paper, Name: "again", Passphrase: passphrase}), &backup)
	r.ok(err)
	r.same(r.contents(d), "desk.contents")
}

// carry takes a bundle of everything to another device, which may refuse it if either has been removed.
func (r *release) carry(from, to *device) {
	var bundle bytes.Buffer
	if from != to && from.WriteBundle(&bundle, true) == nil {
		_ = to.ReadBundle(&bundle)
	}
}

// The stored folders upgrade in a random order, among edits, purges, locks, days that pass and one removal.
func TestRandomUpgradesOfTheStoredFolders(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for seed := range uint64(upgradeSeeds) {
		subtest(t, fmt.Sprint(seed), func(t *testing.T) {
			r, random := unpackRelease(t, time.Hour), rand.New(rand.NewPCG(seed, 1))
			var passed atomic.Int64
			clock := r.now
			r.now = func() time.Time { return clock().Add(time.Duration(passed.Load())) }
			devices := map[string]*device{}
			upgraded := func(name string) *device {
				if devices[name] == nil {
					devices[name] = r.upgrade(name)
				}
				return devices[name]
			}
			want := map[string]string{"bank": "third", "archive/old": "archived", "phone": "before its removal", "desk/after": "another"}
			purgeable, gone := slices.Sorted(maps.Keys(want)), []string{"purged/early", "purged/late"}
			want["only/tail"], want["only/mailbox"] = "unflushed", "deposited"
			survivors := releasePaired

			for step := range 30 {
				// The later a folder is in the list, the later it tends to be upgraded.
				among := survivors[:min(2+step/8, len(survivors))]
				d, other := upgraded(among[random.IntN(len(among))]), upgraded(among[random.IntN(len(among))])
				switch roll := random.IntN(12); {
				case roll < 2 && r.status(d).Device != "tablet":
					path := fmt.Sprint("new/", step)
					want[path] = path
					r.set(d, path, path)
				case roll < 4 && len(purgeable) > 0 && r.status(d).Device == "laptop":
					_, err := d.Purge(purgeable[0])
					r.ok(err)
					delete(want, purgeable[0])
					gone, purgeable = append(gone, purgeable[0]), purgeable[1:]
				case roll == 4:
					passed.Add(int64(4 * 24 * time.Hour))
				case roll == 5 && len(survivors) == 4 && r.status(d).Device != "tablet":
					r.ok(d.RemoveDevice("tablet"))
					survivors = survivors[:3]
				default:
					r.carry(d, other)
				}
			}

			var all []*device
			for _, name := range survivors {
				all = append(all, upgraded(name))
			}
			r.run(wire.Relay)
			r.converge(connect(all...)...)
			for _, d := range all {
				for path, password := range want {
					r.expect(d, path, password)
				}
				for _, path := range gone {
					r.expectGone(d, path)
				}
			}
			r.expectNoNewAlarm(all...)
		})
	}
}

const upgradeSeeds = 12

func TestAnOldFolderThatIsPairedAgainHandsOverItsEdits(t *testing.T) {
	virtual(t, testAnOldFolderThatIsPairedAgainHandsOverItsEdits)
}

func testAnOldFolderThatIsPairedAgainHandsOverItsEdits(t *testing.T) {
	r := servedRelease(t)
	laptop := r.upgrade("laptop")
	r.ok(laptop.RemoveDevice("desk"))
	laptop.Connect()
	desk := r.pair(laptop, r.folder("desk"), "desk again")
	r.converge(laptop, desk)
	if !r.holds(laptop, "unflushed") || !r.holds(laptop, "carried") || r.holds(laptop, "purged/late") {
		held, _ := laptop.Held()
		t.Errorf("the laptop holds %+v", held)
	}
	r.expectGone(laptop, "purged/late")
	r.expect(desk, "bank", "third")
}

func TestAnOldEditThatAPeerHadStaysSynced(t *testing.T) {
	virtual(t, testAnOldEditThatAPeerHadStaysSynced)
}

func testAnOldEditThatAPeerHadStaysSynced(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	desk := r.upgrade("desk")
	for path, want := range map[string]bool{"desk/after": true, "conflict/early": true, "only/bundle": false, "only/tail": false} {
		history, err := desk.History(path)
		r.ok(err)
		for _, v := range history {
			if v.Device == "desk" && desk.Synced(v.Edit) != want {
				t.Errorf("%s=%s: synced is %t", path, v.Value, !want)
			}
		}
	}
}
