package replica

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
)

// A later edit is handed over by itself, and may be held. The value that it replaced must then be the one that shows.
func TestASnapshotOfVersion1IsHandedOverWithoutLaterEdits(t *testing.T) {
	laptop, _ := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	first := laptop.oldEdit("bank", "old", laptop.author.Sign)
	k, _ := laptop.oldCheckpoint([]*format.Revision{first})
	later := laptop.oldSequel(k, laptop.draft("mail", "later"))
	*laptop.migrator.Unsealed() = legacy.Seal{Bases: []*format.Revision{k}, Revisions: []*format.Revision{later}}
	laptop.migrator.SealLoose()
	laptop.expect([]string{"old", "later"})

	values, _, _ := laptop.rejoiner.SnapshotValues()
	handed, err := records.Load(nil, values)
	laptop.ok(err)
	if paths := handed.Paths(true); !slices.Equal(paths, []string{"bank"}) {
		t.Errorf("the snapshot is handed over with %q", paths)
	}
}

// An author's clock may be fast, so after its edit is erased only the remembered arrival can date it.
func TestAnErasedEditIsStillDatedByItsArrival(t *testing.T) {
	laptop := firstFolder(t)
	edit := laptop.set("bank", "old")
	origin := records.Origin{Author: edit.Author, Seq: edit.Seq, Rev: edit.Hash, Time: edit.Time + local.Day.Milliseconds()}
	before := laptop.timeline.MadeAt(origin)
	laptop.Replica.state.Purge = 1
	laptop.background.WriteCheckpoint()
	if laptop.Upkeep(false); laptop.local.Graph.Get(edit.Hash) != nil {
		t.Fatal("the edit is not erased")
	}
	if after := laptop.timeline.MadeAt(origin); after != before || after >= origin.Time {
		t.Errorf("it is dated %d, and was %d", after, before)
	}
}
