package keystead_test

import (
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestADeviceThatNeverGoesOnlineWarnsOfItsPeersSilence(t *testing.T) {
	virtual(t, testADeviceThatNeverGoesOnlineWarnsOfItsPeersSilence)
}

func testADeviceThatNeverGoesOnlineWarnsOfItsPeersSilence(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop, phone := w.twoWithABank()
	w.ok(phone.Close())
	w.ok(w.takeTurns(laptop))
	w.reopen(laptop)
	w.quiet(laptop)
	w.shiftClock(laptop).Store(int64(10 * 24 * time.Hour))
	w.reopen(laptop)
	stale := found(laptop, keystead.FindingStale)
	if stale == nil || len(w.status(laptop).Warnings) != 1 {
		t.Fatal("the phone has been silent for ten days, and is not stale")
	}
	w.ok(laptop.Acknowledge(stale.ID))
	w.reopen(laptop)
	w.quiet(laptop)
}
