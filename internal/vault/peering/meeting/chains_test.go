package meeting_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

const (
	leftByChains = "S2-what-chains-of-keys-and-overrulings-leave"
	cutShort     = "H4-a-chain-is-cut-short-at-a-recovery"
)

func TestARemovalReachesAFolderThatWasPairedAgain(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.Removes(phone.ID())
	heir := nas.AdmitsAgain(phone.ID())
	replicatest.Meet(laptop, nas)
	knownbug.Shows(t, leftByChains, replicatest.WrongIf(laptop.Roster().Get(heir).Paired(), "the removed folder is paired"))
}

func TestARecoveredDevicesEarlierEditsAreHeldWithItsSponsorsUntilAccepted(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	desktop, laptop, nas := d[0], d[1], d[2]
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, nas)
	phone.Put("bank")
	phone.Recovers()
	replicatest.Meet(laptop, phone, nas)
	desktop.Removes(laptop.ID())
	if replicatest.Meet(desktop, nas, phone); desktop.Peer(phone) == nil {
		t.Fatal("the recovered phone is not paired")
	}
	desktop.ExpectNo("bank")
	desktop.ExpectHeld("bank")
	desktop.Edit(func(s *records.State) (records.Draft, error) {
		var ids []string
		for _, held := range s.Held() {
			ids = append(ids, held.ID)
		}
		return edit.Accept(s, v.Wall, rand.Reader, ids...)
	})
	replicatest.Meet(desktop, nas, phone)
	phone.Expect("bank")
}

func TestADismissalReachesBackOverALongChainToItsSigner(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, tablet := d[0], d[1]
	for range 24 {
		laptop.TakeNewKeys()
	}
	laptop.Removes(tablet.ID())
	laptop.SendDismissal(tablet)
	knownbug.Shows(t, cutShort, replicatest.WrongIf(tablet.Self().Paired(), "the tablet takes itself for paired"))
}
