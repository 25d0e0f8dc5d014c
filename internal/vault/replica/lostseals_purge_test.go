package replica

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func TestAPurgeInALostSealIsCarriedOver(t *testing.T) {
	for _, lost := range []bool{false, true} {
		laptop, phone := oldVault(t)
		nas := laptop.pair("nas", nil)
		made := laptop.oldEdit("bank", "old", laptop.author.Sign)
		other := laptop.oldSequel(made, laptop.draft("mail", "kept"))
		*laptop.migrator.Unsealed() = legacy.Seal{Revisions: []*format.Revision{made, other}}
		laptop.migrator.SealLoose()
		phone.catchUp(laptop)
		nas.catchUp(laptop)
		purge, err := edit.Purge(laptop.state(), laptop.local.Wall, laptop.cfg.Rand, "bank")
		laptop.ok(err)
		chunks := phone.withholdSeal(laptop, laptop.oldSequel(other, purge))
		nas.take(phone)
		phone.ok(phone.tell(nas, &format.Letter{Chunks: chunks}))
		nas.expect([]string{"kept"})
		if !lost {
			phone.ok(phone.tell(laptop, &format.Letter{Chunks: chunks}))
		}
		laptop.ok(laptop.Remove(phone.local.ID))
		phone.unlock()
		nas.wait(time.Hour)
		invalidated := phone.signCheckpoint(unaltered)
		nas.catchUp(phone)
		nas.eraser.EraseTo(nas.checkpoints.Get(invalidated.Hash))

		laptop.take(phone)
		laptop.signCheckpoint(unaltered)
		nas.catchUp(laptop)
		laptop.take(nas)
		laptop.greet(nas)
		nas.Upkeep(false)
		if !lost {
			nas.expect([]string{"kept"})
			nas.expectHeld()
			continue
		}
		nas.expectHeld("bank " + records.FieldState)
		nas.acceptAll()
		nas.expectActive("mail")
		nas.expect([]string{"old", "kept"})
	}
}
