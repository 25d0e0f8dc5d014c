package keystead_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
)

func (w *world) retire(d *device) error {
	ctx, cancel := context.WithTimeout(w.context(d), 20*time.Second)
	defer cancel()
	_, err := d.Retire(ctx)
	return err
}

func (w *world) refuses(err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Fatalf("the error is %v, want %v", err, want)
	}
}

func (w *world) listed(d *device, name string) keystead.Device {
	all := w.status(d).Devices
	return all[slices.IndexFunc(all, func(o keystead.Device) bool { return o.Name == name })]
}

func TestRetiring(t *testing.T) {
	// d2 retires from a vault with one password.
	story := func(name string, tell func(w theft)) {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 1)
			all := w.fleet(3)
			w.set(all[2], "bank", "vH7-kq2-Zr9-password")
			w.converge(all...)
			tell(theft{w, all[0], all[1], all[2]})
		})
	}
	retired := func(w theft) {
		w.ok(w.retire(w.phone))
		w.converge(w.laptop, w.nas)
	}
	story("counts as lost on each device until the owner confirms it there", func(w theft) {
		retired(w)
		_, err := keystead.Open(w.context(w.phone), w.phone.options)
		w.refuses(err, keystead.ErrNoVault)
		if left, _ := os.ReadDir(w.phone.options.Dir); len(left) != 1 || left[0].Name() != "lock" {
			w.Fatalf("the folder still has %v", left)
		}
		for _, u := range w.status(w.nas).Unconfirmed {
			w.ok(w.nas.ConfirmRemoval(u.ID))
		}
		w.ok(errors.Join(w.exposed(w.laptop, "bank"), w.exposed(w.nas, "bank"), w.laptop.ConfirmRetirement("d2")))
		w.ok(errors.Join(w.exposed(w.laptop), w.exposed(w.nas, "bank")))
		if len(w.status(w.laptop).Unconfirmed) > 0 {
			w.Fatal("the removal is still to be confirmed")
		}
		w.ok(w.exposed(w.pair(w.laptop, w.blank(), "told")))
		w.ok(w.exposed(w.pair(w.nas, w.blank(), "untold"), "bank"))
	})
	story("a removal takes the confirmation back everywhere", func(w theft) {
		retired(w)
		w.ok(errors.Join(w.laptop.ConfirmRetirement("d2"), w.nas.RemoveDevice("d2")))
		w.converge(w.laptop, w.nas)
		w.ok(w.exposed(w.laptop, "bank"))
		w.refuses(w.laptop.ConfirmRetirement("d2"), keystead.ErrNotFound)
	})
	story("a later recovery does not", func(w theft) {
		retired(w)
		w.ok(w.laptop.ConfirmRetirement("d2"))
		w.did(w.laptop.OverruleDevice("d1", w.paper))
		if got := w.listed(w.laptop, "d2").Retirement; got != keystead.RetirementConfirmed {
			w.Fatalf("the device is %q", got)
		}
	})
	story("the paper key takes it back", func(w theft) {
		retired(w)
		w.ok(w.laptop.ConfirmRetirement("d2"))
		w.did(w.laptop.OverruleDevice("d2", w.paper))
		w.ok(w.exposed(w.laptop, "bank"))
	})
	story("waits for an unlocked device, and refuses saves meanwhile", func(w theft) {
		w.laptop.Lock()
		w.nas.Lock()
		w.refuses(w.retire(w.phone), keystead.ErrRetiring)
		w.reopen(w.phone)
		_, err := w.phone.Put(keystead.Change{Path: "late", Set: map[string]string{"password": "x"}})
		w.refuses(err, keystead.ErrRetiring)
		w.ok(w.phone.CancelRetiring())
		w.set(w.phone, "late", "saved")
		w.refuses(w.retire(w.phone), keystead.ErrRetiring)
		w.ok(errors.Join(w.phone.Close(), w.nas.Unlock(passphrase)))
		w.eventually("the removal", func() bool { return w.listed(w.laptop, "d2").State == keystead.Removed })
		w.reopen(w.phone)
		w.ok(w.retire(w.phone))
		w.expect(w.nas, "late", "saved")
	})
	story("a cancelling ends the wait, and is not overridden", func(w theft) {
		w.laptop.Lock()
		w.nas.Lock()
		ended := make(chan error)
		go func() { ended <- w.retire(w.phone) }()
		w.eventually("the request", func() bool { return w.listed(w.laptop, "d2").Retirement == keystead.RetirementAsked })
		w.ok(w.phone.CancelRetiring())
		time.Sleep(5 * time.Second)
		w.ok(w.laptop.Unlock(passphrase))
		if err := <-ended; err == nil || errors.Is(err, keystead.ErrRetiring) {
			w.Fatalf("the wait ends with %v", err)
		}
		w.set(w.phone, "late", "saved")
		w.converge(w.phone, w.laptop)
	})
	story("the owner's files stay, whatever their names begin with", func(w theft) {
		own := []string{"attic-photos/1.jpg", "attic-plan.pdf", "kept-receipts.txt", "kept-accounts.db", "vault.db.bak"}
		for _, name := range own {
			name = filepath.Join(w.phone.options.Dir, name)
			w.ok(errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, []byte("mine"), 0o600)))
		}
		w.reopen(w.phone)
		w.ok(w.phone.ForgetPurged())
		retired(w)
		for _, name := range own {
			_, err := os.Stat(filepath.Join(w.phone.options.Dir, name))
			w.ok(err)
		}
	})
	story("an edit that no other device has is a refusal", func(w theft) {
		w.laptop.Disconnect()
		w.nas.Disconnect()
		w.set(w.phone, "bank", "newer")
		w.refuses(w.retire(w.phone), keystead.ErrLocalOnly)
		w.set(w.phone, "bank", "newest")
	})
	story("a held edit is a refusal", func(w theft) {
		w.laptop.Disconnect()
		w.set(w.nas, "bank", "crossed")
		w.converge(w.nas, w.phone)
		w.ok(errors.Join(w.nas.Close(), w.laptop.RemoveDevice("d1")))
		w.laptop.Connect()
		w.converge(w.laptop, w.phone)
		w.refuses(w.retire(w.phone), keystead.ErrDoubt)
	})
	story("a plain removal erases nothing", func(w theft) {
		w.ok(w.laptop.RemoveDevice("d2"))
		w.refuses(w.retire(w.phone), keystead.ErrNotPaired)
		w.expect(w.phone, "bank", "vH7-kq2-Zr9-password")
	})
	story("a purge that the others can undo is no refusal", func(w theft) {
		w.purgeAndErase([]*device{w.phone, w.laptop, w.nas}, "bank")
		retired(w)
	})
	story("a purge that they have made final is waited on", func(w theft) {
		w.purgeAndErase([]*device{w.phone, w.laptop, w.nas}, "bank")
		w.ok(errors.Join(w.laptop.ForgetPurged(), w.nas.ForgetPurged()))
		w.refuses(w.retire(w.phone), keystead.ErrRetiring)
		if err := w.laptop.ConfirmRetirement("d2"); err == nil || !strings.Contains(err.Error(), "purge --now") {
			w.Fatalf("the other device says: %v", err)
		}
		w.ok(w.phone.ForgetPurged())
		retired(w)
	})
	subtest(t, "a purge from before the other device is a refusal", func(t *testing.T) {
		w := newWorld(t, 1, 1)
		old := w.fleet(1)[0]
		w.set(old, "bank", "one")
		w.purgeAndErase([]*device{old}, "bank")
		time.Sleep(time.Second)
		w.converge(old, w.pair(old, w.blank(), "new"))
		w.refuses(w.retire(old), keystead.ErrSolePurges)
		w.ok(errors.Join(old.ForgetPurged(), w.retire(old)))
	})
	subtest(t, "the vault's only servers are a refusal", func(t *testing.T) {
		w := newWorld(t, 1, 1)
		own := w.list
		w.list = nil
		nas := w.create("nas")
		w.ok(nas.SetOwnServers(own))
		nas.Connect()
		w.converge(nas, w.pair(nas, w.blank(), "laptop"))
		if err := w.retire(nas); err == nil || !strings.Contains(err.Error(), "only servers") {
			w.Fatalf("the error is %v", err)
		}
	})
	subtest(t, "a browser does not take over", func(t *testing.T) {
		w := newWorld(t, 1, 1)
		old, browser := w.fleet(1)[0], w.blank()
		browser.options.Browser = new(keystead.Browser)
		w.converge(old, w.pair(old, browser, "browser"))
		if err := w.retire(old); err == nil || errors.Is(err, keystead.ErrRetiring) {
			w.Fatalf("with only a browser beside it: %v", err)
		}
		nas := w.pair(old, w.blank(), "nas")
		w.converge(old, nas, browser)
		nas.Lock()
		w.refuses(w.retire(old), keystead.ErrRetiring)
	})
}

