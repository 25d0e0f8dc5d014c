package keystead_test

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

// noNewBoxes is a mailbox that, once it is nearly full, takes deposits only for the boxes that it has.
type noNewBoxes struct {
	server.Handler
	nearlyFull atomic.Bool
	boxes      sync.Map
}

func (m *noNewBoxes) Serve(c server.Client, request wire.Message) wire.Message {
	if _, deposit := request.(*wire.CheckIn); deposit {
		if _, known := m.boxes.Load(c.Channel()); !known && m.nearlyFull.Load() {
			return &wire.Refusal{Code: wire.RefusedFull, Limit: wire.LimitDisk, RetryAfter: 5 * time.Second}
		}
		m.boxes.Store(c.Channel(), true)
	}
	return m.Handler.Serve(c, request)
}

func TestAVaultKeepsANearlyFullMailboxAfterARemoval(t *testing.T) {
	virtual(t, testAVaultKeepsANearlyFullMailboxAfterARemoval)
}

func testAVaultKeepsANearlyFullMailboxAfterARemoval(t *testing.T) {
	testrun.Long(t)
	c, mailbox := newCommunity(t, 1, 0), new(noNewBoxes)
	c.edition.Mailboxes = []wire.Server{c.run(&volunteer{options: servercmd.Options{
		Role: wire.Mailbox, Dir: t.TempDir(), Listen: "127.0.0.1:0",
		WrapHandler: func(h server.Handler, _ ed25519.PrivateKey) server.Handler { mailbox.Handler = h; return mailbox },
	}})}
	c.publish()
	c.list = c.edition.Marshal()
	all := c.devices(3)[:2]
	passes := func(password string) bool {
		c.set(all[0], "bank", password)
		for range 3 {
			_ = c.world.takeTurns(all...) // The heads tell whether the edit passed.
		}
		return c.status(all[0]).Head == c.status(all[1]).Head
	}
	if mailbox.nearlyFull.Store(true); !passes("before") {
		t.Fatal("no edit passes even before the removal")
	}
	c.ok(all[0].RemoveDevice("d2"))
	if !passes("new") || !passes("newer") {
		t.Error("an edit did not pass in three turns")
	}
}
