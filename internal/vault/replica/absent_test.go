package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAnAbsentDevicesUnsentAttachmentPutsOffNoCheckpointAndIsNotLost(t *testing.T) {
	t.Parallel()
	t.Run("by agreement", func(t *testing.T) { leaveAttachmentUnsent(t, false) })
	t.Run("erased on a timeout", func(t *testing.T) { leaveAttachmentUnsent(t, true) })
}

func leaveAttachmentUnsent(t *testing.T, timeout bool) {
	v, all := replicatest.NewVault(t, 3)
	v.Timeout = timeout
	laptop, phone, present := all[0], all[2], all[:2]
	laptop.Put("secret")
	replicatest.Meet(all...)
	scan := phone.ImportFiles(10)
	phone.Put("after the scan")
	sendEditsOnly := func(to *replicatest.Device) {
		phone.Restate()
		phone.Send(to, &format.Letter{Statement: phone.Statement().Raw})
		phone.Letters.Paginate(phone.Offers.ActsFor(phone.Peer(to)), phone.Offers.RevisionsFor(phone.Peer(to)), -1, func(letter *format.Letter, _ bool) { phone.Send(to, letter) })
	}
	sendEditsOnly(laptop)
	replicatest.Meet(present...)
	laptop.Edit(func(s *records.State) (records.Draft, error) {
		return edit.Purge(s, v.Wall, rand.Reader, "secret", "after the scan")
	})
	for range 8 {
		v.Wall += time.Hour.Milliseconds()
		for _, d := range present {
			replicatest.Meet(present...)
			d.RequestUpkeep()
			d.Background.WriteCheckpoint()
			d.Step()
		}
		replicatest.Meet(present...)
		v.Wall += (23 * time.Hour).Milliseconds()
	}
	for _, d := range present {
		if d.StoresEdits() == timeout || d.Newcomers.Missing() == 0 {
			t.Fatalf("after eight days, %s stores edits: %v, and asks for %d chunks", d.Self().Name, d.StoresEdits(), d.Newcomers.Missing())
		}
		if !timeout {
			d.ExpectWaitFor(phone)
		}
	}

	// Hearing of the checkpoint must not pass for an acknowledgement of the attachment.
	for range 2 {
		sendEditsOnly(laptop)
		laptop.Tell(phone)
	}
	if slices.ContainsFunc(scan, laptop.Wanted.HoldsChunk) || phone.Acks.LocalOnly() == 0 {
		t.Fatal("the phone takes its attachment for synced")
	}
	replicatest.Meet(all...)
	for _, d := range all {
		if d.ExpectQuiet(); slices.ContainsFunc(scan, func(h format.Hash) bool { return !d.Wanted.HoldsChunk(h) }) {
			t.Errorf("%s lacks the attachment", d.Self().Name)
		}
		if d.StoresEdits() {
			t.Errorf("%s has not erased", d.Self().Name)
		}
	}
}
