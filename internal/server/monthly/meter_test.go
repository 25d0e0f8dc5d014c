package monthly

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const day = 24 * time.Hour

func config(t *testing.T) Config {
	return Config{Cap: 1_000_000, FirstDay: 1, File: filepath.Join(t.TempDir(), "traffic"), Now: time.Now, Logger: slog.New(slog.DiscardHandler)}
}

func open(t *testing.T, c Config) *Meter {
	t.Helper()
	m, err := Open(c)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func shut(t *testing.T, m *Meter) {
	t.Helper()
	if err := m.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestStagesComeInTurnAndEndWithTheMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // It begins on the first of January.
		c := config(t)
		c.FirstDay = 15
		m := open(t, c)
		defer shut(t, m)
		for i, at := range []int64{850_000, 950_000, 990_000} {
			if m.add(int(at - 1 - m.Used())); m.Stage() != Stage(i) {
				t.Fatalf("stage %d at %d", m.Stage(), m.Used())
			}
			changed := m.Changed()
			if m.add(1); m.Stage() != Stage(i+1) {
				t.Fatalf("stage %d at %d", m.Stage(), m.Used())
			}
			<-changed
		}
		if time.Sleep(14*day - time.Minute); m.Stage() != Shut {
			t.Error("the month ended early")
		}
		if time.Sleep(3 * time.Minute); m.Stage() != Ample || m.Used() != 0 {
			t.Errorf("the next month begins at stage %d with %d", m.Stage(), m.Used())
		}
	})
}

func TestACrashForgetsNothingAndWastesLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := config(t)
		m := open(t, c)
		defer shut(t, m)
		for range 20 {
			m.add(333)
			synctest.Wait()
			data, _ := os.ReadFile(c.File)
			if r, err := parse(data); err != nil || r.Bytes < m.Used() || r.Bytes > m.Used()+2002 {
				t.Fatalf("at %d the file has %s: %v", m.Used(), data, err)
			}
		}
	})
}

func TestARestart(t *testing.T) {
	march := time.Date(2027, 3, 20, 0, 0, 0, 0, time.UTC)
	for name, r := range map[string]struct {
		later time.Duration
		limit int64
		used  int64
		stage Stage
	}{
		"in the same month":     {11 * day, 1_000_000, 960_000, Spent},
		"in the next":           {12 * day, 1_000_000, 0, Ample},
		"with the clock behind": {-400 * day, 1_000_000, 960_000, Spent},
		"with a higher cap":     {0, 2_000_000, 960_000, Ample},
	} {
		c := config(t)
		c.Now = func() time.Time { return march }
		m := open(t, c)
		m.add(960_000)
		shut(t, m)
		for _, now := range []time.Time{march.Add(r.later), march.Add(max(r.later, 0))} {
			c.Now, c.Cap = func() time.Time { return now }, r.limit
			if m = open(t, c); m.Used() != r.used || m.Stage() != r.stage {
				t.Errorf("%s: %d at stage %d", name, m.Used(), m.Stage())
			}
			shut(t, m)
		}
	}
}

func TestAClockThatIsPutRightBeginsNoMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, synchronised := config(t), time.Now().Add(30*time.Second)
		m := open(t, c)
		m.add(960_000)
		shut(t, m)
		c.Now = func() time.Time {
			if time.Now().Before(synchronised) {
				return time.Now().Add(-10 * day)
			}
			return time.Now()
		}
		m = open(t, c)
		defer shut(t, m)
		if time.Sleep(time.Hour); m.Used() != 960_000 {
			t.Errorf("the count is %d", m.Used())
		}
	})
}

func TestMonthsTurnAfterAClockThatWasFarAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := config(t)
		if err := os.WriteFile(c.File, []byte(`{"since":"2099-01-01T00:00:00Z","bytes":999999}`), 0o600); err != nil {
			t.Fatal(err)
		}
		m := open(t, c)
		defer shut(t, m)
		if time.Sleep(32 * day); m.Stage() != Ample {
			t.Error("it is shut for good")
		}
	})
}

func TestADamagedFileIsNamed(t *testing.T) {
	for _, text := range []string{"", "{}", `{"since":"2027-01-01T00:00:00Z","bytes":-1}`} {
		c := config(t)
		if err := os.WriteFile(c.File, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(c); err == nil || !strings.Contains(err.Error(), c.File) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"since":"2027-01-01T00:00:00Z","bytes":5}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := parse(data)
		if err != nil {
			return
		}
		r.Since = r.Since.UTC()
		if data, err = json.Marshal(r); err != nil {
			return // a year that its time zone has pushed out of range
		}
		if again, err := parse(data); err != nil || again.Bytes != r.Bytes || !again.Since.Equal(r.Since) {
			t.Errorf("%+v became %+v: %v", r, again, err)
		}
	})
}

func TestAnotherFirstDayKeepsTheCountUntilThatDay(t *testing.T) {
	for first, ends := range map[int]time.Duration{2: 24 * day, 15: 6 * day} {
		now, c := time.Date(2027, 3, 9, 0, 0, 0, 0, time.UTC), config(t)
		c.Now = func() time.Time { return now }
		m := open(t, c)
		m.add(5000)
		shut(t, m)
		c.FirstDay = first
		for _, step := range []struct {
			later time.Duration
			want  int64
		}{{0, 5000}, {ends - time.Hour, 5000}, {time.Hour, 0}} {
			now = now.Add(step.later)
			if m = open(t, c); m.Used() != step.want {
				t.Errorf("with day %d, the count on %v is %d", first, now, m.Used())
			}
			shut(t, m)
		}
	}
}
