package clock

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/sync/schedule/tuning"
)

const now, second = time.Hour, time.Second

func TestZeroIsNoTime(t *testing.T) {
	for _, c := range []struct {
		name           string
		at, while      time.Duration
		passed, within bool
	}{
		{"none", 0, 2 * now, false, false},
		{"now", now, second, true, true},
		{"just inside", now - second + 1, second, true, true},
		{"a whole while ago", now - second, second, true, false},
		{"still to come", now + 1, second, false, true},
	} {
		clock, last := Clock{Now: now}, c.at
		if passed, within := clock.Passed(c.at), clock.Within(c.at, c.while); passed != c.passed || within != c.within {
			t.Errorf("%s: passed %v, within %v", c.name, passed, within)
		}
		if due := clock.Throttle(&last, c.while); due == c.within || due && last != now || !due && last != c.at {
			t.Errorf("%s: the throttle says %v, and leaves %v", c.name, due, last)
		}
		if after := After(c.at, c.while); (after == 0) != (c.at == 0) {
			t.Errorf("%s: a while after is %v", c.name, after)
		}
	}
}

func TestSoonerNeverPutsOff(t *testing.T) {
	for _, c := range []struct {
		name                   string
		deadline, within, want time.Duration
		again                  bool
	}{
		{"none yet", 0, second, now + second, false},
		{"a later one", now + 2*second, second, now + second, false},
		{"an earlier one", now + 1, second, now + 1, false},
		{"at once", now + second, 0, now, true},
		{"already due", now, 0, now, false},
	} {
		clock := Clock{Now: now}
		if clock.Sooner(&c.deadline, c.within); c.deadline != c.want || clock.Again != c.again {
			t.Errorf("%s: at %v, again %v", c.name, c.deadline, clock.Again)
		}
	}
}

func TestRetriesDoubleWithinBounds(t *testing.T) {
	var r Retry
	for i, want := range []time.Duration{2 * second, 4 * second, 8 * second, 10 * second, 10 * second} {
		if r.BackOff(now, 2*second, 10*second); r.At != now+want {
			t.Errorf("attempt %d comes after %v, want %v", i, r.At-now, want)
		}
	}
}

func TestLagIsBoundedAndForgotten(t *testing.T) {
	for _, c := range []struct {
		name         string
		wakeAt, want time.Duration
	}{
		{"the first flush", 0, 0},
		{"input before the timer", now + second, 0},
		{"a late timer", now - second, second},
		{"a pause", now - time.Minute, tuning.LiveFor},
	} {
		clock := Clock{Now: now, WakeAt: c.wakeAt}
		if late := clock.NoteLag(); late != c.want || clock.Lag() != c.want {
			t.Errorf("%s: late by %v, lag %v", c.name, late, clock.Lag())
		}
		if clock.Now += tuning.LateFor; clock.Lag() != 0 {
			t.Errorf("%s: the lag is never forgotten", c.name)
		}
	}
}
