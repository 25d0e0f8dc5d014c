package keystead_test

import (
	"context"
	"net"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) findsStale(d *device) {
	w.Helper()
	if f := found(d, keystead.FindingStale); f == nil || f.Resolved {
		w.Fatalf("no peer is stale: %+v", d.Findings())
	}
}

func TestAnAlwaysOnDevicesSilenceCountsFromWhenItLastSpoke(t *testing.T) {
	virtual(t, testAnAlwaysOnDevicesSilenceCountsFromWhenItLastSpoke)
}

func testAnAlwaysOnDevicesSilenceCountsFromWhenItLastSpoke(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, nas := all[0], all[1]
	clock := w.shiftClock(laptop)
	nas.options.AlwaysOn = true
	w.reopen(nas)
	w.leaveNews(nas)
	clock.Store(int64(60 * time.Hour))
	w.ok(laptop.Sync(w.context(laptop)))
	w.findsStale(laptop)
}

func TestAClockThatWasAheadAtAPairingDoesNotStopStale(t *testing.T) {
	virtual(t, testAClockThatWasAheadAtAPairingDoesNotStopStale)
}

func testAClockThatWasAheadAtAPairingDoesNotStopStale(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop := w.create("laptop")
	clock := w.shiftClock(laptop)
	clock.Store(int64(365 * 24 * time.Hour))
	phone := w.pair(laptop, w.blank(), "phone")
	clock.Store(0)
	w.ok(laptop.WaitSynced(w.context(laptop), w.set(laptop, "bank", "new")))
	w.ok(phone.Close())
	clock.Store(int64(20 * 24 * time.Hour))
	w.ok(laptop.Sync(w.context(laptop)))
	w.findsStale(laptop)
}

func TestServersThatHangDoNotStopStale(t *testing.T) { virtual(t, testServersThatHangDoNotStopStale) }

func testServersThatHangDoNotStopStale(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop := w.fleet(2)[0]
	laptop.dialBy(func(ctx context.Context, _, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() })
	w.shiftClock(laptop).Store(int64(4 * 24 * time.Hour))
	short, cancel := context.WithTimeout(w.context(laptop), 200*time.Millisecond)
	defer cancel()
	w.is(laptop.Sync(short), keystead.ErrUnreached)
	w.findsStale(laptop)
}
