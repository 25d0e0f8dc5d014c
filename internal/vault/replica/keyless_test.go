package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/status"
)

func TestHolesUnderASnapshotWithoutItsKeyWaitForTheKey(t *testing.T) {
	laptop := firstFolder(t)
	phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
	tablet := desk.pair("tablet", nil)
	laptop.ok(laptop.Remove(phone.local.ID))
	laptop.set("bank", "new")
	k := laptop.checkpoints.Get(laptop.signCheckpoint(unaltered).Hash)
	laptop.eraser.EraseTo(k)
	laptop.enact(desk.trust.Get(tablet.trust.Self().Admission.Hash).Revision)
	letter := new(format.Letter)
	for _, a := range laptop.offers.ActsFor(laptop.peers.Get(tablet.local.ID)) {
		letter.Acts = append(letter.Acts, a.Raw)
	}
	laptop.greet(tablet)
	laptop.ok(laptop.tell(tablet, letter))
	laptop.giveChunks(tablet)
	tablet.review()
	if u := tablet.status.Unread(); len(tablet.checkpoints.Holes().Edits) == 0 || u.Absent > 0 || u.Unreadable == 0 || tablet.wanted.ChunksToCome() > 0 {
		t.Errorf("%d holes, %d chunks to come, %+v", len(tablet.checkpoints.Holes().Edits), tablet.wanted.ChunksToCome(), u)
	}
}

// Release 0.4.0 wrote under the key of an act that its edit did not descend from.
func TestALockedDeviceWarnsOfAnEditAheadOfItsKeysAct(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	laptop.set("bank", "old")
	phone.take(laptop)
	phone.set("mail", "readable")
	laptop.Lock()
	if laptop.take(phone); laptop.status.Unread() != (status.Unread{}) {
		t.Fatalf("with every key, it says %+v", laptop.status.Unread())
	}
	key := crypt.Secret{7}
	phone.Replica.keys.Keyring[key.ID()], phone.writeKey = key, new(key.ID())
	phone.set("bank", "new")
	if laptop.take(phone); laptop.status.Unread() != (status.Unread{Unreadable: 1}) {
		t.Errorf("without the key, it says %+v", laptop.status.Unread())
	}
}
