package keystead_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Erasing that has waited for room falls due just as the bundle is written, and ends the lease of counters.
func TestACrashAfterABundleRaisesNoAlarm(t *testing.T) {
	virtual(t, testACrashAfterABundleRaisesNoAlarm)
}

func testACrashAfterABundleRaisesNoAlarm(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, nas := w.create("laptop"), w.blank()
	laptop.Connect()
	var free atomic.Int64
	free.Store(reserve/2 + 100<<10)
	nas.hooks.DiskSpace = func() (int64, int64) { return free.Load(), 64 << 20 }
	clock := w.shiftClock(nas)
	w.pair(laptop, nas, "nas")
	w.set(laptop, "large", strings.Repeat("x", 200<<10))
	w.converge(laptop, nas)
	w.purgeAndErase([]*device{laptop, nas}, "large")
	w.converge(laptop, nas)
	nas.Disconnect()

	free.Store(reserve)
	clock.Store(int64(2 * time.Minute)) // The next step notices the jump, and does its upkeep.
	var bundle bytes.Buffer
	w.ok(nas.WriteBundle(&bundle, false))
	if w.atticFiles(nas) == nil {
		t.Fatal("writing the bundle has not erased the history")
	}
	nas.hooks.Crash()
	w.ok(laptop.ReadBundle(&bundle))
	w.reopen(nas)
	w.ok(nas.Sync(w.context(nas)))
	if f := found(nas, "restored"); f != nil {
		t.Fatalf("the NAS has lost nothing, and raises %+v", f)
	}
}
