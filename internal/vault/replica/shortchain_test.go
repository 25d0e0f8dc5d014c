package replica_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func TestANewcomerJoinsWhereverItsWelcomeCutsARecoveredChain(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 1)
	sponsor := d[0]
	for range 16 {
		sponsor.renew()
	}
	sponsor.recover()
	for i := range 6 {
		newcomer, _ := sponsor.welcome(fmt.Sprint("newcomer", i))
		sponsor.renew()
		sponsor.removes(newcomer.ID()) // The next welcome has a removal that the recovery has not seen.
	}
}

// The NAS has heard of no removal, so it may seem harmless to let the thief in there without his past.
func TestThePaperKeyUndoesTheRemovalOfAThiefWhoHidesHisPast(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	phone, nas, thief := d[0], d[1], d[2]
	old := thief.ID()
	thief.recover()
	thief.recover()
	phone.removes(old)
	thief.removes(phone.ID())
	acts := append([]*format.Revision{thief.Self().Admission}, thief.Roster().Get(phone.ID()).Removals...)
	thief.send(nas, thief.Enclose(new(format.Letter), acts, nil))
	phone.tell(nas)
	if nas.overrules(old); nas.Roster().Get(thief.ID()) != nil {
		nas.overrules(thief.ID())
	}
	if nas.peer(phone) == nil {
		t.Error("the thief's victim stays removed")
	}
}

// toldBehindALongChain reports whether a tablet learns of its removal from a laptop whose chain no dismissal has room for.
func toldBehindALongChain(t *testing.T, renewals int, removedFirst bool) bool {
	_, d := newVault(t, 2)
	laptop, tablet := d[0], d[1]
	if removedFirst {
		laptop.removes(tablet.ID())
	}
	for range renewals {
		laptop.renew()
	}
	if laptop.recover(); !removedFirst {
		laptop.removes(tablet.ID())
	}
	laptop.sendDismissal(tablet)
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
	_, d := newVault(t, 2)
	phone, thief := d[0], d[1]
	phone.removes(thief.ID())
	thief.removes(phone.ID())
	for range 24 {
		thief.renew()
	}
	if thief.sendDismissal(phone); !phone.Self().Paired() {
		t.Error("a removed thief has removed the phone")
	}
}

func TestADismissalNeedsNoChainToASignerThatARollLists(t *testing.T) {
	t.Parallel()
	if !toldBehindALongChain(t, 24, false) {
		t.Error("the tablet takes itself for paired")
	}
}
