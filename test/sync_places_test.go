package keystead_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/testrun"
)

// refuse reopens a device behind a firewall that refuses these addresses, and no others.
func (w *world) refuse(d *device, addrs ...string) {
	w.Helper()
	w.refuseIf(d, func(addr string) bool { return slices.Contains(addrs, addr) })
}

func (w *world) refuseIf(d *device, refused func(addr string) bool) {
	w.Helper()
	d.dialBy(w.refusing(refused))
	w.reopen(d)
}

func (w *world) refusing(refused func(addr string) bool) dialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if refused(addr) {
			return nil, errors.New("prohibited")
		}
		return w.dial(ctx, network, addr)
	}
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

// endVisits lets the visits home that follow a removal come to an end.
func (w *world) endVisits(all ...*device) {
	w.Helper()
	var clocks []*atomic.Int64
	for _, d := range all {
		clocks = append(clocks, w.shiftClock(d))
	}
	for _, ahead := range []time.Duration{time.Minute, 2 * time.Minute} {
		for i, d := range all {
			clocks[i].Store(int64(ahead))
			w.ok(d.Sync(w.context(d)))
		}
	}
}

// firstAtHome returns the one mailbox of three to which a device keeps a second path, and the other two.
func (w *world) firstAtHome(d *device) (first string, others []string) {
	w.Helper()
	d.Connect()
	addrs := slices.Sorted(slices.Values(w.mailboxesOf(d, 4)))
	for i, addr := range addrs[1:] {
		if addr == addrs[i] {
			first = addr
		}
	}
	w.reopen(d)
	return first, slices.DeleteFunc(addrs, func(addr string) bool { return addr == first })
}

// Ranks are random, so without the rule this passes when both places have the same mailboxes.
func TestAnEmptyNewPlaceDoesNotSpeakForAPeerThatHasNotMoved(t *testing.T) {
	virtual(t, testAnEmptyNewPlaceDoesNotSpeakForAPeerThatHasNotMoved)
}

func testAnEmptyNewPlaceDoesNotSpeakForAPeerThatHasNotMoved(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 16)
	all := w.fleet(3)
	remover, peer := all[0], all[1]
	w.ok(all[2].Close())
	w.reopen(remover)
	w.set(peer, "bank", "new")
	w.is(peer.Sync(w.context(peer)), keystead.ErrLocalOnly)
	w.reopen(peer) // which ends its visit to the outer mailboxes
	peer.Connect()
	home := w.allMailboxesOf(peer)
	w.ok(peer.Close())
	w.refuse(remover, home...)
	w.ok(remover.RemoveDevice("d2"))
	w.is(remover.Sync(w.context(remover)), keystead.ErrUnreached)
	w.refuse(remover, home[1:]...)
	_ = remover.Sync(w.context(remover)) // The removal may count as local-only.
	w.expect(remover, "bank", "new")
}

// allMailboxesOf returns the addresses of the six mailboxes that a device has open, in use or on standby.
func (w *world) allMailboxesOf(d *device) (addrs []string) {
	w.Helper()
	w.eventually("six mailboxes are open", func() bool {
		addrs = nil
		for _, p := range w.status(d).Paths {
			if p.Role == "mailbox" && p.Up {
				addrs = append(addrs, p.Addr)
			}
		}
		return len(addrs) == 6
	})
	return addrs
}

func TestAPeerThatCannotReachTheFirstMailboxAtHomeWritesToBothOthers(t *testing.T) {
	virtual(t, testAPeerThatCannotReachTheFirstMailboxAtHomeWritesToBothOthers)
}

func testAPeerThatCannotReachTheFirstMailboxAtHomeWritesToBothOthers(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 3)
	remover, peer, _ := afterARemoval(w)
	w.endVisits(remover, peer)
	first, others := w.firstAtHome(peer)
	w.ok(remover.RemoveDevice("d3"))
	w.refuse(peer, first)
	w.leaveNews(peer)
	w.refuse(remover, others[0])
	w.ok(remover.Sync(w.context(remover)))
	w.expect(remover, "bank", "new")
}

func TestSyncReadsPastTheFirstMailboxAtHomeIfTheRemoverHadTo(t *testing.T) {
	virtual(t, testSyncReadsPastTheFirstMailboxAtHomeIfTheRemoverHadTo)
}

func testSyncReadsPastTheFirstMailboxAtHomeIfTheRemoverHadTo(t *testing.T) {
	w := newWorld(t, 1, 3)
	remover, peer, _ := afterARemoval(w)
	w.endVisits(remover, peer)
	first, _ := w.firstAtHome(peer)
	w.refuse(remover, first)
	w.ok(remover.RemoveDevice("d3"))
	w.leaveNews(remover)
	w.ok(peer.Sync(w.context(peer)))
	w.expect(peer, "bank", "new")
}

func TestSyncAfterARemovalDoesWithoutAnyOneMailbox(t *testing.T) {
	virtual(t, testSyncAfterARemovalDoesWithoutAnyOneMailbox)
}

