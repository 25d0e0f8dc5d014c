package keystead_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// hindered returns two devices that are offline, in a vault with further mailboxes. The laptop has deposited a new
// password. Each of the phone's dials to a usual mailbox first goes through hinder.
func hindered(t *testing.T, hinder func(context.Context) error) (w *world, laptop, phone *device) {
	return hinderedAmong(t, 2, hinder)
}

// hinderedAmong is hindered for a vault of so many devices. The others are offline too.
func hinderedAmong(t *testing.T, devices int, hinder func(context.Context) error) (w *world, laptop, phone *device) {
	w = newWorld(t, 1, 6)
	all := w.fleet(devices)
	laptop, phone = all[0], all[1]
	usual := w.mailboxesOf(laptop, 3)
	phone.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		if slices.Contains(usual, addr) {
			if err := hinder(ctx); err != nil {
				return nil, err
			}
		}
		return w.dial(ctx, network, addr)
	})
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

func TestSyncWaitsForTheUsualMailboxes(t *testing.T) { virtual(t, testSyncWaitsForTheUsualMailboxes) }

func testSyncWaitsForTheUsualMailboxes(t *testing.T) {
	testrun.Long(t)
	w, _, phone := hindered(t, func(context.Context) error { time.Sleep(3 * time.Second); return nil })
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "bank", "new")
}

func TestSyncBehindAFirewallGetsEachPasswordFromTheFurtherMailboxes(t *testing.T) {
	testrun.Long(t)
	for name, firewall := range map[string]func(context.Context) error{
		"refuses": func(context.Context) error { return errors.New("prohibited") },
		"drops":   func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		subtest(t, name, func(t *testing.T) {
			w, laptop, phone := hindered(t, firewall)
			w.ok(phone.Sync(w.context(phone)))
			w.expect(phone, "bank", "new")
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
	virtual(t, testSyncAfterAChangeOfServersWaitsForTheMailboxesThatPeersKnow)
}

func testSyncAfterAChangeOfServersWaitsForTheMailboxesThatPeersKnow(t *testing.T) {
	testrun.Long(t)
	w, _, phone := hindered(t, func(context.Context) error { time.Sleep(3 * time.Second); return nil })
	w.ok(phone.ReplaceServers(newWorld(t, 1, 1).list))
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "bank", "new")
}

func TestSyncAfterARemovalWaitsForTheMailboxesThatPeersKnow(t *testing.T) {
	virtual(t, testSyncAfterARemovalWaitsForTheMailboxesThatPeersKnow)
}

func testSyncAfterARemovalWaitsForTheMailboxesThatPeersKnow(t *testing.T) {
	testrun.Long(t)
	w, _, phone := hinderedAmong(t, 3, func(context.Context) error { time.Sleep(5 * time.Second); return nil })
	w.ok(phone.RemoveDevice("d2"))
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "bank", "new")
}

func TestALargeDepositFollowsAPeerThatIsBehindAFirewall(t *testing.T) {
	virtual(t, testALargeDepositFollowsAPeerThatIsBehindAFirewall)
}

func testALargeDepositFollowsAPeerThatIsBehindAFirewall(t *testing.T) {
	testrun.Long(t)
	w, laptop, phone := hindered(t, func(context.Context) error { return errors.New("prohibited") })
	file := noise(100 << 10)
	_, err := laptop.Attach("bank", "file", bytes.NewReader(file))
	w.ok(err)
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrLocalOnly)
	w.is(phone.Sync(w.context(phone)), keystead.ErrBehind)
	w.expect(phone, "bank", "new")
	w.reopen(phone)
	_ = laptop.Sync(w.context(laptop)) // The file is local-only.
	w.ok(phone.Sync(w.context(phone)))
	w.expectFile(phone, "bank", file)
}

// The phone was last behind the firewall when the laptop had no reason to go further.
func TestTheFurtherMailboxesStayCurrentWhileNobodyNeedsThem(t *testing.T) {
	virtual(t, testTheFurtherMailboxesStayCurrentWhileNobodyNeedsThem)
}

func testTheFurtherMailboxesStayCurrentWhileNobodyNeedsThem(t *testing.T) {
	testrun.Long(t)
	var atHome atomic.Bool
	w, laptop, phone := hindered(t, func(context.Context) error {
		if atHome.Load() {
			return nil
		}
		return errors.New("prohibited")
	})
	for _, password := range []string{"newer", "newest"} {
		atHome.Store(true)
		w.ok(phone.Sync(w.context(phone)))
		w.reopen(phone)
		w.set(laptop, "bank", password)
		w.is(laptop.Sync(w.context(laptop)), keystead.ErrLocalOnly)
		atHome.Store(false)
		w.ok(phone.Sync(w.context(phone)))
		w.expect(phone, "bank", password)
		w.reopen(phone)
	}
}

