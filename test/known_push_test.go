package keystead_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/wire"
)

func TestACancelledWakeHasLetGoOfTheFolderWhenItReturns(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	w.set(w.laptop, "bank", "one")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The wake is cancelled at its first message, in a step that lasts until the app has tried to open the folder.
	step, endStep := context.WithCancel(w.context(w.phone))
	defer endStep()
	slowStep := sync.OnceFunc(func() { cancel(); <-step.Done() })
	hooks := &labhook.Hooks{OnSend: func(wire.Path, wire.Message) { slowStep() }}
	_, err := keystead.ReceivePush(labhook.With(ctx, hooks), w.phone.options, w.next())
	w.is(err, context.Canceled)

	open := func() (err error) {
		w.phone.Vault, err = keystead.Open(w.context(w.phone), w.phone.options)
		return err
	}
	wrong := open()
	if endStep(); errors.Is(wrong, keystead.ErrInUse) {
		w.eventually("the folder is let go", func() bool { return open() == nil })
	} else {
		w.ok(wrong)
	}
	knownbug.Shows(t, "a-cancelled-wake-keeps-the-folder", wrong)
}
