package checkpoint_test

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestACutNamesAnOldEditOnlyOnceItsSealIsWholeAndGenuine(t *testing.T) {
	for _, forged := range []bool{false, true} {
		s := replicatest.NewOldStore(t)
		checkpoints, cuts := s.History.Checkpoints, s.History.Lineage

		signer := s.Keys
		if forged {
			signer = crypt.NewDevice(rand.Reader, "thief")
		}
		old := s.OldEdit(signer)
		isOld := func(tip format.Ref) bool { return tip.Hash.Short() == old.Hash.Short() }
		pack := (&legacy.Seal{Revisions: []*format.Revision{old}}).Pack()[0]
		s.AddSeal([]format.Hash{sha256.Sum256(pack)}, nil)
		if slices.ContainsFunc(cuts.TipsToCut(s.ID), isOld) {
			t.Error("the edit is named before its pack has come")
		}
		checkpoints.StoreChunk(sha256.Sum256(pack), pack)
		if named := slices.ContainsFunc(cuts.TipsToCut(s.ID), isOld); named == forged {
			t.Errorf("forged: %v, and the cut is %v", forged, cuts.TipsToCut(s.ID))
		}
	}
}
