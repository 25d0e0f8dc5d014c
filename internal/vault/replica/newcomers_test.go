package replica_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/memdisk"
)

func TestOnlyAnEarlierPeersFolderRefillsWhenPairedAgain(t *testing.T) {
	for _, earlier := range []bool{true, false} {
		v, all := newVault(t, 2)
		laptop := all[0]
		laptop.Rollback.FoundBehind()
		folder, _ := laptop.welcome("tablet")
		if earlier {
			folder = all[1]
		}
		again := v.device(crypt.NewDevice(rand.Reader, "again"), new(memdisk.Tables))
		v.ok(laptop.Admit(again.keys.Identity, again.keys.Consent(laptop.Vault().Hint(), format.Hash{1}), folder.ID()))
		laptop.commit()
		welcome, err := laptop.Letters.Welcome(again.keys.Identity.ID())
		v.ok(err)
		v.ok(again.Join(again.keys, crypt.Wrapped{}, laptop.Vault().Hint(), welcome))
		again.commit()
		meet(laptop, again)
		if laptop.CatchUp(); laptop.IsRestored() == earlier {
			t.Errorf("the folder was an earlier peer's: %v; the laptop is restored: %v", earlier, laptop.IsRestored())
		}
	}
}
