package keystead_test

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
)

const appOrigin = "https://vault.example"

func (w *world) self(d *device) keystead.Device { return w.deviceNamed(d, w.status(d).Device) }

func (w *world) deviceNamed(d *device, name string) (found keystead.Device) {
	for _, other := range w.status(d).Devices {
		if other.Name == name && !other.Renewed {
			found = other
		}
	}
	return found
}

// blankBrowser returns a folder that passes for a browser's, and the switch of its persistence. host may be nil.
func (w *world) blankBrowser(host *device) (*device, *atomic.Bool) {
	d, persistent := w.blank(), new(atomic.Bool)
	if d.options.Browser = (&keystead.Browser{Origin: appOrigin, Persistent: persistent.Load}); host != nil {
		d.options.Browser.Host = w.self(host).ID
	}
	return d, persistent
}

func TestABrowsersWordCountsOnlyWhileItsStorageIsPersistent(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 1, 1)
		laptop := w.fleet(1)[0]
		phone, persistent := w.blankBrowser(laptop)
		w.pair(laptop, phone, "phone")
		seen := w.deviceNamed(laptop, "phone").Browser
		if seen == nil || seen.Origin != appOrigin || seen.Host != "d0" || !strings.Contains(seen.Caution, "even locked") {
			t.Fatalf("the laptop sees %+v", seen)
		}
		w.ok(phone.WaitSynced(w.context(phone), w.set(phone, "mail", "1")))
		w.set(laptop, "bank", "1")
		for _, kept := range []bool{false, true, false} {
			persistent.Store(kept)
			w.ok(phone.Sync(w.context(phone)))
			err := laptop.Sync(w.context(laptop))
			w.expect(phone, "bank", "1")
			s := w.status(laptop)
			record, _ := laptop.Get("bank")
			if listed, _ := laptop.Search("bank"); record.InBrowsersOnly != kept || len(listed) != 1 || listed[0].InBrowsersOnly != kept {
				t.Errorf("with persistence %v, the record is %+v, and is listed as %+v", kept, record, listed)
			}
			if kept && (err != nil || s.LocalOnly != 0 || s.InBrowsersOnly != 2 || record.Sync == keystead.RecordLocalOnly) ||
				!kept && (!errors.Is(err, keystead.ErrLocalOnly) || s.LocalOnly != 2 || s.InBrowsersOnly != 0 || record.Sync != keystead.RecordLocalOnly) ||
				w.deviceNamed(laptop, "phone").Persistent != kept || s.NeedsBackup {
				t.Fatalf("with persistence %v: %v, %v, %+v", kept, err, record.Sync, s)
			}
		}
		// Its edits stay local-only, which must not keep the two talking.
		heard := *w.deviceNamed(laptop, "phone").LastHeard
		if time.Sleep(5 * time.Minute); w.deviceNamed(laptop, "phone").LastHeard.Sub(heard) > time.Minute {
			t.Errorf("they still spoke after %v", w.deviceNamed(laptop, "phone").LastHeard.Sub(heard))
		}
		nas := w.pair(laptop, w.blank(), "nas")
		w.ok(laptop.Sync(w.context(laptop)))
		if s := w.status(laptop); s.LocalOnly+s.InBrowsersOnly != 0 || w.deviceNamed(nas, "phone").Browser == nil {
			t.Errorf("beside a computer: %+v", s)
		}
		if record, err := laptop.Get("bank"); err != nil || record.InBrowsersOnly {
			t.Errorf("beside a computer: %+v, %v", record, err)
		}
	})
}

func TestABrowsersWordDestroysNoOldStore(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 1, 0)
		laptop := w.create("laptop")
		w.set(laptop, "bank", "1")
		w.replace(laptop)
		laptop.Connect()
		phone, persistent := w.blankBrowser(nil)
		persistent.Store(true)
		w.converge(laptop, w.pair(laptop, phone, "phone"))
		if s := w.status(laptop); s.LocalOnly != 0 || s.OldStore == "" {
			t.Fatalf("%d edits are local-only, and the old store is %q", s.LocalOnly, s.OldStore)
		}
		w.pair(laptop, w.blank(), "nas")
		w.eventually("the old store has gone", func() bool { return w.status(laptop).OldStore == "" })
	})
}

