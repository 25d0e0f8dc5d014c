package mailbox

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	paceStep  = 64 << 10 // table bytes between pauses, at the slowest
	pacePause = 2 * time.Millisecond
	// paceRatio is how much faster than deposits tables may be written. It is
	// about the times that Pebble rewrites each byte.
	paceRatio = 6
	// calmSublevels is the depth of level 0 past which compaction is behind. The
	// pace doubles for every two more, so it is 256 times as fast before writes stop.
	calmSublevels = l0Sublevels + 2
	// removePause is the time between deleting two tables, at the slowest.
	removePause = 40 * time.Millisecond
)

// pacer spreads flushes and compactions out. At full speed one takes half of a
// small machine for a tenth of a second, and check-ins queue behind it.
type pacer struct {
	deposited atomic.Int64 // bytes applied since the store was last measured
	previous  atomic.Int64 // and in the measureEvery before that
	sublevels atomic.Int64
	unpaused  atomic.Int64 // table bytes since the last pause
	off       atomic.Bool
}

// step is how many table bytes may be written between two pauses.
func (p *pacer) step() int64 {
	deposited := max(p.deposited.Load(), p.previous.Load())
	if deposited == 0 || p.off.Load() {
		return math.MaxInt64 // nobody is kept waiting
	}
	perPause := deposited / int64(measureEvery/pacePause)
	return max(paceStep, paceRatio*perPause) << min(max(0, p.sublevels.Load()-calmSublevels)/2, 16)
}

// writing is called before n bytes are written to a table.
func (p *pacer) writing(n int) {
	if p.unpaused.Add(int64(n)) >= p.step() {
		p.unpaused.Store(0)
		time.Sleep(pacePause)
	}
}

// removing is called before a table is deleted, which holds the core and the
// disk for milliseconds. A compaction leaves a dozen to delete at once.
func (p *pacer) removing() {
	time.Sleep(removePause * paceStep / time.Duration(p.step()))
}
