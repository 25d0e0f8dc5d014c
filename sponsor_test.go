package keystead_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
)

// A stolen device that sees a code could lead the newcomer into its own branch of the vault.
func TestJoinRefusesAFalseSponsor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	owner, thief, newcomer := all[0], all[1], w.blank()
	shown, err := owner.Invite()
	w.ok(err)
	w.ok(owner.Close())
	invitation, err := thief.InviteWith(shown.Code)
	w.ok(err)
	ctx, cancel := context.WithCancel(w.context(newcomer))
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
	}()
	newcomer.Vault, err = keystead.Join(ctx, newcomer.options, w.setup("new"), shown.Code, nil)
	cancel()
	<-done
	if err == nil || !strings.Contains(err.Error(), "did not come from the device that showed the code") {
		t.Fatalf("joining through a false sponsor: %v", err)
	}
	if newcomer.Vault, err = keystead.Open(t.Context(), newcomer.options); !errors.Is(err, keystead.ErrNoVault) {
		t.Fatalf("opening the newcomer's folder: %v", err)
	}
}

func TestInvitationEndsWithItsVault(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	d := w.create("a")
	invitation, err := d.Invite()
	w.ok(err)
	w.ok(d.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := invitation.Wait(ctx, nil); !errors.Is(err, keystead.ErrClosed) {
		t.Fatalf("waiting on a closed vault: %v", err)
	}
}
