package keystead_test

import (
	"slices"
	"testing"
	"time"
)

// A mailbox that goes on showing last week's slot looks just like one whose writer is in a drawer.
func TestAnOldSlotDoesNotSpeakForAStalePeer(t *testing.T) {
	for name, c := range map[string]struct {
		writtenAfter time.Duration
		unheard      []string
	}{
		"the slot is four days old": {0, []string{"d1"}},
		"the slot is an hour old":   {95 * time.Hour, nil},
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 3)
			laptop, phone := w.twoWithABank()
			w.ok(laptop.Close())
			w.shiftClock(phone).Store(int64(c.writtenAfter))
			w.leaveNews(phone)
			w.shiftClock(laptop).Store(int64(96 * time.Hour))
			w.ok(laptop.Sync(w.context(laptop)))
			w.findsStale(laptop)
			if report := laptop.LastSync(); !slices.Equal(report.Unheard, c.unheard) {
				t.Errorf("the sync names %q as unheard, and not %q", report.Unheard, c.unheard)
			}
		})
	}
}
