package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// The phone learns of the laptop's old edit from a checkpoint that its removal has invalidated, and gets the value only later.
func TestASettleLeavesOutOldEditsThatAreKnownOnlyByName(t *testing.T) {
	laptop, phone := oldVault(t)
	desk := laptop.pair("desk", nil)
	chunks := laptop.withholdSeal(phone, laptop.oldEdit("bank", "old", laptop.author.Sign))
	desk.take(laptop)
	laptop.ok(laptop.tell(desk, &format.Letter{Chunks: chunks}))
	phone.ok(phone.Remove(laptop.local.ID))
	checkpoint := func() {
		desk.ok(desk.shareKeys(true))
		k := desk.checkpoints.Get(desk.signCheckpoint(unaltered).Hash)
		phone.take(desk)
		for _, h := range k.EssentialChunks() {
			phone.checkpoints.StoreChunk(h, desk.local.ReadChunk(h))
		}
		phone.tx.Mark(txn.Checkpoints)
		phone.review()
	}
	checkpoint()
	phone.Upkeep(false)
	phone.expect(nil)
	desk.take(phone)
	phone.Lock()
	if checkpoint(); phone.status.Status().Held == 0 {
		t.Error("the locked phone does not say that a value is held")
	}
	phone.Unlock(phone.keys.Author)
	phone.expect(nil, "old")
}
