package keystead_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keystead.example/keystead"
)

// strangers returns a phone, and a device that was recovered from a backup made before that was paired.
func strangers(t *testing.T, r keystead.Recovery) (c *community, phone, recovered *device) {
	t.Parallel()
	c = newCommunity(t, 1, 1)
	laptop := c.devices(1)[0]
	c.set(laptop, "bank", "old")
	backup := c.backupOf(laptop)
	laptop.Connect()
	phone = c.pair(laptop, c.blank(), "phone")
	c.converge(laptop, phone)
	c.ok(laptop.Close())
	c.reopen(phone)
	c.sync(phone)

	var err error
	recovered, r.PaperKey, r.Name, r.Passphrase = c.blank(), c.paper, "new", passphrase
	recovered.Vault, err = keystead.Recover(c.context(recovered), recovered.options, r, bytes.NewReader(backup))
	c.ok(err)
	return c, phone, recovered
}

// turn syncs a device in a new process, and reports whether it knows that it is behind.
func (c *community) turn(d *device) (behind bool) {
	c.Helper()
	c.reopen(d)
	err := d.Sync(c.context(d))
	if behind = errors.Is(err, keystead.ErrBehind); !behind && !errors.Is(err, keystead.ErrLocalOnly) {
		c.ok(err)
	}
	c.reopen(d)
	return behind
}

func TestARecoveredDeviceMeetsAPhoneThatWasPairedAfterItsBackup(t *testing.T) {
	c, phone, recovered := strangers(t, keystead.Recovery{KeepOthers: true})
	c.set(recovered, "bank", "new")
	c.turn(recovered)
	for range 2 {
		if !c.turn(phone) {
			t.Fatal("the phone is not behind a deposit that it cannot open")
		}
	}
	if !c.turn(recovered) {
		t.Fatal("the recovered device is not behind a peer that it has yet to hear")
	}
	if c.turn(phone) || c.turn(recovered) {
		t.Fatal("a device is still behind")
	}
	c.expect(phone, "bank", "new")
}

func TestADeviceThatARecoveryLeftOutIsNotWaitedFor(t *testing.T) {
	c, _, recovered := strangers(t, keystead.Recovery{})
	if c.turn(recovered) {
		t.Fatal("it waits for the phone")
	}
}

// The phone stands for a thief's made-up keys: it writes at the first address again and again, and never reads a reply.
func TestAStrangerAtAnEarlierAddressIsWaitedForOnlyAWeek(t *testing.T) {
	c, phone, recovered := strangers(t, keystead.Recovery{KeepOthers: true})
	c.ok(recovered.RemoveDevice(c.status(recovered).Devices[0].ID))
	if !c.turn(recovered) {
		t.Fatal("it is not behind a deposit that it cannot open")
	}
	c.pass(8 * 24 * time.Hour)
	c.wipeMailbox()
	c.turn(phone)
	if c.turn(recovered) {
		t.Fatal("it is still behind")
	}
}

func (c *community) wipeMailbox() {
	mailbox := c.running[c.edition.Mailboxes[0].Key]
	mailbox.stop()
	c.ok(os.RemoveAll(filepath.Join(mailbox.options.Dir, "boxes")))
	c.run(mailbox)
}