func TestAPurgeEndsBesideABrowserThatIsNotPersistent(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 1, 0)
		laptop := w.fleet(1)[0]
		phone, _ := w.blankBrowser(nil)
		w.pair(laptop, phone, "phone")
		w.set(laptop, "bank", "1")
		w.ok(phone.Sync(w.context(phone)))
		_, err := laptop.Purge("bank")
		w.ok(err)
		w.eventually("the laptop has erased it", func() bool { left, _ := laptop.ErasedFor(); return left > 0 })
	})
}

func TestAVaultThatOnlyBrowsersHoldNeedsABackup(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 1, 0)
		phone, _ := w.blankBrowser(nil)
		var err error
		phone.Vault, _, err = keystead.Create(w.context(phone), phone.options, w.setup("phone"))
		w.ok(err)
		w.ok(phone.Renew("", w.setup("").Passphrase, false))
		if !w.status(phone).NeedsBackup || w.self(phone).Browser == nil {
			t.Fatalf("alone, with new keys: %+v", w.status(phone))
		}
		phone.Connect()
		if w.pair(phone, w.blank(), "laptop"); w.status(phone).NeedsBackup {
			t.Error("it still needs one beside a computer")
		}
	})
}

type brokenWriter struct{}

func (brokenWriter) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestABrowserStopsAskingForABackupOnceItHasOne(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 0)
		phone, _ := w.blankBrowser(nil)
		var days atomic.Int64
		phone.options.Now = func() time.Time { return time.Now().AddDate(0, 0, int(days.Load())) }
		var err error
		phone.Vault, _, err = keystead.Create(w.context(phone), phone.options, w.setup("phone"))
		w.ok(err)
		asks := func(when string, want bool) {
			t.Helper()
			if w.status(phone).NeedsBackup != want {
				t.Errorf("%s, NeedsBackup is not %v", when, want)
			}
		}
		w.set(phone, "bank", "1")
		w.fails("a backup that cannot be written", phone.Backup(brokenWriter{}), io.ErrClosedPipe)
		asks("after a backup that failed", true)
		w.ok(phone.Backup(io.Discard))
		w.reopen(phone)
		asks("after a backup and a restart", false)
		days.Store(31)
		asks("a month later, with no edit", false)
		w.set(phone, "bank", "2")
		asks("after an edit then", true)
		w.ok(phone.Backup(io.Discard))
		days.Store(60)
		w.set(phone, "bank", "3")
		asks("within a month of the second backup", false)
	})
}

func TestRemovingAHostRemovesItsBrowsersUnlessTheyAreKeptByName(t *testing.T) {
	for name, remove := range map[string]func(w *world, laptop *device) (spared string, _ error){
		"plainly": func(_ *world, laptop *device) (string, error) { return "", laptop.RemoveDevice("d1") },
		"keeping one": func(_ *world, laptop *device) (string, error) {
			return "tablet", laptop.RemoveDevicesKeeping([]string{"d1"}, []string{"tablet"})
		},
		"by paper": func(w *world, laptop *device) (string, error) {
			_, err := laptop.OverruleDevice("d1", w.paper)
			return "", err
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				w := newWorld(t, 1, 0)
				all := w.fleet(2)
				laptop, nas := all[0], all[1]
				for name, host := range map[string]*device{"phone": nas, "tablet": nas, "other": laptop} {
					browser, _ := w.blankBrowser(host)
					w.pair(laptop, browser, name)
				}
				w.ok(nas.Sync(w.context(nas)))
				w.ok(nas.Renew("", w.setup("").Passphrase, false)) // The browsers name its earlier keys.
				w.converge(laptop, nas)
				if plan, err := laptop.PlanRemoval("d1", false); err != nil || len(plan.Hosted) != 2 {
					t.Fatalf("%+v: %v", plan, err)
				}
				spared, err := remove(w, laptop)
				w.ok(err)
				for _, name := range []string{"phone", "tablet", "other"} {
					if state := w.deviceNamed(laptop, name).State; (state == keystead.Paired) != (name == spared || name == "other") {
						t.Errorf("%s is %s", name, state)
					}
				}
			})
		})
	}
}

