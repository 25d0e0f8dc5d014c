package replica

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/trust"
)

// A later edit is handed over by itself, and may be held. The value that it replaced must then be the one that shows.
func TestASnapshotOfVersion1IsHandedOverWithoutLaterEdits(t *testing.T) {
	laptop, _ := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	first := laptop.oldEdit("bank", "old", laptop.author.Sign)
	k, _ := laptop.oldCheckpoint([]*format.Revision{first})
	later := laptop.oldSequel(k, laptop.draft("mail", "later"))
	laptop.old.loose = legacy.Seal{Bases: []*format.Revision{k}, Revisions: []*format.Revision{later}}
	laptop.sealLoose()
	laptop.expect([]string{"old", "later"})

	values, _, _ := laptop.snapshotValues()
	handed, err := records.Load(nil, values)
	laptop.ok(err)
	if paths := handed.Paths(true); !slices.Equal(paths, []string{"bank"}) {
		t.Errorf("the snapshot is handed over with %q", paths)
	}
}

// The author of a checkpoint may have had to do without an edit that a concurrent checkpoint has brought here.
func TestACheckpointMayLackWhatItsInputsGaveUp(t *testing.T) {
	whole, err := records.Load(nil, nil)
	lacking, also := records.Load(nil, nil)
	if err != nil || also != nil {
		t.Fatal(err, also)
	}
	lacking.DoWithout([]format.Ref{{Seq: 1}})
	input := func(op format.Op) []*checkpoint.Checkpoint {
		return []*checkpoint.Checkpoint{{Act: &trust.Act{Revision: &format.Revision{Header: format.Header{Op: &op}}}}}
	}
	gaveUp := input(format.Op{Without: []format.Ref{{Seq: 1}}})
	if !lackedMore(gaveUp, whole, lacking) {
		t.Error("an honest lack has no excuse")
	}
	if lackedMore(input(format.Op{}), whole, lacking) || lackedMore(gaveUp, lacking, lacking) {
		t.Error("a difference is excused that no given-up edit explains")
	}
}

// An author's clock may be fast, so after its edit is erased only the remembered arrival can date it.
func TestAnErasedEditIsStillDatedByItsArrival(t *testing.T) {
	laptop := firstFolder(t)
	edit := laptop.set("bank", "old")
	origin := records.Origin{Author: edit.Author, Seq: edit.Seq, Rev: edit.Hash, Time: edit.Time + local.Day.Milliseconds()}
	before := laptop.MadeAt(origin)
	laptop.Replica.state.Purge = 1
	laptop.WriteCheckpoint()
	if laptop.Upkeep(false); laptop.local.Graph.Get(edit.Hash) != nil {
		t.Fatal("the edit is not erased")
	}
	if after := laptop.MadeAt(origin); after != before || after >= origin.Time {
		t.Errorf("it is dated %d, and was %d", after, before)
	}
}
