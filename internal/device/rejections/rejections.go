// Package rejections logs refused input, so that a flood of it cannot fill the log.
package rejections

import (
	"cmp"
	"log/slog"
	"sync"
	"time"

	"keystead.example/keystead/internal/sync/core"
)

const (
	// Each path and reason is logged at once, and then at most once in rejectionPeriod
	// with a count. Past maxReasons in a period, the rest are counted together.
	rejectionPeriod = 10 * time.Second
	maxReasons      = 24
)

type rejection struct{ path, reason string }

func (r rejection) log(logger *slog.Logger, count int) {
	logger.Warn("rejected", "path", r.path, "reason", r.reason, "count", count)
}

// Log is the rate limit on logging refused input. It is safe for concurrent use.
type Log struct {
	logger *slog.Logger

	mu       sync.Mutex
	unlogged map[rejection]int
	timer    *time.Timer
	stopped  bool
}

// New returns a Log that writes to logger.
func New(logger *slog.Logger) *Log { return &Log{logger: logger} }

// Add logs some rejections, or counts them for later.
func (r *Log) Add(refused []core.Rejection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, x := range refused {
		key := rejection{cmp.Or(x.Path.Server.Addr, x.Path.Role.String()), x.Err.Error()}
		key.reason = key.reason[:min(len(key.reason), 200)]
		if _, seen := r.unlogged[key]; !seen && len(r.unlogged) >= maxReasons {
			key.reason = "various"
		}
		if _, seen := r.unlogged[key]; seen {
			r.unlogged[key]++
			continue
		}
		if r.unlogged == nil {
			r.unlogged, r.timer = map[rejection]int{}, time.AfterFunc(rejectionPeriod, r.endPeriod)
		}
		r.unlogged[key] = 0
		key.log(r.logger, 1)
	}
}

func (r *Log) endPeriod() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		return
	}
	if r.log() {
		r.timer.Reset(rejectionPeriod)
	} else {
		r.unlogged = nil
	}
}

// log writes the counts so far, and reports whether there were any.
func (r *Log) log() bool {
	for key, count := range r.unlogged {
		if r.unlogged[key] = 0; count == 0 {
			delete(r.unlogged, key)
		} else {
			key.log(r.logger, count)
		}
	}
	return len(r.unlogged) > 0
}

// Flush logs the counts so far.
func (r *Log) Flush() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log()
}

// Stop drops the counts that are not logged yet.
func (r *Log) Stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped = true; r.timer != nil {
		r.timer.Stop()
	}
}
