package keystead_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// During sleep the time of day moves on, and timers do not.
func TestACodeExpiresDuringSleep(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for name, atPrompt := range map[string]bool{"before the newcomer asks": false, "before the owner answers": true} {
		subtest(t, name, func(t *testing.T) {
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

// A packet may be lost, and the newcomer asks again only four times a second.
func TestASponsorStaysToRepeatARefusal(t *testing.T) { virtual(t, testASponsorStaysToRepeatARefusal) }

func testASponsorStaysToRepeatARefusal(t *testing.T) {
	w := newWorld(t, 1, 0)
	sponsor, d := w.create("a"), w.blank()
	invitation, err := sponsor.Invite()
	w.ok(err)
	joined := make(chan error)
	go func() {
		_, err := keystead.Join(w.context(d), d.options, w.setup("b"), invitation.Code, nil)
		joined <- err
	}()
	var refused time.Time
	_, err = invitation.Wait(w.context(sponsor), func(keystead.Newcomer) bool { refused = time.Now(); return false })
	if stayed := time.Since(refused); stayed < time.Second {
		t.Errorf("the sponsor left after %v", stayed)
	}
	if joinErr := <-joined; !errors.Is(err, keystead.ErrDeclined) || !errors.Is(joinErr, keystead.ErrDeclined) {
		t.Fatalf("the sponsor got %v, and the newcomer %v", err, joinErr)
	}
}

func TestANewcomerThatHasGivenUpIsNotPaired(t *testing.T) {
	virtual(t, testANewcomerThatHasGivenUpIsNotPaired)
}

func testANewcomerThatHasGivenUpIsNotPaired(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	sponsor, d := w.create("a"), w.blank()
	invitation, err := sponsor.Invite()
	w.ok(err)
	ctx, cancel := context.WithCancel(w.context(d))
	defer cancel()
	joined := make(chan error)
	go func() {
		_, err := keystead.Join(ctx, d.options, w.setup("b"), invitation.Code, nil)
		joined <- err
	}()
	_, err = invitation.Wait(w.context(sponsor), func(keystead.Newcomer) bool {
		cancel()
		w.is(<-joined, context.Canceled)
		time.Sleep(3 * time.Second) // The owner walks to the other device.
		return true
	})
	w.is(err, keystead.ErrNoAnswer)
	status, err := sponsor.Status()
	if w.ok(err); len(status.Devices) != 1 {
		t.Errorf("the devices are %+v", status.Devices)
	}
}