func TestAMailboxWithoutAPeersSlotDoesNotSpeakForIt(t *testing.T) {
	virtual(t, testAMailboxWithoutAPeersSlotDoesNotSpeakForIt)
}

func testAMailboxWithoutAPeersSlotDoesNotSpeakForIt(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 2)
	laptop := w.create("laptop")
	laptop.Connect()
	mailboxes := w.mailboxesOf(laptop, 2)
	phone := w.blank()
	phone.dialBy(w.refusing(func(addr string) bool { return addr == mailboxes[0] }))
	w.pair(laptop, phone, "phone")
	w.refuse(laptop, mailboxes[1])
	w.leaveNews(phone)
	if err := laptop.Sync(w.context(laptop)); !errors.Is(err, keystead.ErrUnreached) || !strings.Contains(err.Error(), `word from "phone"`) {
		t.Fatalf("Sync returned %v", err)
	}
}

func TestAPairingThatWasCutShortFailsNoSync(t *testing.T) {
	virtual(t, testAPairingThatWasCutShortFailsNoSync)
}

func testAPairingThatWasCutShortFailsNoSync(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	w.ok(all[0].AdmitInVain("tablet"))
	w.converge(all...)
	w.reopen(all[0])
	w.reopen(all[1])
	for _, d := range all {
		w.ok(d.Sync(w.context(d)))
	}
}

func TestANewcomerLeavesWordBeforeItsPairingEnds(t *testing.T) {
	virtual(t, testANewcomerLeavesWordBeforeItsPairingEnds)
}

func testANewcomerLeavesWordBeforeItsPairingEnds(t *testing.T) {
	w := newWorld(t, 1, 2)
	laptop, phone := w.create("laptop"), w.blank()
	laptop.Connect()
	// The mailboxes are further away than the relay.
	mailboxes := w.mailboxesOf(laptop, 2)
	phone.dialBy(w.refusing(func(addr string) bool {
		if slices.Contains(mailboxes, addr) {
			time.Sleep(300 * time.Millisecond)
		}
		return false
	}))
	w.ok(w.pair(laptop, phone, "phone").Close())
	w.ok(laptop.Sync(w.context(laptop)))
}

func TestAHungMailboxCostsASyncItsWaitAndNoMore(t *testing.T) {
	virtual(t, testAHungMailboxCostsASyncItsWaitAndNoMore)
}

func testAHungMailboxCostsASyncItsWaitAndNoMore(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 3)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	hung := w.mailboxesOf(laptop, 3)[0]
	phone.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == hung {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return w.dial(ctx, network, addr)
	})
	w.reopen(phone)
	w.leaveNews(laptop)
	ctx := w.context(phone)
	w.ok(phone.Sync(ctx))
	w.ok(ctx.Err())
	w.expect(phone, "bank", "new")

	// Nor does it fail a Sync whose time is up before that wait is.
	w.reopen(phone)
	w.reopen(laptop)
	w.set(laptop, "bank", "newer")
	w.is(w.takeTurns(laptop), keystead.ErrLocalOnly)
	w.eventually("a short Sync that succeeds", func() bool { // On a busy machine, the other two may take that long.
		w.reopen(phone)
		short, cancel := context.WithTimeout(w.context(phone), time.Second)
		defer cancel()
		return phone.Sync(short) == nil
	})
	w.expect(phone, "bank", "newer")
}

func TestAMailboxOfAnEarlierListDoesNotSpeakForAListOfRelays(t *testing.T) {
	virtual(t, testAMailboxOfAnEarlierListDoesNotSpeakForAListOfRelays)
}

func testAMailboxOfAnEarlierListDoesNotSpeakForAListOfRelays(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.ok(laptop.ReplaceServers(newWorld(t, 1, 0).list))
	w.set(laptop, "bank", "old")
	w.eventually("the phone has the list", func() bool { _, err := phone.Get("bank"); return err == nil })
	w.ok(phone.Sync(w.context(phone)))
	w.ok(laptop.Close())
	w.shiftClock(phone).Store(int64(24 * time.Hour)) // A visit to the earlier list is due.
	if err := phone.Sync(w.context(phone)); !errors.Is(err, keystead.ErrUnreached) {
		t.Fatalf("with no mailbox that its peer uses, Sync returned %v", err)
	}
}

func TestAMailboxOfAnEarlierListDoesNotEndTheWaitForABusyPeer(t *testing.T) {
	virtual(t, testAMailboxOfAnEarlierListDoesNotEndTheWaitForABusyPeer)
}

func testAMailboxOfAnEarlierListDoesNotEndTheWaitForABusyPeer(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	var busyUntil atomic.Int64
	laptop.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := w.dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return lateConn{conn, &busyUntil}, nil
	})
	w.reopen(laptop)
	laptop.Connect()
	w.ok(laptop.ReplaceServers(newWorld(t, 1, 0).list))
	w.set(laptop, "bank", "old")
	w.eventually("the phone has the list", func() bool { _, err := phone.Get("bank"); return err == nil })
	w.ok(phone.Sync(w.context(phone)))
	w.shiftClock(phone).Store(int64(24 * time.Hour)) // A visit to the earlier list is due.
	busyUntil.Store(time.Now().Add(400 * time.Millisecond).UnixNano())
	w.ok(phone.Sync(w.context(phone)))
}

