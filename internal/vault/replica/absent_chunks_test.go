package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Once the edit is erased, nothing stored says who wrote it. One file has been removed, so a checkpoint could end the wait for it.
func TestASecondCheckpointKeepsTheAttachmentsOfAnAbsentDevice(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 3)
	v.timeout = true
	laptop, phone, present := all[0], all[2], all[:2]
	meet(all...)
	scan := phone.importFiles(10)
	phone.tellWithoutChunks(laptop)
	laptop.edit(func(s *records.State) (records.Draft, error) {
		return edit.Detach(s, v.wall, rand.Reader, phone.Self().Name+"/0", "0")
	})
	for _, secret := range []string{"first", "second"} {
		laptop.put(secret)
		laptop.purge(secret)
		for range 9 {
			v.wall += time.Hour.Milliseconds()
			for _, d := range present {
				meet(present...)
				all[0].tellWithoutChunks(all[1]) // Each says what it lacks.
				all[1].tellWithoutChunks(all[0])
				d.RequestUpkeep()
				d.Aside.WriteCheckpoint()
				d.commit()
			}
			meet(present...)
			v.wall += (23 * time.Hour).Milliseconds()
		}
		for _, d := range present {
			if slices.ContainsFunc(d.Graph().Log(), func(n *history.Node) bool { return n.Kind == format.Edit }) {
				t.Fatalf("%s has not erased the %s purge", d.Self().Name, secret)
			}
			if d.Contact.Missing() != len(scan) {
				t.Fatalf("after the %s purge, %s asks for %d of %d chunks", secret, d.Self().Name, d.Contact.Missing(), len(scan))
			}
		}
	}
	meet(all...)
	for _, d := range all {
		if slices.ContainsFunc(scan, func(h format.Hash) bool { return !d.Stock.HoldsChunk(h) }) {
			t.Errorf("%s lacks an attachment", d.Self().Name)
		}
	}
}

func TestARemovedDevicesAttachmentIsKeptWhateverPeersHaveSaid(t *testing.T) {
	t.Parallel()
	for _, nas := range []string{"has it", "got it after saying that it lacked it", "lacks it"} {
		t.Run(nas, func(t *testing.T) {
			t.Parallel()
			v, all := newVault(t, 4)
			laptop, desk, holder, phone := all[0], all[1], all[2], all[3]
			meet(all...)
			scan := phone.importFiles(10)
			phone.edit(func(s *records.State) (records.Draft, error) {
				return edit.Detach(s, v.wall, rand.Reader, phone.Self().Name+"/0", "0")
			})
			for _, d := range all[:3] {
				phone.tellWithoutChunks(d)
			}
			if nas == "got it after saying that it lacked it" {
				holder.tellWithoutChunks(laptop)
			}
			if nas != "lacks it" {
				holder.fetchAll(phone)
			}
			v.ok(laptop.Remove(phone.ID()))
			laptop.commit()
			meet(laptop, desk)
			if desk.tellWithoutChunks(laptop); nas == "lacks it" {
				meet(laptop, holder)
				holder.tellWithoutChunks(laptop)
			}
			laptop.put("junk")
			laptop.purge("junk")
			laptop.Aside.WriteCheckpoint()
			laptop.commit()
			state, err := laptop.Records()
			v.ok(err)
			if kept := len(state.Attachments()); kept != len(scan) {
				t.Errorf("the checkpoint keeps %d files, want %d", kept, len(scan))
			}
			if toCome := laptop.Reporter.Status().MissingChunks; nas == "lacks it" && toCome != len(scan)-1 {
				t.Errorf("%d files are to come, want the %d that were not removed", toCome, len(scan)-1)
			}
		})
	}
}
