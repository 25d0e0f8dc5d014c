package keystead_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestWaitSyncedPushesBeforeItGoesOffline(t *testing.T) {
	virtual(t, testWaitSyncedPushesBeforeItGoesOffline)
}

func testWaitSyncedPushesBeforeItGoesOffline(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	nas := w.blank()
	nas.options.Network.NoPush = true
	w.pair(w.laptop, nas, "d2").Connect()
	w.laptop.Disconnect()
	w.wake(w.next())
	w.ok(w.laptop.Sync(w.context(w.laptop)))
	for len(w.bodies) > 0 {
		w.next()
	}
	w.ok(w.laptop.WaitSynced(w.context(w.laptop), w.set(w.laptop, "bank", "one")))
	w.ok(w.laptop.Close())
	w.next()
}

func TestWhatAnEarlierIdentityWroteIsPushed(t *testing.T) {
	virtual(t, testWhatAnEarlierIdentityWroteIsPushed)
}

func testWhatAnEarlierIdentityWroteIsPushed(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	w.laptop.Disconnect()
	w.set(w.laptop, "bank", "one")
	w.ok(w.laptop.Renew("renewed", passphrase, true))
	for len(w.bodies) > 0 {
		w.next()
	}
	_ = w.laptop.Sync(w.context(w.laptop))
	w.wake(w.next())
	w.reopen(w.phone)
	w.expect(w.phone, "bank", "one")
}

func TestAHolderWakesAPhoneThatTheAuthorCannot(t *testing.T) {
	virtual(t, testAHolderWakesAPhoneThatTheAuthorCannot)
}

func testAHolderWakesAPhoneThatTheAuthorCannot(t *testing.T) { holderWakesAPhone(t, 30*time.Second) }

func TestAHolderThatSyncsOnceWakesAPhone(t *testing.T) {
	virtual(t, testAHolderThatSyncsOnceWakesAPhone)
}

func testAHolderThatSyncsOnceWakesAPhone(t *testing.T) { holderWakesAPhone(t, 0) }

func holderWakesAPhone(t *testing.T, after time.Duration) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	author := w.blank()
	author.options.Network.NoPush = true
	w.pair(w.laptop, author, "d2").Connect()
	w.laptop.Disconnect()
	w.wake(w.next())
	w.ok(w.laptop.Sync(w.context(w.laptop)))
	for len(w.bodies) > 0 {
		w.next()
	}
	var ahead atomic.Int64
	w.laptop.options.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	w.reopen(w.laptop)
	w.laptop.Connect()
	w.set(author, "bank", "one")
	w.converge(author, w.laptop)

	ahead.Store(int64(after))
	if w.ok(w.laptop.Sync(w.context(w.laptop))); after == 0 {
		w.laptop.Disconnect()
	}
	if changed, _, _ := w.wakeOffline(w.next()); !changed {
		t.Fatal("the push did not carry the edit")
	}
}

func TestAPhoneThatLacksAnAttachmentIsPushedToAgain(t *testing.T) {
	virtual(t, testAPhoneThatLacksAnAttachmentIsPushedToAgain)
}

func testAPhoneThatLacksAnAttachmentIsPushedToAgain(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	w.set(w.laptop, "passport", "one")
	w.wake(w.next())
	w.laptop.Disconnect()
	w.ok(w.laptop.Sync(w.context(w.laptop)))
	for len(w.bodies) > 0 {
		w.next()
	}
	w.laptop.Connect()
	edit, err := w.laptop.Attach("passport", "scan", bytes.NewReader(make([]byte, 500_000)))
	w.ok(err)
	if changed, _, _ := w.wakeOffline(w.next()); !changed {
		t.Fatal("the push did not carry the edit")
	}
	var bundle bytes.Buffer
	w.reopen(w.phone)
	w.ok(w.phone.WriteBundle(&bundle, false))
	w.ok(w.phone.Close())
	w.ok(w.laptop.ReadBundle(&bundle))

	w.laptop.options.Now = func() time.Time { return time.Now().Add(time.Minute) }
	w.reopen(w.laptop)
	w.laptop.Connect()
	w.wake(w.next())
	w.ok(w.laptop.WaitSynced(w.context(w.laptop), edit))
}

func TestAnEndpointThatARemovedDeviceKnowsStaysStale(t *testing.T) {
	virtual(t, testAnEndpointThatARemovedDeviceKnowsStaysStale)
}

func testAnEndpointThatARemovedDeviceKnowsStaysStale(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	w.pair(w.laptop, w.blank(), "d2")
	w.ok(w.laptop.RemoveDevice("d2"))
	w.reopen(w.phone)
	w.phone.Connect()
	w.converge(w.laptop, w.phone)
	same, head := keystead.PushSubscription{Endpoint: w.service.URL + "/secret"}, w.status(w.phone).Head
	w.ok(w.phone.Subscribe(same))
	if state := w.status(w.phone); state.Devices[1].Push != keystead.PushStale || state.Head != head {
		t.Fatalf("the same subscription was signed again, and is %q", state.Devices[1].Push)
	}
	w.ok(w.phone.Unsubscribe())
	w.ok(w.phone.Subscribe(same))
	if push := w.status(w.phone).Devices[1].Push; push != keystead.PushStale {
		t.Fatalf("after a pause the endpoint is %q", push)
	}
}

// forgettable is a connection that carries nothing once a NAT has forgotten it.
type forgettable struct {
	net.Conn
	born int32
	era  *atomic.Int32
}

func (c forgettable) Write(p []byte) (int, error) {
	if c.era.Load() != c.born {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestSyncOutlastsConnectionsThatHaveDied(t *testing.T) {
	testrun.Long(t)
	subtest(t, "to a mailbox", func(t *testing.T) { syncOnDeadConnections(t, 1) })
	subtest(t, "to a relay alone", func(t *testing.T) { syncOnDeadConnections(t, 0) })
}

func syncOnDeadConnections(t *testing.T, mailboxes int) {
	w := newWorld(t, 1, mailboxes)
	all := w.fleet(2)
	if mailboxes > 0 {
		w.ok(all[1].Close())
	}
	var era atomic.Int32
	d := all[0]
	d.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := w.dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return forgettable{conn, era.Load(), &era}, nil
	})
	w.reopen(d)
	d.Connect()
	w.ok(d.Sync(w.context(d)))
	era.Add(1)
	w.ok(d.Sync(w.context(d)))
}

func TestAHoldersOwnOldNewsDoesNotHideAnothersEdit(t *testing.T) {
	virtual(t, testAHoldersOwnOldNewsDoesNotHideAnothersEdit)
}

func testAHoldersOwnOldNewsDoesNotHideAnothersEdit(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	author := w.blank()
	author.options.Network.NoPush = true
	w.pair(w.laptop, author, "d2").Connect()
	var ahead atomic.Int64
	w.laptop.options.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	w.reopen(w.laptop)
	w.laptop.Connect()
	pass := func(d time.Duration) {
		ahead.Add(int64(d))
		w.ok(w.laptop.Sync(w.context(w.laptop)))
	}
	w.set(w.laptop, "own", "missed")
	w.converge(author, w.laptop)
	for range 4 { // until its repeats are used up
		pass(time.Hour)
	}
	for len(w.bodies) > 0 {
		w.next()
	}
	w.set(author, "bank", "one")
	w.converge(author, w.laptop)
	pass(30 * time.Second)
	w.wake(w.next())
	w.phoneHas("bank", "one")
}
