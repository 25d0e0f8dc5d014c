package keystead_test

import (
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// An absent device keeps the sponsor from erasing, so a newcomer gets the history before the snapshot of it.
func TestASponsorDoesNotWaitForANewcomerThatLeftWithoutASnapshot(t *testing.T) {
	virtual(t, testASponsorDoesNotWaitForANewcomerThatLeftWithoutASnapshot)
}

func testASponsorDoesNotWaitForANewcomerThatLeftWithoutASnapshot(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	sponsor := all[0]
	w.ok(all[1].Close())
	w.set(sponsor, "bank", "one")
	_, err := sponsor.Purge("bank")
	w.ok(err)
	_ = sponsor.Sync(w.context(sponsor)) // It writes the checkpoint, and leaves the edits local-only.

	invitation, err := sponsor.Invite()
	w.ok(err)
	done, ctx := make(chan error, 1), w.context(sponsor)
	go func() {
		_, err := invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
		done <- err
	}()
	d := w.blank()
	d.Vault, err = keystead.Join(w.context(d), d.options, w.setup("new"), invitation.Code, nil)
	w.ok(err)
	w.ok(d.Close())
	w.ok(<-done)
}
