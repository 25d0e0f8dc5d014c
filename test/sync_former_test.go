package keystead_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

func TestAnOldFolderThatIsPairedAgainDoesNotWaitForItsOwnDeposit(t *testing.T) {
	virtual(t, testAnOldFolderThatIsPairedAgainDoesNotWaitForItsOwnDeposit)
}

func testAnOldFolderThatIsPairedAgainDoesNotWaitForItsOwnDeposit(t *testing.T) {
	testrun.Long(t)
	r := servedRelease(t)
	r.run(wire.Mailbox)
	nas := r.upgrade("nas")
	nas.Connect()
	laptop := r.pair(nas, r.folder("laptop"), "laptop again")
	r.converge(nas, laptop)
	// The other devices of the release are still on version 1, and it may rightly wait for those.
	if err := laptop.Sync(r.context(laptop)); err != nil && (!errors.Is(err, keystead.ErrBehind) || strings.Contains(err.Error(), `"laptop"`)) {
		t.Fatal(err)
	}
}

func TestACopyThatIsPairedAgainIsBehindItsOriginalsLaterDeposit(t *testing.T) {
	virtual(t, testACopyThatIsPairedAgainIsBehindItsOriginalsLaterDeposit)
}

func testACopyThatIsPairedAgainIsBehindItsOriginalsLaterDeposit(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	laptop, phone := all[0], all[1]
	c.takeTurns(phone, laptop)
	c.ok(phone.Close())
	clone := c.blank()
	c.ok(os.CopyFS(clone.options.Dir, os.DirFS(phone.options.Dir)))
	c.ok(os.CopyFS(clone.options.StateDir, os.DirFS(phone.options.StateDir)))
	c.converge(laptop, c.pair(laptop, clone, "clone"))
	c.reopen(laptop)
	c.reopen(clone)

	// With the deposits gone, the phone does not hear of the clone.
	mailbox := c.running[c.edition.Mailboxes[0].Key]
	mailbox.stop()
	c.ok(os.RemoveAll(filepath.Join(mailbox.options.Dir, "boxes")))
	c.run(mailbox)
	c.reopen(phone)
	c.set(phone, "bank", "new")
	c.sync(phone)
	if err := clone.Sync(c.context(clone)); !errors.Is(err, keystead.ErrBehind) {
		t.Fatalf("beside a deposit that it cannot open, Sync returned %v", err)
	}
}

func TestACopyThatHasOutcountedItsUnheardOriginalIsBehindItsDeposit(t *testing.T) {
	virtual(t, testACopyThatHasOutcountedItsUnheardOriginalIsBehindItsDeposit)
}

func testACopyThatHasOutcountedItsUnheardOriginalIsBehindItsDeposit(t *testing.T) {
	testrun.Long(t)
	r := servedRelease(t)
	nas := r.upgrade("nas")
	r.ok(os.CopyFS(filepath.Join(r.dir, "clone"), os.DirFS(filepath.Join(r.dir, "laptop"))))
	for range 8 { // Each start takes a lease of counters, and no peer hears of any.
		clone := r.upgrade("clone")
		r.bundleFrom(clone)
		r.ok(clone.Close())
	}
	nas.Connect()
	clone := r.pair(nas, r.folder("clone"), "clone")
	r.converge(nas, clone)
	r.ok(nas.Close())
	clone.Disconnect()

	r.run(wire.Mailbox)
	laptop := r.upgrade("laptop")
	r.set(laptop, "late", "by the original")
	_ = laptop.Sync(r.context(laptop))
	r.ok(laptop.Close())
	if err := clone.Sync(r.context(clone)); !errors.Is(err, keystead.ErrBehind) || !strings.Contains(err.Error(), `changes that "laptop"`) {
		t.Fatalf("beside a deposit that it cannot open, Sync returned %v", err)
	}
}