func TestRemovingAHostThatWasPairedAgainRemovesItsBrowsers(t *testing.T) {
	for name, pairAgain := range map[string]func(w *world, laptop, nas, phone *device){
		"after its removal": func(w *world, laptop, nas, _ *device) {
			w.ok(laptop.RemoveDevicesKeeping([]string{"d1"}, []string{"phone"}))
			w.ok(nas.Close())
			w.pair(laptop, nas, "nas")
		},
		"after its removal, beside a copy": func(w *world, laptop, nas, _ *device) {
			copied, err := w.openCopy(w.filesOf(nas))
			w.ok(err)
			w.ok(copied.Renew("copy", w.setup("").Passphrase, true))
			copied.Connect()
			w.eventually("the laptop knows the copy", func() bool { return w.deviceNamed(laptop, "copy").State == keystead.Paired })
			w.ok(laptop.RemoveDevicesKeeping([]string{"d1"}, []string{"phone"}))
			w.ok(nas.Close())
			w.pair(laptop, nas, "nas")
		},
		"in a new vault": func(w *world, laptop, nas, phone *device) {
			w.replace(laptop)
			laptop.Connect()
			w.ok(w.tryToFollow(laptop, nas, "nas", true))
			w.ok(w.tryToFollow(laptop, phone, "phone", true)) // It still names the host's keys in the old one.
		},
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			all := w.fleet(2)
			laptop, nas := all[0], all[1]
			phone, _ := w.blankBrowser(nas)
			w.pair(laptop, phone, "phone")
			pairAgain(w, laptop, nas, phone)
			tablet, _ := w.blankBrowser(laptop)
			w.pair(laptop, tablet, "tablet")
			if plan, err := laptop.PlanRemoval("tablet", false); err != nil || plan.Hosted != nil {
				t.Errorf("a browser hosts %v: %v", plan.Hosted, err)
			}
			if plan, err := laptop.PlanRemoval("nas", false); err != nil || len(plan.Hosted) != 1 || len(plan.HostUnknown) != 1 {
				t.Errorf("%+v: %v", plan, err)
			}
			w.ok(laptop.RemoveDevice("nas"))
			if phone, tablet := w.deviceNamed(laptop, "phone").State, w.deviceNamed(laptop, "tablet").State; phone != keystead.Removed || tablet != keystead.Paired {
				t.Errorf("the phone is %s, and the tablet %s", phone, tablet)
			}
		})
	}
}

func TestABrowserWhoseHostHasNewKeysOutlastsAnotherComputer(t *testing.T) {
	for name, rekey := range map[string]func(w *world, nas, phone *device){
		"the host renews": func(w *world, nas, _ *device) { w.ok(nas.Renew("", w.setup("").Passphrase, false)) },
		"the host is paired again, and the browser renews": func(w *world, nas, phone *device) {
			w.ok(phone.RemoveDevice("d1"))
			w.ok(nas.Close())
			w.pair(phone, nas, "nas")
			phone.options.Browser.Host = w.self(nas).ID
			w.reopen(phone)
			w.ok(phone.Sync(w.context(phone)))
			w.ok(phone.Renew("", w.setup("").Passphrase, false))
			phone.Connect()
		},
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			all := w.fleet(3)
			laptop, nas := all[0], all[1]
			phone, persistent := w.blankBrowser(nas)
			persistent.Store(true)
			w.converge(laptop, nas, w.pair(laptop, phone, "phone"))
			rekey(w, nas, phone)
			nas.Connect()
			w.converge(laptop, nas, phone)
			if plan, err := laptop.PlanRemoval("d2", false); err != nil || plan.Hosted != nil {
				t.Errorf("%+v: %v", plan, err)
			}
		})
	}
}
