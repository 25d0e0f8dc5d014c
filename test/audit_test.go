package keystead_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/kit"
)

// theft is a vault whose laptop has removed the phone, and then changed one of two passwords. The NAS has not heard of that.
type theft struct {
	*world
	laptop, nas, phone *device
}

func beforeTheft(t *testing.T) theft {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	w.set(all[0], "changed", "first")
	w.set(all[0], "kept", "known")
	w.converge(all...)
	all[0].Disconnect()
	return theft{w, all[0], all[1], all[2]}
}

func (w theft) remove() theft {
	w.nas.Disconnect()
	w.ok(w.phone.Close())
	w.ok(w.laptop.RemoveDevice("d2"))
	w.setLater(w.laptop, "changed", "second")
	w.laptop.Connect()
	return w
}

// setLater gives a value a date of its own. Dates are in milliseconds.
func (w theft) setLater(d *device, path, password string) {
	time.Sleep(2 * time.Millisecond)
	w.set(d, path, password)
	time.Sleep(2 * time.Millisecond)
}

func (w theft) did(_ any, err error) { w.Helper(); w.ok(err) }

func (w theft) tellNAS() {
	w.nas.Connect()
	w.converge(w.laptop, w.nas)
}

func (w theft) erase(paths ...string) {
	w.tellNAS()
	w.ok(w.nas.ConfirmEveryRemoval())
	w.set(w.laptop, "junk", "junk")
	w.purgeAndErase([]*device{w.laptop, w.nas}, append(paths, "junk")...)
}

// exposed compares what audit lists with some paths. A question mark follows one of which it is not sure.
func (w theft) exposed(d *device, want ...string) error {
	passwords, err := d.FieldValues("password")
	w.ok(err)
	var got []string
	for _, risk := range kit.Audit(passwords, time.Now()) {
		if strings.HasPrefix(risk.Detail, "may be") {
			risk.Path += "?"
		}
		if risk.Kind == kit.Exposed {
			got = append(got, risk.Path)
		}
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("exposed are %q, want %q", got, want)
	}
	return nil
}

func TestAPasswordIsExposedUntilItIsChanged(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, c := range []struct {
		name string
		then func(w theft)
		also []string
	}{
		{"nothing more", func(theft) {}, nil},
		{"erasing", func(w theft) { w.erase() }, nil},
		{"an old password is used elsewhere", func(w theft) { w.set(w.laptop, "other", "first") }, []string{"other"}},
		{"its history is purged", func(w theft) {
			w.did(w.laptop.Put(keystead.Change{Path: "kept", Set: map[string]string{"username": "ann"}}))
			for _, path := range []string{"changed", "kept"} {
				r, err := w.laptop.Get(path)
				w.ok(err)
				w.did(w.laptop.PurgeHistory(r.Version))
			}
			w.erase()
			w.reopen(w.laptop)
		}, nil},
		{"a purge is undone", func(w theft) {
			w.erase("changed", "kept")
			w.unpurge(w.laptop, "changed", "junk", "kept")
		}, nil},
		{"the paper key repeats the removal", func(w theft) {
			w.erase()
			w.did(w.laptop.OverruleDevice("d2", w.paper))
		}, nil},
		{"a device saves before it hears, and all erase", func(w theft) {
			w.setLater(w.nas, "unaware", "late")
			w.erase()
			w.reopen(w.laptop)
		}, []string{"unaware"}},
		{"two moves", func(w theft) {
			w.setLater(w.nas, "unaware", "late")
			w.tellNAS()
			w.replace(w.laptop)
			w.replace(w.laptop)
		}, []string{"unaware"}},
		{"a device follows a move before it hears", func(w theft) {
			w.setLater(w.nas, "unaware", "late")
			w.pair(w.laptop, w.blank(), "tablet") // The move would wait for somebody to tell.
			w.replace(w.laptop)
			w.laptop.Connect()
			w.ok(w.tryToFollow(w.laptop, w.nas, "nas", true))
			w.converge(w.laptop, w.nas)
			w.acceptAll(w.laptop)
		}, []string{"unaware"}},
	} {
		subtest(t, c.name, func(t *testing.T) {
			w := beforeTheft(t).remove()
			c.then(w)
			want := append([]string{"kept"}, c.also...)
			w.ok(w.exposed(w.laptop, want...))
			for _, path := range want {
				w.setLater(w.laptop, path, "new for "+path)
			}
			w.ok(w.exposed(w.laptop))
		})
	}
}

