// Package monthly counts a server's traffic against a monthly cap, and says how much service that leaves.
// The count is in a file, and is written ahead, so that a crash forgets none of it. See journal/monthly-cap.md.
package monthly

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/wholefile"
)

// Stage is how much of the cap has been used.
type Stage int32

// The stages, in the order in which they come.
const (
	Ample Stage = iota
	// Low serves as ever, and tells devices to find stand-ins.
	Low
	// Spent only tells each device why it is not served.
	Spent
	// Shut sends nothing, since even refusals are traffic.
	Shut
)

// begins says at how many thousandths of the cap each stage does. The rest is for what is under way.
var begins = [...]int64{Low: 850, Spent: 950, Shut: 990}

// writtenAhead is the part of the cap that the file is kept ahead by, and so the most that a crash wastes.
const writtenAhead = 500

// Config sets up a Meter. All of it is required.
type Config struct {
	Cap int64 // bytes, in and out together
	// FirstDay is the day on which each month begins, at midnight UTC: from 1 to 28.
	FirstDay int
	File     string
	Now      func() time.Time
	Logger   *slog.Logger
}

// count is one month's traffic.
type count struct {
	Since time.Time `json:"since"`
	Bytes int64     `json:"bytes"`
	// Until is the latest time that the clock showed while this count ran. A clock that shows an earlier one is behind.
	Until time.Time `json:"until,omitzero"`
}

// mostBytes keeps sums of counts from overflowing.
const mostBytes = 1 << 60

// record is what the file holds.
type record struct {
	count
	// Other is the month that the clock last left, since the clock may have been wrong.
	Other count `json:"other,omitzero"`
	// Resumed is this month's count as the clock came back to it.
	Resumed int64 `json:"resumed,omitempty"`
	// WentBack says that it came back to a time which it had shown before.
	WentBack bool `json:"went_back,omitempty"`
}

// Meter is safe for concurrent use. A nil one has no cap, and counts nothing.
type Meter struct {
	config       Config
	used, lookAt atomic.Int64 // lookAt is the count at which the stage changes, or the file must be written
	stage        atomic.Int32
	unsaved      chan struct{}
	stop, done   chan struct{}

	mu      sync.Mutex
	kept    record    // what the file has, or is about to
	seen    time.Time // the month at the last look
	changed chan struct{}
}

