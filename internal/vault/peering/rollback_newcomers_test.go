package peering_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/lab/memdisk"
)

func TestOnlyAnEarlierPeersFolderRefillsWhenPairedAgain(t *testing.T) {
	for _, earlier := range []bool{true, false} {
		v, all := replicatest.NewVault(t, 2)
		laptop := all[0]
		laptop.Rollback.FoundBehind()
		folder, _ := laptop.Invite("tablet")
		if earlier {
			folder = all[1]
		}
		again := v.Device(crypt.NewDevice(rand.Reader, "again"), new(memdisk.Tables))
		v.OK(laptop.Admit(again.Keys.Identity, again.Keys.Consent(laptop.Vault().Hint(), format.Hash{1}), folder.ID()))
		laptop.Step()
		welcome, err := laptop.Letters.Welcome(again.Keys.Identity.ID())
		v.OK(err)
		v.OK(again.Join(again.Keys, crypt.Wrapped{}, laptop.Vault().Hint(), welcome))
		again.Step()
		replicatest.Meet(laptop, again)
		if laptop.CatchUp(); laptop.IsRestored() == earlier {
			t.Errorf("the folder was an earlier peer's: %v; the laptop is restored: %v", earlier, laptop.IsRestored())
		}
	}
}
