package keystead_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

func TestAnEditionWithoutAnAddressDoesNotEndTheFollowing(t *testing.T) {
	virtual(t, testAnEditionWithoutAnAddressDoesNotEndTheFollowing)
}

func testAnEditionWithoutAnAddressDoesNotEndTheFollowing(t *testing.T) {
	c := newCommunity(t, 1, 1)
	d := c.devices(1)[0]
	for range 2 {
		c.edition.URL = ""
		c.publish()
		c.pass(2 * time.Hour)
		c.eventually("the new edition", func() bool { c.sync(d); return c.hasLatest(d) })
	}
}

func TestAnAnswerFromBeforeASleepDoesNotPutOffTheNextFetch(t *testing.T) {
	virtual(t, testAnAnswerFromBeforeASleepDoesNotPutOffTheNextFetch)
}

func testAnAnswerFromBeforeASleepDoesNotPutOffTheNextFetch(t *testing.T) {
	c := newCommunity(t, 1, 1)
	c.edition.Sign(c.key, time.Now())
	next := c.edition.Marshal()
	c.answering.Store(new(func() {
		c.served.Store(&next)
		c.pass(5 * time.Hour)
	}))
	d := c.devices(1)[0]
	c.eventually("the new edition", func() bool { c.sync(d); return c.hasLatest(d) })
}

func TestADeviceThatOnlySyncsTakesASlowPublishersEdition(t *testing.T) {
	virtual(t, testADeviceThatOnlySyncsTakesASlowPublishersEdition)
}

func testADeviceThatOnlySyncsTakesASlowPublishersEdition(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	c.delay.Store(int64(5 * time.Second))
	c.publish()
	c.pass(2 * time.Hour)
	for range 2 {
		for _, d := range all {
			c.sync(d)
			c.reopen(d)
		}
	}
	if !c.hasLatest(all[0]) && !c.hasLatest(all[1]) {
		t.Error("no device has the edition")
	}
}

func TestRetiringMailboxesAreUsedWhileThereIsNoOther(t *testing.T) {
	virtual(t, testRetiringMailboxesAreUsedWhileThereIsNoOther)
}

func testRetiringMailboxesAreUsedWhileThereIsNoOther(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	c.edition.Retiring = []wire.Key{c.edition.Mailboxes[0].Key}
	c.publish()
	c.list = c.edition.Marshal()
	all := c.devices(2)
	c.set(all[0], "bank", "new")
	if c.takeTurns(all...); c.status(all[0]).Head != c.status(all[1]).Head {
		t.Error("the edit did not pass")
	}
}
