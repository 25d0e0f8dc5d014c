package rejoin_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/replica/replicatest"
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
