package trust_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/trust"
)

func TestRecordsWaitForASealsPackAndNotForItsAttachments(t *testing.T) {
	s := replicatest.NewOldStore(t)
	reader, pack, attachment := trust.NewSeals(s.Store, s.Acts), format.Hash{1}, format.Hash{2}
	s.AddSeal([]format.Hash{pack}, []format.Hash{attachment})
	if !reader.InSeal(pack) || reader.InSeal(attachment) {
		t.Errorf("they wait for the pack: %v, and for the attachment: %v", reader.InSeal(pack), reader.InSeal(attachment))
	}
}

func TestOneSignersSealsCannotFillADiskThatHasNoRoom(t *testing.T) {
	s := replicatest.NewOldStore(t)
	reader := trust.NewSeals(s.Store, s.Acts)
	var chunks []format.Hash
	for i := range trust.UrgentSealChunks + 1 {
		chunks = append(chunks, format.Hash{byte(i), byte(i >> 8)})
	}
	for some := range slices.Chunk(chunks, 100) {
		s.AddSeal(some, nil)
		if reader.Changed(); !reader.UrgentInSeal(some[0]) {
			t.Fatal("a chunk within the bound has to wait for room")
		}
	}
	if reader.UrgentInSeal(chunks[trust.UrgentSealChunks]) {
		t.Error("a chunk beyond the bound needs no room")
	}
}
