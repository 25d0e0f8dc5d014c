package gauge

import (
	"testing"
	"time"
)

// ask sends some bytes to a server, and returns the time of its answer.
func ask(l *Link, size int, took, least, now time.Duration) time.Duration {
	stamp := l.Stamp(now)
	l.Sent(size, now)
	l.ServerAnswered(stamp, took, least, now+took)
	return now + took
}

func TestALinkIsNarrowOnlyIfRoundTripsHaveGrownUnderLoad(t *testing.T) {
	for _, c := range []struct {
		name        string
		least, took time.Duration
		size        int
		narrow      bool
	}{
		{"a queue", 50 * ms, 1200 * ms, 10_000, true},
		{"distance", 600 * ms, 1200 * ms, 10_000, false},
		{"a queue at a distance", 600 * ms, 3 * time.Second, 20_000, true},
		{"a slow server", 50 * ms, 4 * time.Second, 300, false},
	} {
		var l Link
		l.SetDistance(c.least)
		if now := ask(&l, c.size, c.took, c.least, began); l.Narrow(now) != c.narrow {
			t.Errorf("%s: narrow is %v", c.name, !c.narrow)
		}
	}
}

func TestOnlyAnAnswerNearTheLeastEndsIt(t *testing.T) {
	for _, c := range []struct {
		name                  string
		distance, least, took time.Duration
		peer, narrow          bool
	}{
		{"a far server", 600 * ms, 600 * ms, 620 * ms, false, false},
		{"a far peer", 600 * ms, 1200 * ms, 1250 * ms, true, false},
		{"a server that was slow from the start", 50 * ms, 900 * ms, 900 * ms, false, true},
		{"a peer whose every answer has queued", 50 * ms, 900 * ms, 900 * ms, true, true},
	} {
		var l Link
		l.SetDistance(c.distance)
		now := ask(&l, 30_000, 4*time.Second, c.distance, began) + ms
		if c.peer {
			l.PeerAnswered(c.took, c.least, now)
		} else {
			now = ask(&l, 200, c.took, c.least, now)
		}
		if l.Narrow(now) != c.narrow {
			t.Errorf("%s: narrow is %v", c.name, !c.narrow)
		}
	}
}

func TestAJamNeedsAnOverdueAnswer(t *testing.T) {
	for _, c := range []struct {
		distance, waited time.Duration
		jammed           bool
	}{
		{50 * ms, 500 * ms, false},
		{50 * ms, time.Second, true},
		{600 * ms, 1500 * ms, false},
		{600 * ms, 2 * time.Second, true},
		{50 * ms, LongestJam, false},
	} {
		var l Link
		l.SetDistance(c.distance)
		l.Sent(200_000, began)
		now := began + c.waited
		if l.Jammed(now) != c.jammed {
			t.Errorf("%+v", c)
		}
		if l.Confirmed(began, now); l.Jammed(now) {
			t.Errorf("%+v: still jammed once all is confirmed", c)
		}
	}
}
