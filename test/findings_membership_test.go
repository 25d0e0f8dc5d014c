package keystead_test

import (
	"strings"
	"testing"
	"time"
)

func TestAPairingHasBothItsDates(t *testing.T) { virtual(t, testAPairingHasBothItsDates) }

func testAPairingHasBothItsDates(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.shiftClock(laptop).Store(int64(time.Hour)) // It hears an hour later.
	w.pair(phone, w.blank(), "tablet")
	laptop.Connect()
	w.eventually("the laptop has the time at which it heard, and that of the pairing", func() bool {
		for _, f := range laptop.Findings() {
			if strings.Contains(f.What, `paired "tablet"`) {
				return f.Last.Sub(f.Dated).Round(time.Hour) == time.Hour
			}
		}
		return false
	})
}
