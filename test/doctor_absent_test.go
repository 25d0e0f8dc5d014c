package keystead_test

import (
	"testing"
	"time"
)

func TestDoctorDoesNotWaitForAnAbsentPeer(t *testing.T) {
	virtual(t, testDoctorDoesNotWaitForAnAbsentPeer)
}

func testDoctorDoesNotWaitForAnAbsentPeer(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	laptop, phone, absent := all[0], all[1], all[2]
	laptop.Connect()
	phone.Connect()
	absent.Disconnect()
	time.Sleep(3 * time.Minute)
	w.set(laptop, "bank", "new")
	time.Sleep(time.Minute)
	start := time.Now()
	laptop.Doctor(t.Context())
	if took := time.Since(start); took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
}
