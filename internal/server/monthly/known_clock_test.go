package monthly

import (
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
)

func TestTheCountOutlivesAFastClockThatRunsOverTheMonthsEnd(t *testing.T) {
	c := config(t)
	var m *Meter
	for _, day := range []int{31, 32, 25} { // of the year
		c.Now = func() time.Time { return time.Date(2027, time.January, day, 0, 0, 0, 0, time.UTC) }
		m = open(t, c)
		m.add(100)
		shut(t, m)
	}
	var wrong error
	if m.Used() < 300 {
		wrong = fmt.Errorf("January counts %d", m.Used())
	}
	knownbug.Shows(t, "a-fast-clock-runs-over-a-months-end", wrong)
}
