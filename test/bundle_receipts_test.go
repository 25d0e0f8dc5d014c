package keystead_test

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/liar"
)

// freezable is a mailbox that, once frozen, shows each device the others' deposits as they were then.
type freezable struct {
	server.Handler
	lying  server.Handler
	frozen atomic.Bool
	entry  wire.Server
}

func (m *freezable) Serve(c server.Client, request wire.Message) wire.Message {
	if m.frozen.Load() {
		return m.lying.Serve(c, request)
	}
	return m.Handler.Serve(c, request)
}

func (w *world) serveFreezable() *freezable {
	stale, err := liar.NewServer(liar.Config{Role: wire.Mailbox, Lies: []liar.Lie{{Behaviour: liar.Stale, Until: time.Now().Add(time.Hour)}}})
	w.ok(err)
	m := new(freezable)
	m.entry = w.serveWith(servercmd.Options{Role: wire.Mailbox, WrapHandler: func(h server.Handler, key ed25519.PrivateKey) server.Handler {
		m.Handler, m.lying = h, stale.WrapHandler(h, key)
		return m
	}})
	return m
}

func TestBundlesConvictAMailboxThatHidesEdits(t *testing.T) {
	virtual(t, testBundlesConvictAMailboxThatHidesEdits)
}

func testBundlesConvictAMailboxThatHidesEdits(t *testing.T) {
	w := newWorld(t, 0, 0)
	mailbox := w.serveFreezable()
	list := serverlist.List{Serial: 1, Relays: []wire.Server{w.serve(wire.Relay)}, Mailboxes: []wire.Server{mailbox.entry}}
	w.list = list.Marshal()
	laptop, phone := w.twoWithABank()
	w.reopen(laptop)
	w.reopen(phone)
	takeTurns := func() { _ = w.takeTurns(laptop, phone) } // A device may notice that it is behind.
	takeTurns()
	mailbox.frozen.Store(true)
	w.set(laptop, "bank", "new")
	w.set(phone, "mail", "new")
	takeTurns()
	w.expect(phone, "bank", "old")
	for range 2 {
		w.agreeByBundles(laptop, phone)
		takeTurns()
	}
	if !w.hasConvicted(laptop, mailbox.entry.Key) && !w.hasConvicted(phone, mailbox.entry.Key) {
		t.Fatal("bundles have gone both ways, and the mailbox is not convicted")
	}
}
