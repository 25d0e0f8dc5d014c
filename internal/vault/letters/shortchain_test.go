package letters_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestANewcomerJoinsWhereverItsWelcomeCutsARecoveredChain(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 1)
	sponsor := d[0]
	for range 16 {
		sponsor.TakeNewKeys()
	}
	sponsor.Recovers()
	for i := range 6 {
		newcomer, _ := sponsor.Invite(fmt.Sprint("newcomer", i))
		sponsor.TakeNewKeys()
		sponsor.Removes(newcomer.ID()) // The next welcome has a removal that the recovery has not seen.
	}
}

// The NAS has heard of no removal, so it may seem harmless to let the thief in there without his past.
func TestThePaperKeyUndoesTheRemovalOfAThiefWhoHidesHisPast(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	phone, nas, thief := d[0], d[1], d[2]
	old := thief.ID()
	thief.Recovers()
	thief.Recovers()
	phone.Removes(old)
	thief.Removes(phone.ID())
	acts := append([]*format.Revision{thief.Self().Admission}, thief.Roster().Get(phone.ID()).Removals...)
	thief.Send(nas, thief.Enclose(new(format.Letter), acts, nil))
	phone.Tell(nas)
	if nas.Overrules(old); nas.Roster().Get(thief.ID()) != nil {
		nas.Overrules(thief.ID())
	}
	if nas.Peer(phone) == nil {
		t.Error("the thief's victim stays removed")
	}
}

// toldBehindALongChain reports whether a tablet learns of its removal from a laptop whose chain no dismissal has room for.
func toldBehindALongChain(t *testing.T, renewals int, removedFirst bool) bool {
	_, d := replicatest.NewVault(t, 2)
	laptop, tablet := d[0], d[1]
	if removedFirst {
		laptop.Removes(tablet.ID())
	}
	for range renewals {
		laptop.TakeNewKeys()
	}
	if laptop.Recovers(); !removedFirst {
		laptop.Removes(tablet.ID())
	}
	laptop.SendDismissal(tablet)
	return !tablet.Self().Paired()
}

func TestADismissalNeedsNoChainToItsSender(t *testing.T) {
	t.Parallel()
	if !toldBehindALongChain(t, 24, true) {
		t.Error("the tablet takes itself for paired")
	}
}

func TestADismissalGivesAllItsRoomToTheRemoversChain(t *testing.T) {
	t.Parallel()
	if !toldBehindALongChain(t, 12, false) {
		t.Error("the tablet takes itself for paired")
	}
}

func TestAStrangersDismissalNeedsARemovalThatCounts(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	phone, thief := d[0], d[1]
	phone.Removes(thief.ID())
	thief.Removes(phone.ID())
	for range 24 {
		thief.TakeNewKeys()
	}
	if thief.SendDismissal(phone); !phone.Self().Paired() {
		t.Error("a removed thief has removed the phone")
	}
}

func TestADismissalNeedsNoChainToASignerThatARollLists(t *testing.T) {
	t.Parallel()
	if !toldBehindALongChain(t, 24, false) {
		t.Error("the tablet takes itself for paired")
	}
}
