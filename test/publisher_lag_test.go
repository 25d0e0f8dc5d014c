package keystead_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// moveOn publishes an edition with other servers, has some devices fetch it, and stops the old servers.
func (c *community) moveOn(devices ...*device) {
	c.Helper()
	old := c.replaceAll()
	c.pass(5 * time.Hour)
	for _, d := range devices {
		c.eventually("the new edition", func() bool { c.sync(d); return c.hasLatest(d) })
	}
	c.stop(old)
}

func (c *community) takeTurns(devices ...*device) {
	c.Helper()
	for turn := range 3 {
		for _, d := range devices {
			err := d.Sync(c.context(d))
			// A peer that has yet to state this device's edition may be on one whose servers are gone.
			if excused := turn == 0 && errors.Is(err, keystead.ErrUnreached); !excused && !errors.Is(err, keystead.ErrLocalOnly) {
				c.ok(err)
			}
		}
	}
}

// expectMoved has the first device edit, and the other follow it to its list with no help from the publisher.
func (c *community) expectMoved(ahead, behind *device) {
	c.Helper()
	c.site.Close()
	c.set(ahead, "bank", "new")
	c.reopen(ahead)
	c.takeTurns(ahead, behind)
	c.expect(behind, "bank", "new")
	if !c.hasLatest(behind) {
		c.Error("the device that lagged is still on its old list")
	}
	c.quiet(ahead, behind)
}

func TestANewKeysEditionWithALowerSerialReachesAPeer(t *testing.T) {
	virtual(t, testANewKeysEditionWithALowerSerialReachesAPeer)
}

func testANewKeysEditionWithALowerSerialReachesAPeer(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	c.edition.Serial = 9e12
	c.moveOn(all...)
	c.takeTurns(all...)

	next := newKey()
	c.edition.HandOver(c.key, wire.Key(next[ed25519.SeedSize:]))
	c.key, c.edition.Serial = next, 0
	c.replaceAll()
	c.pass(5 * time.Hour)
	c.eventually("the new key's edition", func() bool { c.sync(all[0]); return c.hasLatest(all[0]) })
	c.expectMoved(all[0], all[1])
}

func TestANewKeysEditionWithTheOldSerialReachesAPeer(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	subtest(t, "both had the old key's", func(t *testing.T) { reuseSerial(t, false) })
	subtest(t, "one skipped the old key's", func(t *testing.T) { reuseSerial(t, true) })
}

func reuseSerial(t *testing.T, skips bool) {
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	ahead, behind := all[0], all[1]
	const serial = 9e12
	c.edition.Serial = serial
	if skips {
		c.replaceAll()
		c.pass(5 * time.Hour)
		c.eventually("the old key's edition", func() bool { c.sync(behind); return c.hasLatest(behind) })
	} else {
		c.moveOn(all...)
		c.takeTurns(all...)
	}

	next := newKey()
	c.edition.HandOver(c.key, wire.Key(next[ed25519.SeedSize:]))
	c.key, c.edition.Serial = next, serial
	c.replaceAll()
	c.pass(5 * time.Hour)
	c.eventually("the new key's edition", func() bool { c.sync(ahead); return c.hasLatest(ahead) })
	c.site.Close()
	c.reopen(ahead)
	c.takeTurns(ahead, behind)
	if !c.hasLatest(behind) {
		t.Error("the peer is still on the old key's edition")
	}
}

func TestAPeerIsLookedForOnTheLastEditionOfAListThatWasReplaced(t *testing.T) {
	virtual(t, testAPeerIsLookedForOnTheLastEditionOfAListThatWasReplaced)
}

func testAPeerIsLookedForOnTheLastEditionOfAListThatWasReplaced(t *testing.T) {
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	c.moveOn(all...)
	c.takeTurns(all...)

	// The second list is followed too, so that its editions are stored beside the first's.
	c.key, c.edition = newKey(), serverlist.List{URL: c.site.URL}
	c.replaceAll()
	c.ok(all[0].ReplaceServers(c.edition.Marshal()))
	c.sync(all[0])
	c.expectMoved(all[0], all[1])
}

func TestAPeerIsLookedForOnAnEditionThatItTookWithoutSayingSo(t *testing.T) {
	virtual(t, testAPeerIsLookedForOnAnEditionThatItTookWithoutSayingSo)
}

func testAPeerIsLookedForOnAnEditionThatItTookWithoutSayingSo(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	c.stop(c.replaceAll())
	c.pass(5 * time.Hour)
	c.is(all[0].Sync(c.context(all[0])), keystead.ErrUnreached) // Its peer has left word only on servers that are gone.
	c.sync(all[1])

	c.replaceAll()
	c.pass(5 * time.Hour)
	// Nothing but the publisher answers, so that this device does not hear where the other is.
	for _, v := range c.running {
		v.stop()
	}
	c.eventually("the third edition", func() bool { _ = all[0].Sync(c.context(all[0])); return c.hasLatest(all[0]) })
	first, err := serverlist.Parse(c.list)
	c.ok(err)
	for key, v := range c.running {
		if key != first.Relays[0].Key && key != first.Mailboxes[0].Key {
			c.run(v)
		}
	}
	c.expectMoved(all[0], all[1])
}
