package keystead_test

import (
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// waitingBesideASleeper returns a recovered device on which a removed tablet waits, and a phone that has slept since the backup.
func waitingBesideASleeper(t *testing.T) (c *community, recovered, phone, tablet *device) {
	c = newCommunity(t, 1, 1)
	d := c.devices(2)
	laptop, phone := d[0], d[1]
	c.set(laptop, "bank", "old")
	laptop.Connect()
	phone.Connect()
	c.converge(laptop, phone)
	c.reopen(phone)
	backup := c.backupOf(laptop)
	laptop.Connect()
	tablet = c.pair(laptop, c.blank(), "tablet")
	c.converge(laptop, tablet)
	c.turns(laptop, tablet)
	c.ok(laptop.RemoveDevice("tablet"))
	c.ok(laptop.Close())
	recovered = c.recovered(backup, keystead.Recovery{KeepOthers: true})
	c.turns(recovered, tablet)
	c.expectUnapproved(recovered, "tablet")
	return c, recovered, phone, tablet
}

// turns has each device sync in turn, three times over, whatever comes of it.
func (c *community) turns(devices ...*device) {
	for range 3 {
		for _, d := range devices {
			c.reopen(d)
			_ = d.Sync(c.context(d))
			c.reopen(d)
		}
	}
}

func TestASleeperDoesNotLetInADeviceThatWaits(t *testing.T) {
	virtual(t, testASleeperDoesNotLetInADeviceThatWaits)
}

func testASleeperDoesNotLetInADeviceThatWaits(t *testing.T) {
	testrun.Long(t)
	c, recovered, phone, tablet := waitingBesideASleeper(t)
	c.turns(phone, recovered)
	c.set(recovered, "bank", "new")
	c.turns(recovered, phone, tablet)
	if r, _ := tablet.Get("bank"); r.Fields["password"] == "new" {
		t.Error("the removed tablet has the new password")
	}
	c.expect(phone, "bank", "new")
}

func TestRemovingADeviceThatWaitsKeepsItFromASleeper(t *testing.T) {
	virtual(t, testRemovingADeviceThatWaitsKeepsItFromASleeper)
}

func testRemovingADeviceThatWaitsKeepsItFromASleeper(t *testing.T) {
	testrun.Long(t)
	c, recovered, phone, tablet := waitingBesideASleeper(t)
	c.ok(recovered.RemoveDevice("tablet"))
	c.set(recovered, "bank", "new")
	c.turns(recovered, phone, tablet)
	c.expect(phone, "bank", "new")
	c.expect(tablet, "bank", "old")
}
