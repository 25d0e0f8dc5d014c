package keystead_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

// refuse reopens a device behind a firewall that refuses these addresses, and no others.
func (w *world) refuse(d *device, addrs ...string) {
	w.Helper()
	w.refuseIf(d, func(addr string) bool { return slices.Contains(addrs, addr) })
}

func (w *world) refuseIf(d *device, refused func(addr string) bool) {
	w.Helper()
	d.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if refused(addr) {
			return nil, errors.New("prohibited")
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	w.reopen(d)
}

// leaveNews has a device deposit a new password and go away.
func (w *world) leaveNews(d *device) {
	w.Helper()
	w.set(d, "bank", "new")
	if err := d.Sync(w.context(d)); !errors.Is(err, keystead.ErrLocalOnly) {
		w.Fatalf("the writer's Sync returned %v", err)
	}
	w.ok(d.Close())
}

// succeedsWhileBehind returns an error if Sync succeeds without the news while these addresses are refused.
// The news must then come once they answer, which shows that it was waiting there.
func (w *world) succeedsWhileBehind(d *device, refused ...string) error {
	w.Helper()
	w.refuse(d, refused...)
	if err := d.Sync(w.context(d)); err != nil {
		w.Log("the round fell short:", err)
		return nil
	}
	_, err := d.Get("bank")
	if err == nil {
		w.Log("the round brought the news")
		return nil
	}
	w.refuse(d)
	d.Connect()
	w.eventually("the news comes from the mailboxes that were refused", func() bool { _, err := d.Get("bank"); return err == nil })
	return fmt.Errorf("the round succeeded, and then: %w", err)
}

// showsInSomeWorld tries a few worlds, as a script in lab/sim/known tries seeds. The bug hides if random ranks
// give two places the same mailboxes, or if a stall makes the round fall short.
func showsInSomeWorld(t *testing.T, try func() error) {
	t.Helper()
	t.Parallel()
	var err error
	for i := 0; i < 5 && err == nil; i++ {
		err = try()
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", err)
}

// afterARemoval returns two offline devices, and the mailboxes at home. Of their peers d2 is removed, and d3 closed.
func afterARemoval(w *world) (remover, peer *device, home []string) {
	all := w.fleet(4)
	home = w.mailboxesOf(all[0], 3)
	w.ok(all[2].Close())
	w.ok(all[0].RemoveDevice("d2"))
	w.converge(all[0], all[1], all[3])
	w.ok(all[1].Sync(w.context(all[1]))) // It then knows of no peer that lags.
	w.ok(all[3].Close())
	for _, d := range all[:2] {
		w.reopen(d)
	}
	return all[0], all[1], home
}

func TestSyncFailsIfNoMailboxAtHomeAnswers(t *testing.T) {
	showsInSomeWorld(t, func() error {
		w := newWorld(t, 1, 8)
		remover, peer, home := afterARemoval(w)
		w.ok(remover.RemoveDevice("d3"))
		w.leaveNews(remover)
		return w.succeedsWhileBehind(peer, home...)
	})
}

func TestSyncFailsIfAPeerHadToGoPastTheFirstMailboxAtHome(t *testing.T) {
	showsInSomeWorld(t, func() error {
		w := newWorld(t, 1, 3)
		remover, peer, _ := afterARemoval(w)
		// Once the visits home have ended, a device keeps a second path only to the first mailbox there.
		clocks := []*atomic.Int64{w.shiftClock(remover), w.shiftClock(peer)}
		for _, ahead := range []time.Duration{time.Minute, 2 * time.Minute} {
			for i, d := range []*device{remover, peer} {
				clocks[i].Store(int64(ahead))
				w.ok(d.Sync(w.context(d)))
			}
		}
		peer.Connect()
		addrs := slices.Sorted(slices.Values(w.mailboxesOf(peer, 4)))
		var first string
		for i, addr := range addrs[1:] {
			if addr == addrs[i] {
				first = addr
			}
		}
		w.ok(remover.RemoveDevice("d3"))
		w.refuse(peer, first)
		w.leaveNews(peer)
		others := slices.DeleteFunc(addrs, func(addr string) bool { return addr == first })
		return w.succeedsWhileBehind(remover, others...)
	})
}

func TestSyncFailsIfALongSilentPeersMailboxDoesNotAnswer(t *testing.T) {
	showsInSomeWorld(t, func() error {
		w := newWorld(t, 1, 1)
		all := w.fleet(3)
		laptop, desktop, tablet := all[0], all[1], all[2]
		old := w.mailboxesOf(laptop, 1)
		w.reopen(tablet)
		// The old mailbox is out of reach at the change, so no word of the new list waits there.
		for _, d := range all[:2] {
			w.refuse(d, old...)
			d.Connect()
		}
		w.ok(laptop.ReplaceServers(newWorld(t, 1, 1).list))
		w.converge(laptop, desktop)
		w.shiftClock(laptop).Store(int64(8 * 24 * time.Hour))
		w.ok(laptop.Sync(w.context(laptop)))
		w.ok(desktop.Close())
		w.leaveNews(tablet)
		return w.succeedsWhileBehind(laptop, old...)
	})
}

func TestARestoredDiskDoesNotTrustAMailboxThatItsPeerHasLeft(t *testing.T) {
	showsInSomeWorld(t, func() error {
		w := newWorld(t, 1, 5)
		all := w.fleet(2)
		laptop, phone := all[0], all[1]
		usual := w.mailboxesOf(laptop, 3)
		w.reopen(laptop)
		// These rounds fall short in various ways, since the two are never online together.
		inTurn := func(all ...*device) {
			for _, d := range all {
				_ = d.Sync(w.context(d))
				w.reopen(d)
			}
		}
		w.refuse(phone, usual...)
		inTurn(phone, laptop, phone)
		dirs := []string{phone.options.Dir, phone.options.StateDir}
		w.ok(phone.Close())
		for _, dir := range dirs {
			w.ok(os.CopyFS(dir+".old", os.DirFS(dir)))
		}
		// Neither writes to a further mailbox now, so those get no sign of what the restore undoes.
		for _, d := range all {
			w.refuseIf(d, func(addr string) bool { return !slices.Contains(usual, addr) })
		}
		inTurn(phone, laptop)
		w.leaveNews(laptop)
		w.ok(phone.Close())
		for _, dir := range dirs {
			w.ok(os.RemoveAll(dir))
			w.ok(os.Rename(dir+".old", dir))
		}
		return w.succeedsWhileBehind(phone, usual...)
	})
}
