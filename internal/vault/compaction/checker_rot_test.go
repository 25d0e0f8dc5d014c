package compaction_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestASnapshotThatIsDamagedHereAccusesNobody(t *testing.T) {
	t.Parallel()
	all := replicatest.WithMail(t, 3)
	laptop, nas := all[0], all[1]
	nas.Lock()
	laptop.Purge("leaked")
	laptop.Background.WriteCheckpoint()
	laptop.Step()
	replicatest.Meet(laptop, nas)
	for _, h := range nas.StoredChunks() {
		nas.Rot(h)
	}
	nas.Unlock(nas.Keys.Author)
	_, _ = nas.Records() // The driver would now look for the rot.
	if slices.ContainsFunc(nas.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Disputed }) {
		t.Error("the checkpoint's author is blamed")
	}
}
