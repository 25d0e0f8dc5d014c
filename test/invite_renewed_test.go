package keystead_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead"
)

func TestARenewalEndsAnOpenInvitation(t *testing.T) {
	t.Parallel()
	for name, atPrompt := range map[string]bool{"before the newcomer asks": false, "before the owner answers": true} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			sponsor, d := w.create("a"), w.blank()
			invitation, err := sponsor.Invite()
			w.ok(err)
			renewIf := func(now bool) bool {
				if now {
					w.ok(sponsor.Renew("a", w.setup("a").Passphrase, false))
				}
				return true
			}
			renewIf(!atPrompt)
			joined := make(chan error)
			go func() {
				_, err := keystead.Join(w.context(d), d.options, w.setup("b"), invitation.Code, nil)
				joined <- err
			}()
			_, err = invitation.Wait(w.context(sponsor), func(keystead.Newcomer) bool { return renewIf(atPrompt) })
			if joinErr := <-joined; !errors.Is(err, keystead.ErrExpired) || !errors.Is(joinErr, keystead.ErrExpired) {
				t.Errorf("the sponsor got %v, and the newcomer %v", err, joinErr)
			}
			status, err := sponsor.Status()
			w.ok(err)
			if slices.ContainsFunc(status.Devices, func(d keystead.Device) bool { return d.Name == "b" }) {
				t.Error("the newcomer was admitted")
			}
		})
	}
}
