package keystead_test

import (
	"context"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
)

func TestInterruptedRejoinKeepsLocalEdits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	owner, phone := all[0], all[1]
	phone.Disconnect()
	w.set(phone, "only here", "one")
	w.ok(phone.Close())
	w.ok(owner.RemoveDevice("d1"))

	invitation, err := owner.Invite()
	w.ok(err)
	go func() { _, _ = invitation.Wait(t.Context(), func(keystead.Newcomer) bool { return true }) }()
	// The owner gives up at the first sign that the new device is in place.
	ctx, cancel := context.WithCancel(w.context(phone))
	defer cancel()
	phone.hooks.OnCommit = func(labhook.Commit) { cancel() }
	if phone.Vault, err = keystead.Join(ctx, phone.options, w.setup("again"), invitation.Code, nil); err != nil {
		phone.Vault, err = keystead.Open(w.context(phone), phone.options)
		w.ok(err)
	}
	w.ok(phone.Unlock(passphrase))
	phone.Connect()
	w.converge(owner, phone)
	w.acceptAll(owner)
	w.expect(owner, "only here", "one")
}

// acceptAll accepts the held values, of which there must be some.
func (w *world) acceptAll(d *device) {
	w.Helper()
	held, err := d.Held()
	if w.ok(err); len(held) == 0 {
		w.Fatal("nothing is held")
	}
	var ids []string
	for _, v := range held {
		ids = append(ids, v.ID)
	}
	_, err = d.Accept(ids...)
	w.ok(err)
}
