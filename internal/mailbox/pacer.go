package mailbox

import (
	"sync/atomic"
	"time"
)

const (
	paceStep  = 64 << 10 // table bytes between pauses, at the slowest
	pacePause = time.Millisecond
	// paceRatio is how much faster than deposits tables may be written. It is
	// more than the times that Pebble rewrites each byte.
	paceRatio = 16
	// calmSublevels is the depth of level 0 past which compaction is behind.
	calmSublevels = 4
)

// pacer spreads flushes and compactions out. At full speed one takes half of a
// small machine for a tenth of a second, and check-ins queue behind it.
type pacer struct {
	deposited atomic.Int64 // bytes applied since the store was last measured
	previous  atomic.Int64 // and in the measureEvery before that
	sublevels atomic.Int64
	unpaused  atomic.Int64 // table bytes since the last pause
}

func (p *pacer) step() int64 {
	perPause := max(p.deposited.Load(), p.previous.Load()) / int64(measureEvery/pacePause)
	return max(paceStep, paceRatio*perPause) << min(max(0, p.sublevels.Load()-calmSublevels), 16)
}

// wrote is called for each n bytes written to a table.
func (p *pacer) wrote(n int) {
	if p.unpaused.Add(int64(n)) > p.step() {
		p.unpaused.Store(0)
		time.Sleep(pacePause)
	}
}
