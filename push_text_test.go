package keystead_test

import (
	"errors"
	"testing"

	"keystead.example/keystead"
)

func TestAnEndpointThatPeersCannotReadIsRefused(t *testing.T) {
	t.Parallel()
	d := newWorld(t, 0, 0).create("phone")
	if err := d.Subscribe(keystead.PushSubscription{Endpoint: "https://push.invalid/caf\xe9"}); !errors.Is(err, keystead.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
