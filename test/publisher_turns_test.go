package keystead_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/testrun"
)

// No slot is old enough here to be rewritten for that alone.
func TestAnEditionIsPassedOnBetweenProcessesThatTakeTurns(t *testing.T) {
	virtual(t, testAnEditionIsPassedOnBetweenProcessesThatTakeTurns)
}

func testAnEditionIsPassedOnBetweenProcessesThatTakeTurns(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	ahead, behind := all[0], all[1]
	if listed := c.status(ahead).Devices; listed[0].ID > listed[1].ID { // The device with the lowest ID asks the publisher.
		ahead, behind = behind, ahead
	}
	behind.hooks.PublisherTLS = nil
	c.pass(50 * time.Minute)
	for _, d := range all {
		c.set(d, "bank", "new")
		c.takeTurns(all...)
	}
	c.recruit(1, 0)
	c.publish()
	c.pass(20 * time.Minute)
	c.eventually("the new edition", func() bool { c.sync(ahead); return c.hasLatest(ahead) })
	c.site.Close()
	for _, d := range []*device{ahead, behind, ahead, behind} {
		c.reopen(d)
		c.sync(d)
	}
	if !c.hasLatest(behind) {
		t.Error("the edition was not passed on")
	}
	c.quiet(all...)
}
