package compaction_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAFileThatAPeerGotAfterSayingThatItLackedItIsKept(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 3)
	laptop, nas, phone := all[0], all[1], all[2]
	replicatest.Meet(all...)
	scan := phone.ImportFiles(10)
	phone.Edit(func(s *records.State) (records.Draft, error) {
		return edit.Detach(s, v.Wall, rand.Reader, phone.Self().Name+"/0", "0")
	})
	phone.TellWithoutChunks(laptop)
	phone.TellWithoutChunks(nas)
	v.OK(laptop.Remove(phone.ID()))
	laptop.Step()
	replicatest.Meet(laptop, nas)
	nas.TellWithoutChunks(laptop)

	// The phone's folder turns up and is paired again at the NAS, while the laptop sleeps.
	for _, h := range scan {
		nas.TakeChunks(phone.Readback.ChunkData(h))
	}
	if nas.Step(); nas.Newcomers.Missing() > 0 {
		t.Fatalf("the NAS lacks %d items", nas.Newcomers.Missing())
	}
	laptop.Put("junk")
	laptop.Purge("junk")
	laptop.Background.WriteCheckpoint()
	laptop.Step()
	before := laptop.Reporter.Status().MissingChunks
	nas.TellWithoutChunks(laptop)
	if after := laptop.Reporter.Status().MissingChunks; before != len(scan)-1 || after != len(scan) {
		t.Errorf("of %d files, %d are to come before the NAS says that it has them, and %d after", len(scan), before, after)
	}
	replicatest.Meet(laptop, nas)
	nas.FetchAll(laptop)

	state, err := nas.Records()
	v.OK(err)
	if kept := len(state.Attachments()); kept != len(scan) {
		t.Fatalf("the NAS held %d files, and its records now have %d", len(scan), kept)
	}
	laptop.FetchAll(nas)
	if slices.ContainsFunc(scan, func(h format.Hash) bool { return !laptop.Wanted.HoldsChunk(h) }) {
		t.Error("the laptop lacks a file")
	}
}