func TestSyncWaitsForAPeerThatCameJustAfterItsGreeting(t *testing.T) {
	virtual(t, testSyncWaitsForAPeerThatCameJustAfterItsGreeting)
}

func testSyncWaitsForAPeerThatCameJustAfterItsGreeting(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	var moved atomic.Bool
	phoneDials := sync.OnceValue(func() time.Time { return time.Now().Add(300 * time.Millisecond) }) // By then its Sync has begun.
	for d, late := range map[*device]time.Duration{phone: 0, laptop: 20 * time.Millisecond} {
		d.dialBy(w.refusing(func(string) bool {
			if moved.Load() {
				time.Sleep(time.Until(phoneDials()))
				time.Sleep(late)
			}
			return false
		}))
		w.reopen(d)
		d.Connect()
	}
	w.set(laptop, "mail", "first")
	w.converge(all...)
	moved.Store(true)
	w.ok(laptop.ReplaceServers(newWorld(t, 1, 0).list))
	w.set(laptop, "bank", "old")
	w.eventually("the phone has the list", func() bool { _, err := phone.Get("bank"); return err == nil })
	w.ok(phone.Sync(w.context(phone)))
}

// lateConn writes nothing before a time, as a busy device does not.
type lateConn struct {
	net.Conn
	until *atomic.Int64
}

func (c lateConn) Write(p []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, c.until.Load())))
	return c.Conn.Write(p)
}

// mailboxesOf returns the addresses of the mailboxes that a device keeps open, once there are so many paths to them.
func (w *world) mailboxesOf(d *device, count int) (addrs []string) {
	w.Helper()
	w.eventually("the usual mailboxes are in use", func() bool {
		addrs = nil
		for _, p := range w.status(d).Paths {
			if p.Role == "mailbox" && p.Up && !p.Standby {
				addrs = append(addrs, p.Addr)
			}
		}
		return len(addrs) == count
	})
	return addrs
}

// The two are at different places, of which neither is the first. Only the mailboxes at home join them.
func TestSyncAcrossASecondRemovalWaitsForTheMailboxAtHome(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, reader := range []string{"the remover", "its peer"} {
		subtest(t, reader, func(t *testing.T) {
			w := newWorld(t, 1, 16)
			all := w.fleet(4)
			laptop, phone := all[0], all[1]
			slow := w.mailboxesOf(laptop, 3)
			w.ok(all[2].Close())
			w.ok(laptop.RemoveDevice("d2"))
			w.converge(laptop, phone, all[3])
			w.ok(all[3].Close())
			// The visits home that follow a removal come to an end.
			clocks := []*atomic.Int64{w.shiftClock(laptop), w.shiftClock(phone)}
			for _, ahead := range []time.Duration{time.Minute, 2 * time.Minute} {
				for i, d := range all[:2] {
					clocks[i].Store(int64(ahead))
					w.ok(d.Sync(w.context(d)))
				}
			}
			w.ok(laptop.RemoveDevice("d3"))
			from, to := laptop, phone
			if reader == "the remover" {
				from, to = phone, laptop
				phone.Connect()
				slow = w.mailboxesOf(phone, 4)
			}
			w.set(from, "bank", "new")
			if err := from.Sync(w.context(from)); !errors.Is(err, keystead.ErrLocalOnly) {
				t.Fatalf("the writer's Sync returned %v", err)
			}
			w.ok(from.Close())
			to.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
				if slices.Contains(slow, addr) {
					time.Sleep(5 * time.Second)
				}
				return w.dial(ctx, network, addr)
			})
			w.reopen(to)
			if err := to.Sync(w.context(to)); err == nil {
				w.expect(to, "bank", "new")
			} else if !errors.Is(err, keystead.ErrUnreached) && !errors.Is(err, keystead.ErrLocalOnly) {
				t.Fatal(err)
			}
		})
	}
}

func TestASyncThatAPeerHasAnsweredWaitsOnceForASleeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const trip = 100 * time.Millisecond
		c := newCommunity(t, 3, 4)
		all := c.devices(3)
		c.takeTurns(all...)
		site := c.network().NewSite(trip / 2)
		all[0].options.Network.Dial, all[0].options.Network.DialUDP = site.Dial, site.Dial
		c.reopen(all[0])
		all[1].Connect()
		var took time.Duration
		for range 2 { // The first gets any ticket that it lacks.
			time.Sleep(3 * time.Minute)
			began := time.Now()
			c.sync(all[0])
			took = time.Since(began)
		}
		if took > 7*trip {
			t.Errorf("it took %v", took)
		}
	})
}
