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
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// Once the edit is erased, nothing stored says who wrote it. One file has been removed, so a checkpoint could end the wait for it.
func TestASecondCheckpointKeepsTheAttachmentsOfAnAbsentDevice(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 3)
	v.Timeout = true
	laptop, phone, present := all[0], all[2], all[:2]
	replicatest.Meet(all...)
	scan := phone.ImportFiles(10)
	phone.TellWithoutChunks(laptop)
	laptop.Edit(func(s *records.State) (records.Draft, error) {
		return edit.Detach(s, v.Wall, rand.Reader, phone.Self().Name+"/0", "0")
	})
	for _, secret := range []string{"first", "second"} {
		laptop.Put(secret)
		laptop.Purge(secret)
		for range 9 {
			v.Wall += time.Hour.Milliseconds()
			for _, d := range present {
				replicatest.Meet(present...)
				all[0].TellWithoutChunks(all[1]) // Each says what it lacks.
				all[1].TellWithoutChunks(all[0])
				d.RequestUpkeep()
				d.Background.WriteCheckpoint()
				d.Step()
			}
			replicatest.Meet(present...)
			v.Wall += (23 * time.Hour).Milliseconds()
		}
		for _, d := range present {
			if slices.ContainsFunc(d.Graph().Log(), func(n *history.Node) bool { return n.Kind == format.Edit }) {
				t.Fatalf("%s has not erased the %s purge", d.Self().Name, secret)
			}
			if d.Newcomers.Missing() != len(scan) {
				t.Fatalf("after the %s purge, %s asks for %d of %d chunks", secret, d.Self().Name, d.Newcomers.Missing(), len(scan))
			}
		}
	}
	replicatest.Meet(all...)
	for _, d := range all {
		if slices.ContainsFunc(scan, func(h format.Hash) bool { return !d.Wanted.HoldsChunk(h) }) {
			t.Errorf("%s lacks an attachment", d.Self().Name)
		}
	}
}