func TestAWrongClockHidesNoExposedPassword(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for name, then := range map[string]func(w theft) *device{
		"erasing":    func(w theft) *device { w.erase(); return w.nas },
		"a newcomer": func(w theft) *device { w.erase(); return w.pair(w.laptop, w.blank(), "tablet") },
		"a move":     func(w theft) *device { w.tellNAS(); w.replace(w.laptop); return w.laptop },
		"a purge of history": func(w theft) *device {
			w.did(w.laptop.Put(keystead.Change{Path: "kept", Set: map[string]string{"username": "ann"}}))
			r, err := w.laptop.Get("kept")
			w.ok(err)
			w.did(w.laptop.PurgeHistory(r.Version))
			w.erase()
			return w.laptop
		},
	} {
		for _, off := range []time.Duration{time.Hour, -time.Hour} {
			subtest(t, fmt.Sprint(name, " after ", off), func(t *testing.T) {
				w := beforeTheft(t)
				clock := w.shiftClock(w.laptop)
				w.laptop.Connect()
				w.purgeAndErase([]*device{w.laptop, w.nas, w.phone}, "changed")
				w.laptop.Disconnect()
				w.ok(w.phone.Close())
				clock.Store(int64(off))
				w.ok(w.laptop.RemoveDevice("d2"))
				clock.Store(int64(time.Minute)) // It is set right a minute later.
				w.laptop.Connect()
				w.ok(w.exposed(then(w), "kept"))
			})
		}
	}
}

func TestRemovingAThiefsSuspendedDeviceExposesNothingAnew(t *testing.T) {
	virtual(t, testRemovingAThiefsSuspendedDeviceExposesNothingAnew)
}

func testRemovingAThiefsSuspendedDeviceExposesNothingAnew(t *testing.T) {
	w := beforeTheft(t)
	accomplice := w.pair(w.phone, w.blank(), "accomplice")
	w.converge(w.phone, w.nas, accomplice)
	w.remove().tellNAS()
	w.ok(w.laptop.RemoveDevice("accomplice"))
	w.ok(w.exposed(w.laptop, "kept"))
}

func TestAForgottenPassphraseExposesNothing(t *testing.T) {
	virtual(t, testAForgottenPassphraseExposesNothing)
}

func testAForgottenPassphraseExposesNothing(t *testing.T) {
	w := beforeTheft(t)
	w.ok(w.laptop.Close())
	w.recoverBesideOthers(w.laptop)
	w.ok(w.exposed(w.laptop))
}

func TestWhatARemovedFolderHandsOverIsExposed(t *testing.T) {
	virtual(t, testWhatARemovedFolderHandsOverIsExposed)
}

func testWhatARemovedFolderHandsOverIsExposed(t *testing.T) {
	w := beforeTheft(t)
	w.phone.Disconnect()
	w.nas.Disconnect()
	w.ok(w.laptop.RemoveDevice("d2"))
	w.setLater(w.phone, "late", "the phone's")
	w.ok(w.phone.Close())
	w.laptop.Connect()
	w.did(w.pairAgain(w.laptop, w.phone))
	w.acceptAll(w.laptop)
	w.ok(w.exposed(w.laptop, "changed", "kept", "late"))
}

func TestANewcomerSaysWhatMayHaveBeenSavedUnawareOfARemoval(t *testing.T) {
	t.Parallel()
	eraseAgain := func(w theft, tablet *device) {
		w.set(tablet, "junk", "junk")
		w.purgeAndErase([]*device{tablet, w.laptop, w.nas}, "junk")
	}
	for name, then := range map[string]func(w theft, tablet *device){
		"at once":       func(theft, *device) {},
		"after erasing": func(w theft, tablet *device) { eraseAgain(w, tablet); w.reopen(tablet); tablet.Connect() },
		"after a move":  func(w theft, tablet *device) { w.replace(tablet) },
	} {
		subtest(t, name, func(t *testing.T) {
			w := beforeTheft(t).remove()
			w.setLater(w.nas, "unaware", "late")
			w.erase()
			tablet := w.pair(w.laptop, w.blank(), "tablet")
			w.converge(w.laptop, w.nas, tablet)
			then(w, tablet)
			w.ok(w.exposed(tablet, "kept", "unaware?"))
			w.setLater(tablet, "unaware", "new")
			then(w, tablet)
			w.ok(w.exposed(tablet, "kept"))
		})
	}
}

func TestANewcomerJudgesAStoredEditByItsKey(t *testing.T) {
	virtual(t, testANewcomerJudgesAStoredEditByItsKey)
}