// Open goes on from the count in the file, if there is one. The caller must Close the Meter.
func Open(config Config) (*Meter, error) {
	m := &Meter{config: config, unsaved: make(chan struct{}, 1), stop: make(chan struct{}), done: make(chan struct{}), changed: make(chan struct{})}
	data, err := os.ReadFile(config.File)
	if err == nil {
		m.kept, err = parse(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot read this month's traffic from %s (delete that file to count from zero): %w", config.File, err)
	}
	// A count from another first day may be all of this month's, if the two overlap.
	if month := m.month(); month.Before(m.kept.Since.AddDate(0, 1, 0)) && m.kept.Since.Before(month.AddDate(0, 1, 0)) {
		m.kept.Since = month
	}
	m.used.Store(m.kept.Bytes)
	m.look()
	go m.keep()
	return m, nil
}

func parse(data []byte) (r record, err error) {
	if err = json.Unmarshal(data, &r); err == nil && (r.Since.IsZero() || min(r.Bytes, r.Other.Bytes, r.Resumed) < 0 || max(r.Bytes, r.Other.Bytes) > mostBytes) {
		err = errors.New("it has no date, or an impossible count")
	}
	return r, err
}

// headers is those of TCP with timestamps and IPv6, which are the longest.
const headers = 72

// Connection counts the packets that open and close one.
func (m *Meter) Connection() { m.add(6 * headers) }

// Stream counts bytes that were sent or received by TCP, with their headers and an acknowledgement for every two packets.
func (m *Meter) Stream(size int) {
	const perPacket = 1400
	packets := (size + perPacket - 1) / perPacket
	m.add(size + (packets+(packets+1)/2)*headers)
}

// Datagram counts one, with the headers of UDP and IPv6.
func (m *Meter) Datagram(size int) { m.add(size + 48) }

func (m *Meter) add(bytes int) {
	if m != nil && m.used.Add(int64(bytes)) >= m.lookAt.Load() {
		m.look()
	}
}

// Used returns this month's count.
func (m *Meter) Used() int64 { return m.used.Load() }

// Cap returns the bytes of a month, or 0 for no cap.
func (m *Meter) Cap() int64 {
	if m == nil {
		return 0
	}
	return m.config.Cap
}

// Stage returns the current one.
func (m *Meter) Stage() Stage {
	if m == nil {
		return Ample
	}
	return Stage(m.stage.Load())
}

// Changed returns a channel that is closed when the stage next changes.
func (m *Meter) Changed() <-chan struct{} {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed
}

// month returns when the current one began.
func (m *Meter) month() time.Time {
	year, month, _ := m.config.Now().UTC().AddDate(0, 0, 1-m.config.FirstDay).Date()
	return time.Date(year, month, m.config.FirstDay, 0, 0, 0, 0, time.UTC)
}

// look brings the month and the stage up to date.
func (m *Meter) look() {
	m.mu.Lock()
	defer m.mu.Unlock()
	// A clock that goes back, and is put right, gives no new allowance. One that was once far ahead must not stop the months from turning.
	now, month, other := m.config.Now().UTC(), m.month(), m.kept.Other
	switch back := month.Before(m.kept.Since); {
	case month.Equal(m.kept.Since):
	case month.Equal(other.Since) && back: // If the clock was ahead, what it has counted since is this month's too.
		m.turnTo(count{Since: month, Bytes: min(other.Bytes+m.used.Load(), mostBytes)})
		m.kept.Resumed, m.kept.WentBack = m.kept.Bytes, now.Before(other.Until)
	case month.Equal(other.Since) && !back:
		if m.kept.WentBack || now.Sub(m.kept.Until) > time.Hour { // It has jumped, so it may have been behind all along.
			other.Bytes = min(other.Bytes+max(m.used.Load()-m.kept.Resumed, 0), mostBytes)
		}
		m.turnTo(other)
	case !back || month.Equal(m.seen.AddDate(0, 1, 0)):
		m.turnTo(count{Since: month})
	}
	if m.seen = month; now.After(m.kept.Until) {
		m.kept.Until = now
	}

	used, ahead := m.used.Load(), m.config.Cap/writtenAhead+2
	if used+ahead/2 >= m.kept.Bytes {
		m.kept.Bytes = used + ahead
		if len(m.unsaved) == 0 {
			m.unsaved <- struct{}{}
		}
	}
	stage, lookAt := Shut, m.kept.Bytes-ahead/2
	for ; stage > Ample && used < m.config.Cap*begins[stage]/1000; stage-- {
		lookAt = min(lookAt, m.config.Cap*begins[stage]/1000)
	}
	m.lookAt.Store(lookAt)
	if m.stage.Swap(int32(stage)) != int32(stage) {
		close(m.changed)
		m.changed = make(chan struct{})
		m.config.Logger.Warn(news[stage], "used_bytes", used, "cap_bytes", m.config.Cap, "month_ends", month.AddDate(0, 1, 0).Format(time.DateOnly))
	}
}

func (m *Meter) turnTo(next count) {
	m.kept = record{count: next, Other: count{m.kept.Since, m.used.Swap(next.Bytes), m.kept.Until}}
}

var news = [...]string{
	Ample: "a new month has begun, so the server serves again",
	Low:   "the monthly cap is near, so devices are told to use other servers too",
	Spent: "the monthly cap is reached, so devices are refused until the month ends",
	Shut:  "the monthly cap leaves nothing for refusals, so the server is silent until the month ends",
}

// keep writes the file, so that no traffic waits for the disk, and notices the month turn while there is none.
func (m *Meter) keep() {
	defer close(m.done)
	ticker := time.NewTicker(time.Minute)
	defer ticker.Stop()
	var failed error
	for {
		select {
		case <-m.stop:
			return
		case <-m.unsaved:
		case <-ticker.C:
			if m.look(); failed == nil {
				continue
			}
		}
		err := m.save()
		if err != nil && failed == nil {
			m.config.Logger.Error("cannot record this month's traffic, so a restart would forget some", "error", err)
		}
		failed = err
	}
}

func (m *Meter) save() error {
	m.mu.Lock()
	kept := m.kept
	m.mu.Unlock()
	if err := wholefile.Write(m.config.File, os.Rename, func(f *os.File) error { return json.NewEncoder(f).Encode(kept) }); err != nil {
		return err
	}
	return wholefile.SyncDir(filepath.Dir(m.config.File))
}

// Close writes the exact count.
func (m *Meter) Close() error {
	if m == nil {
		return nil
	}
	close(m.stop)
	<-m.done
	m.mu.Lock()
	m.kept.Bytes = m.used.Load()
	m.mu.Unlock()
	return m.save()
}