func testSyncAfterARemovalDoesWithoutAnyOneMailbox(t *testing.T) {
	w := newWorld(t, 1, 3)
	remover, peer, home := afterARemoval(w)
	w.endVisits(remover, peer)
	for _, dead := range home {
		w.refuse(peer, dead)
		w.ok(peer.Sync(w.context(peer)))
	}
}

func TestAPeerOnAListOutOfReachFailsSyncUntilItIsGivenUp(t *testing.T) {
	virtual(t, testAPeerOnAListOutOfReachFailsSyncUntilItIsGivenUp)
}

func testAPeerOnAListOutOfReachFailsSyncUntilItIsGivenUp(t *testing.T) {
	testrun.Long(t)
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
	w.is(desktop.Sync(w.context(desktop)), keystead.ErrUnreached) // The laptop's answer says nothing of the tablet.
	w.ok(desktop.Close())
	clock := w.shiftClock(laptop)
	w.leaveNews(tablet)
	if err := laptop.Sync(w.context(laptop)); !errors.Is(err, keystead.ErrUnreached) || !strings.Contains(err.Error(), `no word from "d2"`) || !strings.Contains(err.Error(), "earlier list") {
		t.Fatalf("Sync does not name the device that is left on the old list: %v", err)
	}
	clock.Store(int64(4 * 24 * time.Hour))
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrUnreached) // The tablet's edit is still left there.
	warnings := w.status(laptop).Warnings
	stale := slices.IndexFunc(warnings, func(f keystead.Finding) bool { return f.Kind == "stale" && slices.Contains(f.Devices, "d2") })
	if stale < 0 {
		t.Fatalf("nothing warns of the tablet: %+v", warnings)
	}
	w.ok(laptop.Acknowledge(warnings[stale].ID))
	if w.ok(laptop.Sync(w.context(laptop))); !slices.Contains(laptop.LastSync().Unheard, "d2") {
		t.Fatal("Sync has done without the tablet, and does not name it")
	}
	w.refuse(laptop)
	w.ok(laptop.Sync(w.context(laptop)))
	w.expect(laptop, "bank", "new")
}

func TestADeviceInADrawerIsWaitedForOnlyOnTheListThatItStated(t *testing.T) {
	virtual(t, testADeviceInADrawerIsWaitedForOnlyOnTheListThatItStated)
}

func testADeviceInADrawerIsWaitedForOnlyOnTheListThatItStated(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	laptop, desktop := all[0], all[1]
	w.ok(all[2].Close())
	between := newWorld(t, 1, 1).list
	w.ok(laptop.ReplaceServers(between))
	w.converge(laptop, desktop)
	w.ok(laptop.ReplaceServers(newWorld(t, 1, 1).list))
	w.converge(laptop, desktop)
	w.ok(desktop.Close())
	w.shiftClock(laptop).Store(int64(8 * 24 * time.Hour))
	list, err := serverlist.ParseWritten(between)
	w.ok(err)
	w.refuse(laptop, list.Mailboxes[0].Addr)
	w.ok(laptop.Sync(w.context(laptop)))
}

func TestANewcomerDoesNotWaitForAListThatAllHaveLeft(t *testing.T) {
	virtual(t, testANewcomerDoesNotWaitForAListThatAllHaveLeft)
}

func testANewcomerDoesNotWaitForAListThatAllHaveLeft(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop := all[0]
	old := w.mailboxesOf(laptop, 1)
	w.ok(laptop.ReplaceServers(newWorld(t, 1, 1).list))
	w.converge(all...)
	w.ok(all[1].Sync(w.context(all[1]))) // It then has a slot on the new list.
	w.ok(all[1].Close())
	w.reopen(laptop)
	laptop.Connect()
	phone := w.pair(laptop, w.blank(), "phone")
	w.converge(laptop, phone)
	w.ok(laptop.Close())
	w.refuse(phone, old...)
	w.ok(phone.Sync(w.context(phone)))
}

func TestARecoveredDeviceLearnsInTurnsWhichListItsPeersAreOn(t *testing.T) {
	virtual(t, testARecoveredDeviceLearnsInTurnsWhichListItsPeersAreOn)
}

func testARecoveredDeviceLearnsInTurnsWhichListItsPeersAreOn(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, tablet, phone := all[0], all[1], w.blank()
	old := w.mailboxesOf(laptop, 1)
	w.ok(laptop.ReplaceServers(newWorld(t, 1, 1).list))
	w.converge(all...)
	w.refuse(laptop, old...)
	w.refuse(tablet, old...)
	w.leaveNews(tablet)
	w.ok(laptop.Sync(w.context(laptop)))
	var err error
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "phone", Passphrase: passphrase, KeepOthers: true}
	phone.Vault, err = keystead.Recover(w.context(phone), phone.options, vouched(recovery), bytes.NewReader(w.backupOf(laptop)))
	w.ok(err)
	w.refuse(phone, old...)
	for range 2 {
		_ = phone.Sync(w.context(phone))
		_ = laptop.Sync(w.context(laptop))
	}
	w.ok(phone.Sync(w.context(phone)))
}
