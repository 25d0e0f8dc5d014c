package keystead_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
)

// convictNewMailbox lists a mailbox under a new key, and shows the device two of its receipts that contradict each other.
func (w *world) convictNewMailbox(d *device, serial uint64, addr string) wire.Key {
	key := newKey()
	mailbox := wire.Server{Addr: addr, Key: wire.Key(key.Public().(ed25519.PublicKey))}
	list := serverlist.List{Serial: serial, Mailboxes: []wire.Server{mailbox}}
	w.ok(d.SetServers(list.Marshal()))
	var views [2]format.Receipt
	for slot := range byte(len(views)) {
		views[slot].Receipt = wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{slot}, Counter: 1}}}
		views[slot].Sign(key)
	}
	w.ok(d.do(func(c *core.Core) error { c.Replica.Convict(mailbox, views[0], views[1]); return nil }))
	if !w.hasConvicted(d, mailbox.Key) {
		w.Fatal("the receipts convict nobody")
	}
	return mailbox.Key
}

func (w *world) hasConvicted(d *device, mailbox wire.Key) (convicted bool) {
	w.ok(d.view(func(c *core.Core) error { convicted = c.Replica.Places.Convicted(mailbox); return nil }))
	return convicted
}

func TestAConvictionOutlivesANewPaperKey(t *testing.T) {
	virtual(t, testAConvictionOutlivesANewPaperKey)
}

func testAConvictionOutlivesANewPaperKey(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("laptop")
	mailbox := w.convictNewMailbox(d, 1, w.serve(wire.Mailbox).Addr)
	w.reopen(d)
	w.ok(d.ReplacePaperKeyAnyway(w.context(d), passphrase, func(string) error { return nil })) // Its only mailbox cannot be read.
	if w.reopen(d); !w.hasConvicted(d, mailbox) {
		t.Fatal("the laptop no longer counts the mailbox as convicted")
	}
}

func TestASecondConvictionAtOneAddressRaisesAnAlarm(t *testing.T) {
	virtual(t, testASecondConvictionAtOneAddressRaisesAnAlarm)
}

func testASecondConvictionAtOneAddressRaisesAnAlarm(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, addr := w.create("laptop"), w.serve(wire.Mailbox).Addr
	w.convictNewMailbox(d, 1, addr)
	w.ok(d.Acknowledge(found(d, keystead.FindingServerFault).ID))
	w.convictNewMailbox(d, 2, addr)
	if !slices.ContainsFunc(w.status(d).Alarms, func(f keystead.Finding) bool { return f.Kind == keystead.FindingServerFault }) {
		t.Fatal("the new mailbox is convicted, and there is no alarm")
	}
}
