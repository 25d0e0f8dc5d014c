package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func TestAFileThatAPeerGotAfterSayingThatItLackedItIsKept(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 3)
	laptop, nas, phone := all[0], all[1], all[2]
	meet(all...)
	scan := phone.importFiles(10)
	phone.edit(func(s *records.State) (records.Draft, error) {
		return edit.Detach(s, v.wall, rand.Reader, phone.Self().Name+"/0", "0")
	})
	phone.tellWithoutChunks(laptop)
	phone.tellWithoutChunks(nas)
	v.ok(laptop.Remove(phone.ID()))
	laptop.commit()
	meet(laptop, nas)
	nas.tellWithoutChunks(laptop)

	// The phone's folder turns up and is paired again at the NAS, while the laptop sleeps.
	for _, h := range scan {
		nas.Refill(phone.ChunkData(h))
	}
	if nas.commit(); nas.Contact.Missing() > 0 {
		t.Fatalf("the NAS lacks %d items", nas.Contact.Missing())
	}
	laptop.put("junk")
	laptop.purge("junk")
	laptop.Aside.WriteCheckpoint()
	laptop.commit()
	before := laptop.Reporter.Status().MissingChunks
	nas.tellWithoutChunks(laptop)
	if after := laptop.Reporter.Status().MissingChunks; before != len(scan)-1 || after != len(scan) {
		t.Errorf("of %d files, %d are to come before the NAS says that it has them, and %d after", len(scan), before, after)
	}
	meet(laptop, nas)
	nas.fetchAll(laptop)

	state, err := nas.Records()
	v.ok(err)
	if kept := len(state.Attachments()); kept != len(scan) {
		t.Fatalf("the NAS held %d files, and its records now have %d", len(scan), kept)
	}
	laptop.fetchAll(nas)
	if slices.ContainsFunc(scan, func(h format.Hash) bool { return !laptop.Stock.HoldsChunk(h) }) {
		t.Error("the laptop lacks a file")
	}
}
