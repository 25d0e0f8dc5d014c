package keystead_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
)

// During sleep the time of day moves on, and timers do not.
func TestACodeExpiresDuringSleep(t *testing.T) {
	t.Parallel()
	for name, atPrompt := range map[string]bool{"before the newcomer asks": false, "before the owner answers": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			var slept atomic.Int64
			sponsor, d := w.create("a"), w.blank()
			sponsor.options.Now = func() time.Time { return time.Now().Round(0).Add(time.Duration(slept.Load())) }
			w.reopen(sponsor)
			invitation, err := sponsor.Invite()
			w.ok(err)
			if !atPrompt {
				slept.Store(int64(11 * time.Minute))
			}
			joined := make(chan error)
			go func() {
				var err error
				d.Vault, err = keystead.Join(w.context(d), d.options, w.setup("b"), invitation.Code, nil)
				joined <- err
			}()
			_, err = invitation.Wait(w.context(sponsor), func(keystead.Newcomer) bool {
				slept.Store(int64(11 * time.Minute))
				return true
			})
			if joinErr := <-joined; !errors.Is(err, keystead.ErrExpired) || !errors.Is(joinErr, keystead.ErrExpired) {
				t.Fatalf("the sponsor got %v, and the newcomer %v", err, joinErr)
			}
		})
	}
}
