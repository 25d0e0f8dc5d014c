package push_test

import (
	"errors"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/device/driver/drivertest"
	"keystead.example/keystead/internal/device/push"
	"keystead.example/keystead/internal/host/webpush"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
)

func TestASubscriptionOpensWhatPeersEncryptToIt(t *testing.T) {
	d, _ := drivertest.New(t)
	err := d.Do(func(c *core.Core) error {
		if err := push.Subscribe(c, "no address", nil, nil); !errors.Is(err, records.ErrInvalid) {
			t.Errorf("a bad endpoint gave %v", err)
		}
		if err := push.Subscribe(c, "https://push.example/1", nil, nil); err != nil {
			return err
		}
		s, stale := push.SubscriptionOf(c, c.Replica.ID())
		if s == nil || stale {
			return fmt.Errorf("subscription %v, stale %v", s, stale)
		}
		body, err := webpush.Encrypt(s, []byte("envelope"), 1024)
		if got := push.Decrypt(c, body); string(got) != "envelope" {
			t.Errorf("it opened as %.20q", got)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
