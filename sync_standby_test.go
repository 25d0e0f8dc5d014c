package keystead_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
)

// hindered returns two devices that are offline, in a vault with further mailboxes. The laptop has deposited a new
// password. Each of the phone's dials to a usual mailbox first goes through hinder.
func hindered(t *testing.T, hinder func(context.Context) error) (w *world, laptop, phone *device) {
	return hinderedAmong(t, 2, hinder)
}

// hinderedAmong is hindered for a vault of so many devices. The others are offline too.
func hinderedAmong(t *testing.T, devices int, hinder func(context.Context) error) (w *world, laptop, phone *device) {
	t.Parallel()
	w = newWorld(t, 1, 5)
	all := w.fleet(devices)
	laptop, phone = all[0], all[1]
	var usual []string
	w.eventually("three mailboxes are in use", func() bool {
		usual = nil
		for _, p := range w.status(laptop).Paths {
			if p.Role == "mailbox" && p.Up && !p.Standby {
				usual = append(usual, p.Addr)
			}
		}
		return len(usual) == 3
	})
	phone.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if slices.Contains(usual, addr) {
			if err := hinder(ctx); err != nil {
				return nil, err
			}
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	laptop.Disconnect()
	for _, d := range all[1:] {
		w.reopen(d)
	}
	w.set(laptop, "bank", "new")
	if err := laptop.Sync(w.context(laptop)); !errors.Is(err, keystead.ErrLocalOnly) {
		t.Fatalf("the laptop's Sync returned %v", err)
	}
	return w, laptop, phone
}

func TestSyncWaitsForTheUsualMailboxes(t *testing.T) {
	w, _, phone := hindered(t, func(context.Context) error { time.Sleep(3 * time.Second); return nil })
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "bank", "new")
}

func TestSyncBehindAFirewallSucceedsOnlyOnceItsPeerFollows(t *testing.T) {
	for name, firewall := range map[string]func(context.Context) error{
		"refuses": func(context.Context) error { return errors.New("prohibited") },
		"drops":   func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			w, laptop, phone := hindered(t, firewall)
			if err := phone.Sync(w.context(phone)); !errors.Is(err, keystead.ErrUnreached) {
				t.Fatalf("with only empty mailboxes in reach, Sync returned %v", err)
			}
			for _, password := range []string{"newer", "newest"} {
				w.set(laptop, "bank", password)
				_ = laptop.Sync(w.context(laptop)) // The edit is local-only.
				w.ok(phone.Sync(w.context(phone)))
				w.expect(phone, "bank", password)
			}
		})
	}
}

func TestSyncAfterAChangeOfServersWaitsForTheMailboxesThatPeersKnow(t *testing.T) {
	w, _, phone := hindered(t, func(context.Context) error { time.Sleep(3 * time.Second); return nil })
	w.ok(phone.ReplaceServers(newWorld(t, 1, 1).list))
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "bank", "new")
}

func TestSyncAfterARemovalWaitsForTheMailboxesThatPeersKnow(t *testing.T) {
	w, _, phone := hinderedAmong(t, 3, func(context.Context) error { time.Sleep(5 * time.Second); return nil })
	w.ok(phone.RemoveDevice("d2"))
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "bank", "new")
}

func TestAMailboxThatAPeerHasLeftCountsOnlyOnceItFollowsAgain(t *testing.T) {
	var atHome atomic.Bool
	w, laptop, phone := hindered(t, func(context.Context) error {
		if atHome.Load() {
			return nil
		}
		return errors.New("prohibited")
	})
	// These rounds fall short in various ways, since the two are never online together.
	inTurn := func(all ...*device) {
		for _, d := range all {
			_ = d.Sync(w.context(d))
			w.reopen(d)
		}
	}
	inTurn(phone, laptop, phone)
	w.expect(phone, "bank", "new")
	atHome.Store(true)
	inTurn(phone, laptop)
	w.set(laptop, "bank", "newer")
	inTurn(laptop)
	atHome.Store(false)
	for range 2 {
		if err := phone.Sync(w.context(phone)); !errors.Is(err, keystead.ErrUnreached) {
			t.Fatalf("with only the mailboxes that its peer has left, Sync returned %v", err)
		}
		w.reopen(phone)
	}
	// A request outlasts a restart, so one turn of the peer's is enough for good.
	inTurn(laptop)
	for range 2 {
		w.ok(phone.Sync(w.context(phone)))
		w.expect(phone, "bank", "newer")
		w.reopen(phone)
	}
	// The peer has nothing to deposit, and never sees that the request had ended.
	inTurn(laptop, phone)
	atHome.Store(true)
	inTurn(phone)
	atHome.Store(false)
	inTurn(phone, laptop)
	w.ok(phone.Sync(w.context(phone)))
}
