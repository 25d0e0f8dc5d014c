package keystead_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// strangers returns a phone, and a device that was recovered from a backup made before that was paired.
func strangers(t *testing.T, r keystead.Recovery) (c *community, phone, recovered *device) {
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
	return c, phone, c.recovered(backup, r)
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
	virtual(t, testARecoveredDeviceMeetsAPhoneThatWasPairedAfterItsBackup)
}

func testARecoveredDeviceMeetsAPhoneThatWasPairedAfterItsBackup(t *testing.T) {
	testrun.Long(t)
	c, phone, recovered := strangers(t, keystead.Recovery{KeepOthers: true})
	c.set(recovered, "bank", "new")
	c.turn(recovered)
	for range 2 { // The paper key's list does not have it.
		c.reopen(phone)
		c.is(phone.Sync(c.context(phone)), keystead.ErrNotPaired)
		c.reopen(phone)
		c.expectUnapproved(recovered, "phone")
	}
	c.ok(recovered.ApproveDevice("phone"))
	if !c.turn(recovered) {
		t.Fatal("the recovered device is not behind a peer that it has yet to hear")
	}
	if c.turn(phone) || c.turn(recovered) {
		t.Fatal("a device is still behind")
	}
	c.expect(phone, "bank", "new")
}

func TestADeviceThatARecoveryLeftOutIsNotWaitedFor(t *testing.T) {
	virtual(t, testADeviceThatARecoveryLeftOutIsNotWaitedFor)
}

func testADeviceThatARecoveryLeftOutIsNotWaitedFor(t *testing.T) {
	c, _, recovered := strangers(t, keystead.Recovery{})
	if c.turn(recovered) {
		t.Fatal("it waits for the phone")
	}
}

// The phone stands for a thief's made-up keys: it writes at the first address again and again, and never reads a reply.
func TestAStrangerAtAnEarlierAddressIsWaitedForOnlyAWeek(t *testing.T) {
	virtual(t, testAStrangerAtAnEarlierAddressIsWaitedForOnlyAWeek)
}

