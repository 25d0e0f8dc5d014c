package servers_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestARemovalMovesTheVaultWhereTheRemovedDeviceCannotFollow(t *testing.T) {
	_, all := replicatest.NewVault(t, 3)
	laptop, desktop, phone := all[0], all[1], all[2]
	if laptop.Places.NoteHomeVisit(); laptop.Places.OwesHomeVisit() {
		t.Error("home is due again at once")
	}
	laptop.Removes(phone.ID())
	replicatest.Meet(laptop, desktop)
	laptop.SendDismissal(phone)

	place := func(d *replicatest.Device) crypt.Secret { secret, _ := d.Places.Rendezvous(); return secret }
	if place(desktop) != place(laptop) || place(laptop) == laptop.Places.HomeSecret() {
		t.Error("the paired devices have not moved together")
	}
	if phone.Self().Paired() || place(phone) != laptop.Places.HomeSecret() {
		t.Error("the phone has not heard of its removal, or has left home")
	}
	if !laptop.Places.OwesHomeVisit() {
		t.Error("no word of the removal would be left at home")
	}
}
