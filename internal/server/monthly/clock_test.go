package monthly

import (
	"testing"
	"time"
)

func TestNoMonthsCountIsLostToAStartWithAWrongClock(t *testing.T) {
	c := config(t)
	serve := func(month time.Month, bytes int) int64 {
		c.Now = func() time.Time { return time.Date(2027, month, 10, 0, 0, 0, 0, time.UTC) }
		m := open(t, c)
		m.add(bytes)
		shut(t, m)
		return m.Used()
	}
	for i, step := range []struct {
		month time.Month
		bytes int
		want  int64
	}{
		{time.January, 900, 900},
		{time.June, 50, 50}, // The clock is ahead.
		{time.January, 0, 950},
		{time.February, 70, 70},
		{time.January, 5, 1025}, // It is behind, which looks the same.
		{time.February, 0, 75},
		{time.March, 0, 0},
	} {
		if got := serve(step.month, step.bytes); got != step.want {
			t.Errorf("start %d, in %v, counts %d, want %d", i, step.month, got, step.want)
		}
	}
}

func TestTrafficUnderAClockThatIsBehindCountsForThisMonth(t *testing.T) {
	c := config(t)
	var m *Meter
	for _, day := range []int{31, 41, 20, 42} { // of the year
		c.Now = func() time.Time { return time.Date(2027, time.January, day, 0, 0, 0, 0, time.UTC) }
		m = open(t, c)
		m.add(100)
		shut(t, m)
	}
	if m.Used() != 300 {
		t.Errorf("February counts %d", m.Used())
	}
}

func TestAClockThatCrossesAMonthsEndBothWaysLosesNoTraffic(t *testing.T) {
	const february = 31 * day
	for name, c := range map[string]struct {
		starts []time.Duration // since the year began
		least  int64
	}{
		"a fast one is put right": {[]time.Duration{30 * day, february, 24 * day}, 300},
		"a slow one runs on":      {[]time.Duration{30 * day, february, 24 * day, february - time.Minute, february}, 400},
	} {
		config := config(t)
		var m *Meter
		for _, start := range c.starts {
			config.Now = func() time.Time { return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).Add(start) }
			m = open(t, config)
			m.add(100)
			shut(t, m)
		}
		if m.Used() < c.least {
			t.Errorf("if %s, the count is %d", name, m.Used())
		}
	}
}