func testANewcomerJudgesAStoredEditByItsKey(t *testing.T) {
	w := beforeTheft(t).remove()
	w.purge(w.laptop, "changed")
	w.reopen(w.laptop) // That finishes its checkpoint, which so has the removal and not the next edit.
	w.laptop.Connect()
	w.setLater(w.nas, "unaware", "late")
	w.tellNAS()
	w.eventually("the laptop has erased", func() bool { return len(w.atticFiles(w.laptop)) > 0 })
	tablet := w.pair(w.laptop, w.blank(), "tablet")
	if !tablet.HoldsEdits() {
		t.Fatal("the edit has been erased too")
	}
	w.ok(w.exposed(tablet, "kept", "unaware"))
}

func TestADeviceThatSawTheHistoryStaysSure(t *testing.T) {
	virtual(t, testADeviceThatSawTheHistoryStaysSure)
}

func testADeviceThatSawTheHistoryStaysSure(t *testing.T) {
	w := beforeTheft(t).remove()
	w.tellNAS()
	w.setLater(w.nas, "aware", "safe")
	for range 2 {
		w.erase()
		w.ok(w.exposed(w.laptop, "kept"))
		w.ok(w.exposed(w.nas, "kept"))
	}
}

func TestWhatAnEarlierReleaseErasedMayBeExposed(t *testing.T) {
	virtual(t, testWhatAnEarlierReleaseErasedMayBeExposed)
}

func testWhatAnEarlierReleaseErasedMayBeExposed(t *testing.T) {
	f := unpackStory(t, "holes-mended") // The NAS saved two passwords while it heard only the thief.
	for _, name := range f.devices {
		f.ok(theft{world: f.world}.exposed(f.open(name), "bank", "mail?", "nas/own?", "shop"))
	}
}

func TestARemovalOfVersionOneExposesNoLaterPassword(t *testing.T) {
	virtual(t, testARemovalOfVersionOneExposesNoLaterPassword)
}

func testARemovalOfVersionOneExposesNoLaterPassword(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	laptop := r.open("laptop")
	r.ok(laptop.Unlock(passphrase))
	r.set(laptop, "new", "after the upgrade")
	// Both conflicts have the same texts. Nothing shows whether the desk and the tablet had heard.
	r.ok(theft{world: r.world}.exposed(laptop, "conflict/early", "conflict/late", "desk/after?", "desk/before?", "mail/home", "phone", "tablet/before?"))
}

func TestAPasswordDatedAheadAndErasedBeforeARemovalIsExposed(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for i, fast := range []string{"the remover", "another device"} {
		subtest(t, "by "+fast, func(t *testing.T) {
			w := beforeTheft(t)
			all := []*device{w.laptop, w.nas, w.phone}
			clock := w.shiftClock(all[i])
			all[i].Disconnect()
			clock.Store(int64(time.Hour))
			w.set(all[i], "ahead", "dated an hour late")
			for n := range 300 { // more than a checkpoint remembers the arrivals of
				w.set(all[i], "changed", fmt.Sprint(n))
			}
			clock.Store(0)
			w.laptop.Connect()
			w.nas.Connect()
			w.converge(all...)
			w.purgeAndErase(all, "changed")
			w.ok(w.phone.Close())
			w.setLater(w.laptop, "kept", "known too") // The removal then has no parent by the NAS.
			w.ok(w.laptop.RemoveDevice("d2"))
			w.erase()
			w.ok(w.exposed(w.laptop, "ahead", "kept"))
			w.ok(w.exposed(w.nas, "ahead", "kept"))
		})
	}
}

func TestAWrongClockHidesNothingFromANewcomer(t *testing.T) {
	t.Parallel()
	for name, shift := range map[string]struct{ writer, newcomer time.Duration }{"a fast writer": {writer: time.Hour}, "a slow newcomer": {newcomer: -time.Hour}} {
		for _, rewritten := range []bool{false, true} {
			subtest(t, fmt.Sprint(name, " ", rewritten), func(t *testing.T) {
				w := beforeTheft(t)
				clock := w.shiftClock(w.nas)
				w.remove()
				clock.Store(int64(shift.writer))
				w.setLater(w.nas, "unaware", "late")
				clock.Store(0)
				if w.tellNAS(); rewritten {
					w.shiftClock(w.laptop).Store(int64(time.Minute))
					w.laptop.Connect()
					r, err := w.laptop.Get("unaware")
					w.ok(err)
					w.did(w.laptop.PurgeHistory(r.Version))
				}
				w.erase()
				tablet := w.blank()
				w.shiftClock(tablet).Store(int64(shift.newcomer))
				w.ok(w.exposed(w.pair(w.laptop, tablet, "tablet"), "kept", "unaware?"))
			})
		}
	}
}
