package keystead_test

import (
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/sync/core"
)

// hasHeardItsFrontier reports whether a device's only peer has stated that it holds all that the device does.
func (w *world) hasHeardItsFrontier(d *device) (heard bool) {
	w.ok(d.hooks.Inside.View(func(inside any) error {
		if c, ok := inside.(*core.Core); ok {
			heard = c.Replica.Graph().Lead(c.Replica.Peers.All()[0].Frontier) == 0
		}
		return nil
	}))
	return heard
}

func TestAFollowerAcknowledgesNothingUntilItsStoreIsTheFolders(t *testing.T) {
	virtual(t, testAFollowerAcknowledgesNothingUntilItsStoreIsTheFolders)
}

func testAFollowerAcknowledgesNothingUntilItsStoreIsTheFolders(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.ok(phone.Close())
	w.replace(laptop)
	w.set(laptop, "bank", "only on the laptop")
	laptop.Connect()
	invitation, err := laptop.Invite()
	w.ok(err)
	waited := make(chan error, 1)
	go func() {
		_, err := invitation.Wait(w.Context(), func(keystead.Newcomer) bool { return true })
		waited <- err
	}()
	setup := w.setup("phone")
	setup.Follow = true
	phone.hooks.OnJoin = func(next any) {
		if v, ok := next.(*keystead.Vault); ok {
			v.Connect()
		}
		w.eventually("the follower's statement", func() bool { return w.hasHeardItsFrontier(laptop) })
		if w.status(laptop).LocalOnly == 0 {
			t.Error("a kill would now delete the store that has acknowledged the edits")
		}
		if _, err := os.Stat(filepath.Join(laptop.options.Dir, "moved-from")); err != nil {
			t.Errorf("the old vault: %v", err)
		}
	}
	phone.Vault, err = keystead.Join(w.context(phone), phone.options, setup, invitation.Code, nil)
	w.ok(err)
	w.ok(phone.Close())
	if w.ok(<-waited); w.status(laptop).LocalOnly > 0 {
		t.Error("the edits are local-only after the follower has gone")
	}
}

func TestAFolderOfAnUnrelatedVaultIsRefusedBeforeItIsPaired(t *testing.T) {
	virtual(t, testAFolderOfAnUnrelatedVaultIsRefusedBeforeItIsPaired)
}

func testAFolderOfAnUnrelatedVaultIsRefusedBeforeItIsPaired(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.create("phone")
	w.set(laptop, "bank", "only on the laptop")
	w.is(w.tryToFollow(laptop, phone, "phone", true), keystead.ErrExists)
	if s := w.status(laptop); s.LocalOnly == 0 || len(s.Devices) != 1 {
		t.Errorf("%d edits are local-only, among the devices %+v", s.LocalOnly, s.Devices)
	}
}