func TestASwapOfNamesAimsNoRemoval(t *testing.T) { virtual(t, testASwapOfNamesAimsNoRemoval) }

func testASwapOfNamesAimsNoRemoval(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	owner, thief, stolen := all[0], all[2], w.listed(all[0], "d2").ID
	if err := thief.RenameDevice("d2", "d1"); !errors.Is(err, keystead.ErrNameTaken) || !strings.Contains(err.Error(), `"d1-2" is free`) {
		t.Fatalf("a taken name: %v", err)
	}
	w.refuses(thief.RenameDevice("d2", " "), keystead.ErrInvalid)
	w.ok(errors.Join(thief.RenameDevice("d2", "spare"), thief.RenameDevice("d1", "d2"), thief.RenameDevice("spare", "d1")))
	w.converge(all...)
	w.reopen(owner)
	refused := func(names ...string) {
		t.Helper()
		for _, name := range names {
			_, err := owner.PlanRemoval(name, true)
			if err == nil || !strings.Contains(err.Error(), "use the ID") || owner.RemoveDevice(name) == nil {
				t.Fatalf("%q is taken for a device: %v", name, err)
			}
		}
	}
	refused("d1", "d2", "spare")
	notices := slices.DeleteFunc(owner.Findings(), func(f keystead.Finding) bool { return f.Acknowledged || !strings.Contains(f.What, "renamed") })
	if len(notices) != 3 {
		t.Fatalf("the notices are %+v", notices)
	}
	for _, f := range notices {
		refused("d2")
		w.ok(owner.Acknowledge(f.ID))
	}
	if plan, err := owner.PlanRemoval("d1", false); err != nil || plan.ID != stolen {
		t.Fatalf("once confirmed, the name leads to %+v: %v", plan, err)
	}

	// A newcomer has known no other names, and the renames outlast their signer's removal.
	owner.Connect()
	w.ok(errors.Join(thief.Close(), owner.RemoveDevice(stolen)))
	if _, err := owner.OverruleDevice(stolen, w.paper); err != nil {
		t.Fatal(err)
	}
	if got := w.listed(w.pair(owner, w.blank(), "new"), "d2"); got.NamesInDoubt != nil || got.State != keystead.Paired {
		t.Fatalf("the newcomer lists %+v", got)
	}
}

func TestANewDeviceTakesOnlyTheRenamesThatWereConfirmed(t *testing.T) {
	for name, begin := range map[string]func(w *world, owner *device) *device{
		"paired": func(w *world, owner *device) *device { return w.pair(owner, w.blank(), "new") },
		"recovered": func(w *world, owner *device) *device {
			d, recovery := w.blank(), keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase, KeepOthers: true}
			var err error
			d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(recovery), bytes.NewReader(w.backupOf(owner)))
			w.ok(err)
			return d
		},
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 1)
			all := w.fleet(3)
			thief := all[2]
			w.ok(errors.Join(thief.RenameDevice("d2", "spare"), thief.RenameDevice("d1", "d2"), thief.RenameDevice("spare", "d1")))
			w.converge(all...)
			d := begin(w, all[0])
			if plan, err := d.PlanRemoval("d2", false); err == nil || !strings.Contains(err.Error(), "use the ID") {
				t.Fatalf("the name leads to %+v: %v", plan, err)
			}
			for _, f := range d.Findings() {
				if strings.Contains(f.What, "renamed") {
					w.ok(d.Acknowledge(f.ID))
				}
			}
			_, err := d.PlanRemoval("d2", false)
			w.ok(err)
		})
	}
}
