package replica

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// greetAsEarlier is greet by a release of protocol 2.
func (f *folder) greetAsEarlier(to *folder) {
	f.Restate()
	raw := f.Statement().Raw
	text := slices.Concat([]byte{2}, raw[1:len(raw)-len(format.Signature{})])
	signature := f.link.Sign(format.Sum("statement", f.self.Vault[:], text))
	f.ok(f.tell(to, &format.Letter{Statement: append(text, signature[:]...)}))
}

// Such a release may yet keep a thief's edit by its clock, or erase on its timeout.
func TestAnEarlierReleasesWordNeitherSyncsNorAgrees(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	edit := laptop.set("bank", "old")
	phone.take(laptop)
	if phone.greetAsEarlier(laptop); laptop.acks.Synced(edit.Hash) {
		t.Error("the edit is synced")
	}
	if phone.greet(laptop); !laptop.acks.Synced(edit.Hash) {
		t.Error("the edit is not synced after the upgrade")
	}

	// This edit is the phone's own, so only the want of its agreement can keep it from being erased.
	laptop = firstFolder(t)
	phone = laptop.pair("phone", nil)
	edit = phone.set("mail", "old")
	laptop.take(phone)
	laptop.Replica.state.Purge = 1
	laptop.background.WriteCheckpoint()
	phone.take(laptop)
	for _, h := range laptop.checkpoints.All()[0].EssentialChunks() {
		phone.wanted.PutChunk(laptop.local.ReadChunk(h))
	}
	phone.Upkeep(false)
	phone.greetAsEarlier(laptop)
	if laptop.Upkeep(false); laptop.local.Graph.Get(edit.Hash) == nil || len(laptop.eraser.ErasingWait().Devices) != 1 {
		t.Errorf("erasing does not wait for the phone: %+v", laptop.eraser.ErasingWait())
	}
	phone.greet(laptop)
	if laptop.Upkeep(false); laptop.local.Graph.Get(edit.Hash) != nil {
		t.Error("the edit is not erased after the upgrade")
	}
}
