package keystead_test

import (
	"context"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/wire"
)

func TestACancelledWakeHasLetGoOfTheFolderWhenItReturns(t *testing.T) {
	virtual(t, testACancelledWakeHasLetGoOfTheFolderWhenItReturns)
}

func testACancelledWakeHasLetGoOfTheFolderWhenItReturns(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	w.set(w.laptop, "bank", "one")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hooks := &labhook.Hooks{OnSend: func(wire.Path, wire.Message) { cancel() }}
	_, err := keystead.ReceivePush(labhook.With(ctx, hooks), w.phone.options, w.next())
	w.is(err, context.Canceled)
	w.phone.Vault, err = keystead.Open(w.context(w.phone), w.phone.options)
	w.ok(err)
}
