package keystead_test

import (
	"testing"

	"keystead.example/keystead"
)

func TestConnectAndSyncFetchesAndStaysConnected(t *testing.T) {
	virtual(t, testConnectAndSyncFetchesAndStaysConnected)
}

func testConnectAndSyncFetchesAndStaysConnected(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop, phone := w.takingTurns()
	w.set(laptop, "bank", "before")
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrLocalOnly)
	w.ok(phone.ConnectAndSync(w.context(phone)))
	w.expect(phone, "bank", "before")
	laptop.Connect()
	w.set(laptop, "bank", "after")
	w.converge(laptop, phone)
	w.expect(phone, "bank", "after")
}
