package replica

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

// Release 0.4.0 could write under a key whose act had not reached the edit's reader.
func TestAnEditAheadOfItsKeyIsNotSummedUpUnread(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	laptop.set("junk", "x")
	phone.take(laptop)
	key := crypt.Secret{7}
	phone.Replica.keys.Keyring[key.ID()], phone.writeKey = key, new(key.ID())
	phone.set("bank", "new")
	laptop.take(phone)
	laptop.ok(laptop.Remove(phone.local.ID))
	laptop.purge("junk")
	laptop.background.WriteCheckpoint()
	laptop.Upkeep(false)
	if len(laptop.checkpoints.Bases()) == 0 {
		t.Fatal("it has erased nothing, so what follows proves nothing")
	}
	edit := phone.local.Graph.Tips(phone.local.ID)[0]
	if unread := laptop.status.Status().Unreadable; unread != 1 || laptop.checkpoints.SetOf(laptop.checkpoints.All()...).Has(edit) || laptop.local.Graph.Get(edit.Hash) == nil {
		t.Fatalf("it warns of %d edits, or has summed up or erased the one that it cannot read", unread)
	}
	laptop.Replica.keys.Keyring[key.ID()] = key
	laptop.current.Replace(nil)
	state, err := laptop.Records()
	laptop.ok(err)
	if _, err := state.Get("bank"); err != nil {
		t.Fatalf("with the key, the edit gives %v", err)
	}
	if laptop.background.WriteCheckpoint(); !laptop.checkpoints.SetOf(laptop.checkpoints.Active()...).Has(edit) {
		t.Error("no checkpoint follows the key, so a purge of that edit's values would never be erased")
	}
}

// Release 0.4.0 did not number the edits that a checkpoint lacks, so a locked device must take it that they are its own.
func TestALockedDeviceKeepsWhatAnOlderCheckpointMayLack(t *testing.T) {
	for _, numbered := range []bool{false, true} {
		laptop := firstFolder(t)
		nas := laptop.pair("nas", nil)
		laptop.take(nas)
		edit := laptop.set("bank", "good")
		nas.take(laptop)
		nas.Lock()
		nas.EraseOnTimeout()
		laptop.signWithout(laptop.state(), format.Ref{Author: laptop.local.ID, Seq: 99}, numbered)
		nas.catchUp(laptop)
		for range 9 {
			nas.wait(24 * time.Hour)
			nas.Replica.state.Looked = nas.local.Wall
			nas.Upkeep(false)
		}
		if kept := nas.local.Graph.Get(edit.Hash) != nil; kept == numbered || nas.basis.HoldsLastCopies() == numbered {
			t.Fatalf("numbered: %v; the edit is kept: %v", numbered, kept)
		}
		if nas.unlock(); nas.local.Graph.Get(edit.Hash) != nil || nas.basis.HoldsLastCopies() {
			t.Errorf("numbered: %v; it does not erase after an unlock", numbered)
		}
	}
}
