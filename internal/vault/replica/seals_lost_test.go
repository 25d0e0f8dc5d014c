package replica

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

func TestANewcomerWaitsOnlyForSealsThatItsSponsorHas(t *testing.T) {
	for _, sponsorHasIt := range []bool{false, true} {
		laptop, phone := oldVault(t)
		laptop.ok(laptop.shareKeys(true))
		chunks := phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
		if sponsorHasIt {
			phone.ok(phone.tell(laptop, &format.Letter{Chunks: chunks}))
		}
		tablet := laptop.pair("tablet", nil)
		tablet.take(laptop)
		tablet.Replica.state.Joining = laptop.local.Graph.Frontier()
		tablet.peers.Get(laptop.local.ID).Lacks = tablet.chunks.LackingIn(&format.Letter{Want: laptop.offers.WantedChunks()})
		if tablet.Upkeep(false); tablet.Joining() != sponsorHasIt || tablet.status.Unread().Absent != 1 {
			t.Errorf("the sponsor has the pack: %t; joining: %t; %+v", sponsorHasIt, tablet.Joining(), tablet.status.Unread())
		}
	}
}

func TestALostPackCallsForACheckpoint(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.set("mail", "new")
	phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	laptop.ok(laptop.Remove(phone.local.ID))
	if laptop.background.WriteCheckpoint(); len(laptop.checkpoints.All()) != 1 || laptop.wanted.ChunksToCome() > 0 {
		t.Errorf("there are %d checkpoints, and %d chunks to come", len(laptop.checkpoints.All()), laptop.wanted.ChunksToCome())
	}
	laptop.expect([]string{"new"})
}

func TestALockedDeviceKeepsTheOnlySnapshotOfASeal(t *testing.T) {
	laptop, phone := oldVault(t)
	nas := laptop.pair("nas", nil)
	phone.take(laptop)
	chunks := phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	nas.take(phone)
	phone.ok(phone.tell(nas, &format.Letter{Chunks: chunks}))
	laptop.ok(laptop.Remove(phone.local.ID))
	phone.unlock()
	nas.wait(time.Hour)
	invalidated := phone.signCheckpoint(unaltered)
	nas.catchUp(phone)
	nas.eraser.EraseTo(nas.checkpoints.Get(invalidated.Hash))
	nas.Lock()

	laptop.take(phone)
	laptop.background.WriteCheckpoint()
	nas.catchUp(laptop)
	laptop.take(nas)
	laptop.greet(nas)
	if nas.Upkeep(false); nas.checkpoints.Get(invalidated.Hash) == nil || !nas.basis.HoldsLastCopies() {
		t.Fatal("the snapshot is erased, or nothing asks for an unlock")
	}
	nas.unlock()
	nas.Upkeep(false)
	if nas.expect(nil, "old"); nas.basis.HoldsLastCopies() {
		t.Error("it still waits")
	}
}

// The checkpoint that ends the wait for a seal's attachment would give up its pack too.
func TestASealsAttachmentCallsForNoCheckpointWhileASilentPeerMayHaveItsPack(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.pair("nas", nil)
	edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
	edit.Chunks = []format.Hash{{1}}
	phone.withholdSeal(laptop, laptop.signOld(edit.Header, edit.Raw.Body, laptop.author.Sign))
	laptop.ok(laptop.Remove(phone.local.ID))
	laptop.Replica.state.Looked = laptop.local.Wall
	if laptop.summaries.MisjudgesWait() {
		t.Error("a checkpoint is called for")
	}
}
