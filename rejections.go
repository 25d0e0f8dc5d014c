package keystead

import (
	"cmp"
	"log/slog"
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

// rejections is the rate limit on logging refused input.
type rejections struct {
	unlogged map[rejection]int
	timer    *time.Timer
}

func (r rejection) log(logger *slog.Logger, count int) {
	logger.Warn("rejected", "path", r.path, "reason", r.reason, "count", count)
}

func (v *Vault) logRejections(refused []core.Rejection) {
	r := &v.rejections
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
			r.unlogged, r.timer = map[rejection]int{}, time.AfterFunc(rejectionPeriod, v.endRejectionPeriod)
		}
		r.unlogged[key] = 0
		key.log(v.options.Logger, 1)
	}
}

func (v *Vault) endRejectionPeriod() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.closed {
		return
	}
	if r := &v.rejections; r.log(v.options.Logger) {
		r.timer.Reset(rejectionPeriod)
	} else {
		r.unlogged = nil
	}
}

// log writes the counts so far, and reports whether there were any.
func (r *rejections) log(logger *slog.Logger) bool {
	for key, count := range r.unlogged {
		if r.unlogged[key] = 0; count == 0 {
			delete(r.unlogged, key)
		} else {
			key.log(logger, count)
		}
	}
	return len(r.unlogged) > 0
}

func (r *rejections) stop() {
	if r.timer != nil {
		r.timer.Stop()
	}
}
