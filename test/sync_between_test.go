package keystead_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// acrossASecondRemoval returns two offline devices that can meet only at home, since one has signed a removal
// after both had left that. further is a mailbox that is not among the usual ones there.
func acrossASecondRemoval(t *testing.T) (w *world, remover, peer *device, further string) {
	w = newWorld(t, 1, 6)
	remover, peer, home := afterARemoval(w)
	w.endVisits(remover, peer)
	peer.Connect()
	w.eventually("a further mailbox is open", func() bool {
		for _, p := range w.status(peer).Paths {
			if p.Role == "mailbox" && !slices.Contains(home, p.Addr) {
				further = p.Addr
			}
		}
		return further != ""
	})
	w.reopen(peer)
	w.ok(remover.RemoveDevice("d3"))
	return w, remover, peer, further
}

func TestTheRemoverReadsItsPeerInAFurtherMailboxAtHome(t *testing.T) {
	virtual(t, testTheRemoverReadsItsPeerInAFurtherMailboxAtHome)
}

func testTheRemoverReadsItsPeerInAFurtherMailboxAtHome(t *testing.T) {
	testrun.Long(t)
	w, remover, peer, further := acrossASecondRemoval(t)
	w.leaveNews(peer)
	w.refuseIf(remover, func(addr string) bool { return addr != further })
	_ = remover.Sync(w.context(remover)) // It cannot know that this slot is the latest.
	w.expect(remover, "bank", "new")
}

func TestAPeerReadsTheRemoverInAFurtherMailboxAtHome(t *testing.T) {
	virtual(t, testAPeerReadsTheRemoverInAFurtherMailboxAtHome)
}

func testAPeerReadsTheRemoverInAFurtherMailboxAtHome(t *testing.T) {
	testrun.Long(t)
	w, remover, peer, further := acrossASecondRemoval(t)
	w.refuseIf(remover, func(addr string) bool { return addr != further })
	w.leaveNews(remover)
	_ = peer.Sync(w.context(peer))
	w.expect(peer, "bank", "new")
}

// A peer that stays connected keeps only its first slot at home up to date.
func TestAnOldSlotAtHomeDoesNotSpeakForAPeerBetweenTwoRemovals(t *testing.T) {
	virtual(t, testAnOldSlotAtHomeDoesNotSpeakForAPeerBetweenTwoRemovals)
}

func testAnOldSlotAtHomeDoesNotSpeakForAPeerBetweenTwoRemovals(t *testing.T) {
	testrun.Long(t)
	w, remover, peer, further := acrossASecondRemoval(t)
	w.ok(peer.Close())
	w.refuseIf(remover, func(addr string) bool { return addr != further })
	if err := remover.Sync(w.context(remover)); !errors.Is(err, keystead.ErrUnreached) {
		t.Fatalf("Sync returned %v", err)
	}
}
