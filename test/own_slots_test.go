package keystead_test

import (
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
)

// putBackAfterLeaving returns a laptop that has left a new password for its peer, and whose whole disk is then put back.
// It has met that peer since, with no mailbox in reach, and so has no sign of the restore.
func (w *world) putBackAfterLeaving() (laptop, nas *device) {
	w.Helper()
	original, nas := w.takingTurns()
	laptop = w.imageOf(original)
	w.leaveNews(original)
	w.openLocked(laptop)
	w.refuse(laptop, w.listedMailboxes()...)
	w.refuse(nas, w.listedMailboxes()...)
	nas.Connect()
	w.ok(laptop.Sync(w.context(laptop)))
	return laptop, nas
}

func TestAMoveFirstReadsTheMoversOwnSlots(t *testing.T) {
	virtual(t, testAMoveFirstReadsTheMoversOwnSlots)
}

func testAMoveFirstReadsTheMoversOwnSlots(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop, _ := w.putBackAfterLeaving()
	w.fails("a move with no mailbox in reach", laptop.ReplacePaperKey(w.context(laptop), passphrase, func(string) error { return nil }), keystead.ErrUnreached)

	w.refuse(laptop)
	w.replace(laptop)
	if got := w.bankPassword(laptop); got != "new" {
		t.Errorf("the new vault has the password %q", got)
	}
}

func TestAFollowerFirstReadsItsOwnSlots(t *testing.T) { virtual(t, testAFollowerFirstReadsItsOwnSlots) }

func testAFollowerFirstReadsItsOwnSlots(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop, nas := w.putBackAfterLeaving()
	w.ok(nas.ReplacePaperKeyAnyway(w.context(nas), passphrase, func(string) error { return nil }))
	w.reopen(nas)
	w.fails("following with no mailbox in reach", w.tryToFollow(nas, laptop, "follower", true), keystead.ErrUnreached)

	w.refuse(laptop)
	w.ok(w.tryToFollow(nas, laptop, "follower", true))
	if held := w.heldTexts(laptop); !slices.ContainsFunc(held, func(text string) bool { return strings.HasPrefix(text, "bank password new ") }) {
		t.Errorf("the new vault holds %q", held)
	}
}

func TestAFollowerCanDoWithoutDeadMailboxes(t *testing.T) {
	virtual(t, testAFollowerCanDoWithoutDeadMailboxes)
}

func testAFollowerCanDoWithoutDeadMailboxes(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop, nas := w.putBackAfterLeaving()
	w.ok(nas.ReplacePaperKeyAnyway(w.context(nas), passphrase, func(string) error { return nil }))
	w.reopen(nas)
	w.ok(laptop.Close())
	invitation, err := nas.Invite()
	w.ok(err)
	go func() { _, _ = invitation.Wait(w.Context(), func(keystead.Newcomer) bool { return true }) }()
	setup := w.setup("follower")
	setup.Follow, setup.LeaveUnread = true, true
	laptop.Vault, err = keystead.Join(w.context(laptop), laptop.options, setup, invitation.Code, func(p keystead.JoinProgress) { laptop.joined = p })
	w.ok(err)
	if warnings := laptop.joined.Followed.Warnings; !slices.ContainsFunc(warnings, func(text string) bool { return strings.Contains(text, "mailboxes") }) {
		t.Errorf("it warns of %q", warnings)
	}
}
