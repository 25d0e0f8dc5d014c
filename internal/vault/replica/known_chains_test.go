package replica_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

const (
	leftByChains = "S2-what-chains-of-keys-and-overrulings-leave"
	cutShort     = "H4-a-chain-is-cut-short-at-a-recovery"
)

// admitsAgain admits new keys for a folder, and names the devices that it has been.
func (d *device) admitsAgain(was ...format.DeviceID) format.DeviceID {
	d.vault.Helper()
	heir := crypt.NewDevice(rand.Reader, "heir")
	d.vault.ok(d.Admit(heir.Identity, heir.Consent(d.Vault().Hint(), format.Hash{1}), was...))
	d.commit()
	return heir.Identity.ID()
}

func TestARemovalReachesAFolderThatWasPairedAgain(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.removes(phone.ID())
	heir := nas.admitsAgain(phone.ID())
	meet(laptop, nas)
	knownbug.Shows(t, leftByChains, wrongIf(laptop.Roster().Get(heir).Paired(), "the removed folder is paired"))
}

func TestARecoveredDevicesEarlierEditsAreHeldWithItsSponsorsUntilAccepted(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	desktop, laptop, nas := d[0], d[1], d[2]
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone, nas)
	phone.put("bank")
	phone.recover()
	meet(laptop, phone, nas)
	desktop.removes(laptop.ID())
	if meet(desktop, nas, phone); desktop.peer(phone) == nil {
		t.Fatal("the recovered phone is not paired")
	}
	desktop.expectNo("bank")
	desktop.expectHeld("bank")
	desktop.edit(func(s *records.State) (records.Draft, error) {
		var ids []string
		for _, held := range s.Held() {
			ids = append(ids, held.ID)
		}
		return edit.Accept(s, v.wall, rand.Reader, ids...)
	})
	meet(desktop, nas, phone)
	phone.expect("bank")
}

func TestADismissalReachesBackOverALongChainToItsSigner(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, tablet := d[0], d[1]
	for range 24 {
		laptop.renew()
	}
	laptop.removes(tablet.ID())
	laptop.sendDismissal(tablet)
	knownbug.Shows(t, cutShort, wrongIf(tablet.Self().Paired(), "the tablet takes itself for paired"))
}

func wrongIf(wrong bool, what string) error {
	if wrong {
		return errors.New(what)
	}
	return nil
}
