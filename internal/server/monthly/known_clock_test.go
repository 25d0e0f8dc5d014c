package monthly

import (
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
)

func TestTheCountOutlivesAStartWithAClockThatIsAhead(t *testing.T) {
	run := func(ahead time.Duration) error {
		c := config(t)
		start := func(skew time.Duration) *Meter {
			c.Now = func() time.Time { return time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC).Add(skew) }
			return open(t, c)
		}
		m := start(0)
		m.add(960_000)
		shut(t, m)
		shut(t, start(ahead))
		m = start(0)
		if shut(t, m); m.Used() < 960_000 {
			return fmt.Errorf("with the clock put right, the count is %d", m.Used())
		}
		return nil
	}
	if err := run(day); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "a-fast-clock-zeroes-the-monthly-count", run(31*day))
}
