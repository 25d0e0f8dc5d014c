package keystead_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/pairing"
)

// A stolen device that sees a code could lead the newcomer into its own branch of the vault.
func TestJoinRefusesAFalseSponsor(t *testing.T) { virtual(t, testJoinRefusesAFalseSponsor) }

func testJoinRefusesAFalseSponsor(t *testing.T) {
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

func TestInvitationEndsWithItsVault(t *testing.T) { virtual(t, testInvitationEndsWithItsVault) }

func testInvitationEndsWithItsVault(t *testing.T) {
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

// rejectionLog notes whether a pairing message has been logged as rejected.
type rejectionLog struct{ atomic.Bool }

func (r *rejectionLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=rejected") && strings.Contains(string(line), "pairing message") {
		r.Store(true)
	}
	return len(line), nil
}

func TestBothSidesLogAForgedPairingMessage(t *testing.T) {
	virtual(t, testBothSidesLogAForgedPairingMessage)
}

func testBothSidesLogAForgedPairingMessage(t *testing.T) {
	w := newWorld(t, 1, 0)
	var logs [2]rejectionLog
	sponsor, newcomer := w.create("a"), w.blank()
	sponsor.options.Logger, newcomer.options.Logger = slog.New(slog.NewTextHandler(&logs[0], nil)), slog.New(slog.NewTextHandler(&logs[1], nil))
	w.reopen(sponsor)
	invitation, err := sponsor.Invite()
	w.ok(err)
	ctx, joined := w.context(newcomer), make(chan error, 1)
	go func() {
		var err error
		newcomer.Vault, err = keystead.Join(ctx, newcomer.options, w.setup("b"), invitation.Code, nil)
		joined <- err
	}()

	code, err := pairing.ParseCode(invitation.Code)
	w.ok(err)
	list, err := serverlist.Parse(w.list)
	w.ok(err)
	path := code.Paths(list, 1)[0]
	forger, err := transport.Dialer{Dial: w.dial}.Connect(ctx, path.Server, path.Channel)
	w.ok(err)
	defer forger.Close()
	w.eventually("both log it", func() bool {
		_, err := forger.Write(wire.Append(nil, &wire.Packet{Data: []byte{pairing.Tag, 1, 2, 3}}))
		w.ok(err)
		return logs[0].Load() && logs[1].Load()
	})
	_, err = invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
	w.ok(errors.Join(err, <-joined))
}

func TestJoinEndsIfTheNewcomerIsRemoved(t *testing.T) { virtual(t, testJoinEndsIfTheNewcomerIsRemoved) }

func testJoinEndsIfTheNewcomerIsRemoved(t *testing.T) {
	w := newWorld(t, 1, 0)
	sponsor, newcomer := w.create("a"), w.blank()
	sponsor.Connect()
	newcomer.hooks.OnJoin = func(any) { w.ok(sponsor.RemoveDevice("b")) }
	invitation, err := sponsor.Invite()
	w.ok(err)
	go func() { _, _ = invitation.Wait(t.Context(), func(keystead.Newcomer) bool { return true }) }()
	if newcomer.Vault, err = keystead.Join(w.context(newcomer), newcomer.options, w.setup("b"), invitation.Code, nil); !errors.Is(err, keystead.ErrNotPaired) {
		t.Fatalf("joining ended with: %v", err)
	}
}
