package compaction_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestARemovedDevicesAttachmentIsKeptWhateverPeersHaveSaid(t *testing.T) {
	t.Parallel()
	for _, nas := range []string{"has it", "got it after saying that it lacked it", "lacks it"} {
		t.Run(nas, func(t *testing.T) {
			t.Parallel()
			v, all := replicatest.NewVault(t, 4)
			laptop, desk, holder, phone := all[0], all[1], all[2], all[3]
			replicatest.Meet(all...)
			scan := phone.ImportFiles(10)
			phone.Edit(func(s *records.State) (records.Draft, error) {
				return edit.Detach(s, v.Wall, rand.Reader, phone.Self().Name+"/0", "0")
			})
			for _, d := range all[:3] {
				phone.TellWithoutChunks(d)
			}
			if nas == "got it after saying that it lacked it" {
				holder.TellWithoutChunks(laptop)
			}
			if nas != "lacks it" {
				holder.FetchAll(phone)
			}
			v.OK(laptop.Remove(phone.ID()))
			laptop.Step()
			replicatest.Meet(laptop, desk)
			if desk.TellWithoutChunks(laptop); nas == "lacks it" {
				replicatest.Meet(laptop, holder)
				holder.TellWithoutChunks(laptop)
			}
			laptop.Put("junk")
			laptop.Purge("junk")
			laptop.Background.WriteCheckpoint()
			laptop.Step()
			state, err := laptop.Records()
			v.OK(err)
			if kept := len(state.Attachments()); kept != len(scan) {
				t.Errorf("the checkpoint keeps %d files, want %d", kept, len(scan))
			}
			if toCome := laptop.Reporter.Status().MissingChunks; nas == "lacks it" && toCome != len(scan)-1 {
				t.Errorf("%d files are to come, want the %d that were not removed", toCome, len(scan)-1)
			}
		})
	}
}
