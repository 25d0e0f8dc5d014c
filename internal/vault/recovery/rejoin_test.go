package recovery_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/status"
)

func TestAFoldersUnsentEditIsHandedOverAndHeldIfItsDeviceWasRemoved(t *testing.T) {
	v, all := replicatest.NewVault(t, 3)
	laptop, phone, desktop := all[0], all[1], all[2]
	phone.Put("the phone's")
	desktop.Put("the desktop's")
	desktop.Tell(phone)
	laptop.Removes(phone.ID())

	again, _ := laptop.Invite("again")
	v.OK(again.Rejoiner.Inherit(phone.Rejoiner, func(writes []kv.Write) error { again.Disk.Apply(writes...); return nil }))
	again.Step()
	if again = again.Reopened(); !again.Carried.HandingOver() {
		t.Fatal("a restart has ended the hand-over")
	}
	replicatest.Meet(laptop, again)
	laptop.Expect("the desktop's")
	laptop.ExpectHeld("the phone's")
	if again.Carried.HandingOver() {
		t.Error("the hand-over does not end")
	}
}

// A thief who has had the folder can have written anything to it. Only the sleeper's own word makes its slot old news.
func TestAnEarlierStoreCannotExplainAwayASleepersSlot(t *testing.T) {
	for name, tamper := range map[string]func(phone, sleeper *replicatest.Device){
		"a counter": func(phone, sleeper *replicatest.Device) {
			phone.Unread.(*servers.Unread).SucceedKeys(nil, map[format.DeviceID]uint64{sleeper.ID(): format.MaxCount}, nil)
		},
		"a forged statement": func(phone, sleeper *replicatest.Device) {
			p := phone.Peer(sleeper)
			forged := p.Stated.Statement
			forged.Counter = format.MaxCount
			p.Stated = format.NewStatement(phone.Vault(), forged, func(format.Hash) format.Signature { return format.Signature{} })
		},
		"a true statement without its edits": func(phone, sleeper *replicatest.Device) {
			phone.Peer(sleeper).Stated = sleeper.Statement()
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, all := replicatest.NewVault(t, 3)
			laptop, phone, sleeper := all[0], all[1], all[2]
			sleeper.Put("left in a mailbox")
			sleeper.Restate()
			tamper(phone, sleeper)
			laptop.Removes(phone.ID())

			again, _ := laptop.Invite("again")
			v.OK(again.Rejoiner.Inherit(phone.Rejoiner, func(writes []kv.Write) error { again.Disk.Apply(writes...); return nil }))
			again.Step()
			replicatest.Meet(laptop, again)
			if again.Unread.NoteUnopened(sleeper.ID(), sleeper.Statement().Counter); !again.Doubts(status.Unopened) {
				t.Error("the sleeper's slot raises no doubt")
			}
		})
	}
}

func TestAnEarlierStoreCannotClaimAnothersLinkKey(t *testing.T) {
	v, all := replicatest.NewVault(t, 3)
	laptop, phone, sleeper := all[0], all[1], all[2]
	sleeper.TakeNewKeys()
	unheard := sleeper.Keys.Identity.LinkDH
	phone.Unread.NoteFormerKeys([]format.PublicKey{unheard}) // The thief has seen it in a slot's head.
	laptop.Removes(phone.ID())
	again, _ := laptop.Invite("again")
	v.OK(again.Rejoiner.Inherit(phone.Rejoiner, func(writes []kv.Write) error { again.Disk.Apply(writes...); return nil }))
	if again.Unread.WasOwnKey(unheard) {
		t.Error("the sleeper's slot passes for the folder's own")
	}
	if !again.Unread.WasOwnKey(phone.Keys.Identity.LinkDH) {
		t.Error("the folder's own slot passes for a stranger's")
	}
}
