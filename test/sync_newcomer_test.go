package keystead_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestANewcomerIsBehindADepositThatItsSponsorHasNotSeen(t *testing.T) {
	virtual(t, testANewcomerIsBehindADepositThatItsSponsorHasNotSeen)
}

func testANewcomerIsBehindADepositThatItsSponsorHasNotSeen(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	laptop, phone := all[0], all[1]
	c.takeTurns(phone, laptop)
	tablet := c.pair(laptop, c.blank(), "tablet")
	laptop.Connect()
	c.converge(laptop, tablet)
	// The phone's slot is closed to the tablet, but the laptop has read it.
	c.ok(tablet.Sync(c.context(tablet)))
	c.reopen(laptop)
	c.reopen(tablet)

	// With the deposits gone, the phone does not hear of the tablet.
	mailbox := c.running[c.edition.Mailboxes[0].Key]
	mailbox.stop()
	c.ok(os.RemoveAll(filepath.Join(mailbox.options.Dir, "boxes")))
	c.run(mailbox)
	c.set(phone, "bank", "new")
	c.sync(phone)
	for range 2 {
		if err := tablet.Sync(c.context(tablet)); !errors.Is(err, keystead.ErrBehind) {
			t.Fatalf("beside a deposit that it cannot open, Sync returned %v", err)
		}
		c.reopen(tablet)
	}
	c.sync(laptop)
	c.ok(tablet.Sync(c.context(tablet)))
	c.expect(tablet, "bank", "new")
}