func testAStrangerAtAnEarlierAddressIsWaitedForOnlyAWeek(t *testing.T) {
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

func TestARemovedPhoneHearsOfItBeforeItMeetsARecoveredDevice(t *testing.T) {
	virtual(t, testARemovedPhoneHearsOfItBeforeItMeetsARecoveredDevice)
}

func testARemovedPhoneHearsOfItBeforeItMeetsARecoveredDevice(t *testing.T) {
	c, phone, recovered := removedStranger(t, 1)
	c.turn(recovered)
	if err := phone.Sync(c.context(phone)); c.status(phone).Standing != "removed" {
		t.Fatalf("the phone has not heard: %v", err)
	}
	if c.turn(recovered); stateOf(c.status(recovered), "phone") == keystead.Paired {
		t.Fatal("the removed phone was taken for a peer")
	}
}

func TestARecoveredDeviceDoesNotAskAboutAPhoneThatHasHeardOfItsRemoval(t *testing.T) {
	virtual(t, testARecoveredDeviceDoesNotAskAboutAPhoneThatHasHeardOfItsRemoval)
}

func testARecoveredDeviceDoesNotAskAboutAPhoneThatHasHeardOfItsRemoval(t *testing.T) {
	c, phone, recovered := removedStranger(t, 1)
	c.turn(recovered)
	if err := phone.Sync(c.context(phone)); c.status(phone).Standing != keystead.Removed {
		t.Fatalf("the phone has not heard: %v", err)
	}
	c.turn(recovered)
	if state := stateOf(c.status(recovered), "phone"); state != "" && state != keystead.Removed {
		t.Errorf("the phone is %q", state)
	}
}

// With no mailbox, nothing that either device can reach has the removal.
func TestARemovalThatDiedWithItsSignersKeepsAPhoneOut(t *testing.T) {
	virtual(t, testARemovalThatDiedWithItsSignersKeepsAPhoneOut)
}

func testARemovalThatDiedWithItsSignersKeepsAPhoneOut(t *testing.T) {
	testrun.Long(t)
	c, phone, recovered := removedStranger(t, 0)
	recovered.Connect()
	phone.Connect()
	c.eventually("the phone has shown its admission", func() bool { return stateOf(c.status(recovered), "phone") != "" })
	c.expectUnapproved(recovered, "phone")

	// A device that the recovered one pairs is no way round.
	recovered.Connect()
	desktop := c.pair(recovered, c.blank(), "desktop")
	c.converge(recovered, desktop)
	c.reopen(phone)
	c.is(phone.Sync(c.context(phone)), keystead.ErrNotPaired)
	phone.Connect()
	// The phone is online for a whole edit's journey, so the desktop has had time to answer it.
	c.eventually("the phone is online", func() bool {
		return slices.ContainsFunc(c.status(phone).Paths, func(p keystead.PathInfo) bool { return p.Up })
	})
	c.set(desktop, "bank", "newer")
	c.converge(recovered, desktop)
	if stateOf(c.status(desktop), "phone") == keystead.Paired {
		t.Error("the desktop takes the phone for a peer")
	}
	c.expect(phone, "bank", "old")

	plan, err := recovered.PlanRemoval("phone", false)
	c.ok(err)
	c.ok(recovered.RemoveDevice(plan.ID))
	desktop.Connect()
	c.converge(recovered, desktop)
	c.sync(desktop)
	c.eventually("the phone has heard", func() bool { return c.status(phone).Standing == keystead.Removed })
	c.expect(phone, "bank", "old")
}

// expectUnapproved checks, in a new process, that a device lists another as suspended, and that its sync names that one.
func (c *community) expectUnapproved(d *device, name string) {
	c.Helper()
	c.reopen(d)
	if err := d.Sync(c.context(d)); !errors.Is(err, keystead.ErrBehind) || !strings.Contains(err.Error(), strconv.Quote(name)) {
		c.Fatalf("sync does not wait for %s: %v", name, err)
	}
	if state := stateOf(c.status(d), name); state != keystead.Suspended {
		c.Fatalf("%s is %q", name, state)
	}
}

func TestAPhoneThatIsPairedAgainDoesNotWaitForItsEarlierKeys(t *testing.T) {
	virtual(t, testAPhoneThatIsPairedAgainDoesNotWaitForItsEarlierKeys)
}

func testAPhoneThatIsPairedAgainDoesNotWaitForItsEarlierKeys(t *testing.T) {
	c, phone, recovered := strangers(t, keystead.Recovery{KeepOthers: true})
	c.ok(recovered.RemoveDevice(c.status(recovered).Devices[0].ID))
	c.turn(recovered)
	_ = phone.Sync(c.context(phone)) // It hears that it is suspended.
	c.ok(phone.Close())
	recovered.Connect()
	c.converge(recovered, c.pair(recovered, phone, "phone"))
	c.turn(recovered)
	if c.turn(phone) {
		t.Fatal("the phone waits for itself")
	}
}

// stateOf is empty if no device has the name.
func stateOf(s keystead.Status, name string) keystead.DeviceState {
	if i := slices.IndexFunc(s.Devices, func(d keystead.Device) bool { return d.Name == name }); i >= 0 {
		return s.Devices[i].State
	}
	return ""
}

// removedStranger returns a phone that was paired and removed after a backup, and a device that was recovered from that.
func removedStranger(t *testing.T, mailboxes int) (c *community, phone, recovered *device) {
	c = newCommunity(t, 1, mailboxes)
	laptop := c.devices(1)[0]
	c.set(laptop, "bank", "old")
	backup := c.backupOf(laptop)
	laptop.Connect()
	phone = c.pair(laptop, c.blank(), "phone")
	tablet := c.pair(laptop, c.blank(), "tablet")
	c.converge(laptop, phone, tablet)
	c.reopen(phone)
	if mailboxes > 0 {
		c.sync(phone)
		c.reopen(phone)
	}
	devices := c.status(laptop).Devices
	c.ok(laptop.RemoveDevice(devices[slices.IndexFunc(devices, func(d keystead.Device) bool { return d.Name == "phone" })].ID))
	c.converge(laptop, tablet)
	c.sync(laptop)
	c.ok(laptop.Close())
	c.ok(tablet.Close())
	recovered = c.recovered(backup, keystead.Recovery{KeepOthers: true})
	c.set(recovered, "bank", "new")
	return c, phone, recovered
}

func (c *community) recovered(backup []byte, r keystead.Recovery) *device {
	d := c.blank()
	r.PaperKey, r.Name, r.Passphrase = c.paper, "new", passphrase
	var err error
	d.Vault, err = keystead.Recover(c.context(d), d.options, vouched(r), bytes.NewReader(backup))
	c.ok(err)
	return d
}
