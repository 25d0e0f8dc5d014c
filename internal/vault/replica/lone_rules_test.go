package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// Each of these reaches a rule that a second one stands in for in every script of the simulator's.

// The seal's signer may have erased its chunks, which then never come.
func TestACheckpointDoesNotWaitForASealUnderAnEarlierOne(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.set("mail", "purged")
	phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	first := laptop.signCheckpoint(unaltered)
	laptop.purge("mail")
	if laptop.background.WriteCheckpoint(); len(laptop.checkpoints.Active()) != 1 || laptop.checkpoints.Active()[0].Hash == first.Hash {
		t.Error("the purge gets no checkpoint")
	}
}

func TestALockedDeviceWarnsOfOldValuesThatACheckpointHolds(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.set("mail", "new")
	old := laptop.oldEdit("bank", "old", laptop.author.Sign)
	state := laptop.state()
	state.Apply(records.Batch{
		Origin: records.Origin{Author: old.Author, Seq: old.Seq, Rev: old.Hash},
		Body:   laptop.draft("bank", "old").Bodies[0].Data, Doubted: true,
	})
	laptop.signCheckpoint(unaltered)
	phone.Lock()
	if phone.catchUp(laptop); phone.status.HeldCount() == 0 {
		t.Error("the phone does not warn")
	}
}

// Otherwise the next checkpoint would depend on when the device last started.
func TestWhatIsSalvagedFollowsALaterEdit(t *testing.T) {
	laptop := firstFolder(t)
	phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
	first, err := format.ParseRevision(laptop.Vault(), laptop.trust.Signed(laptop.set("bank", "first")))
	phone.take(laptop)
	desk.take(laptop)
	desk.ok(errors.Join(err, desk.Remove(phone.local.ID)))
	laptop.wait(time.Hour)
	phone.set("bank", "between")
	phone.set("bank", "last")
	late := phone.signCheckpoint(unaltered)
	laptop.catchUp(phone)
	laptop.eraser.EraseTo(laptop.checkpoints.Get(late.Hash))
	laptop.take(desk)
	laptop.review()
	laptop.ok(laptop.attach(first, false))
	laptop.expect([]string{"first"}, "last", "between")

	desk.set("bank", "newer")
	laptop.take(desk)
	running, _ := laptop.state().Snapshot()
	laptop.restart()
	laptop.unlock()
	if restarted, _ := laptop.state().Snapshot(); !bytes.Equal(running, restarted) {
		t.Error("a restart changes the records")
	}
}
