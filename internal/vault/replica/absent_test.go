package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func TestAnAbsentDevicesUnsentAttachmentPutsOffNoCheckpointAndIsNotLost(t *testing.T) {
	t.Parallel()
	t.Run("by agreement", func(t *testing.T) { leaveAttachmentUnsent(t, false) })
	t.Run("erased on a timeout", func(t *testing.T) { leaveAttachmentUnsent(t, true) })
}

func leaveAttachmentUnsent(t *testing.T, timeout bool) {
	v, all := newVault(t, 3)
	v.timeout = timeout
	laptop, phone, present := all[0], all[2], all[:2]
	laptop.put("secret")
	meet(all...)
	scan := phone.importFiles(10)
	phone.put("after the scan")
	sendEditsOnly := func(to *device) {
		phone.Restate()
		phone.send(to, &format.Letter{Statement: phone.Statement().Raw})
		phone.Letters.Paginate(phone.Offers.ActsFor(phone.peer(to)), phone.Offers.RevisionsFor(phone.peer(to)), -1, func(letter *format.Letter, _ bool) { phone.send(to, letter) })
	}
	sendEditsOnly(laptop)
	meet(present...)
	laptop.edit(func(s *records.State) (records.Draft, error) {
		return edit.Purge(s, v.wall, rand.Reader, "secret", "after the scan")
	})
	for range 8 {
		v.wall += time.Hour.Milliseconds()
		for _, d := range present {
			meet(present...)
			d.RequestUpkeep()
			d.Aside.WriteCheckpoint()
			d.commit()
		}
		meet(present...)
		v.wall += (23 * time.Hour).Milliseconds()
	}
	for _, d := range present {
		if d.storesEdits() == timeout || d.Contact.Missing() == 0 {
			t.Fatalf("after eight days, %s stores edits: %v, and asks for %d chunks", d.Self().Name, d.storesEdits(), d.Contact.Missing())
		}
		if !timeout {
			d.expectWaitFor(phone)
		}
	}

	// Hearing of the checkpoint must not pass for an acknowledgement of the attachment.
	for range 2 {
		sendEditsOnly(laptop)
		laptop.tell(phone)
	}
	if slices.ContainsFunc(scan, laptop.Stock.HoldsChunk) || phone.Acks.LocalOnly() == 0 {
		t.Fatal("the phone takes its attachment for synced")
	}
	meet(all...)
	for _, d := range all {
		if d.expectQuiet(); slices.ContainsFunc(scan, func(h format.Hash) bool { return !d.Stock.HoldsChunk(h) }) {
			t.Errorf("%s lacks the attachment", d.Self().Name)
		}
		if d.storesEdits() {
			t.Errorf("%s has not erased", d.Self().Name)
		}
	}
}
