package upload

import (
	"time"

	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// resendRate is the most bytes a second that a mailbox which goes on losing parts is sent again, in the long run.
// That is the idle budget once more. A password is so small that it is still tried within the 30 s.
const resendRate = 50

// MindLosses follows each answer of a mailbox's. An honest one can lose its disk, so a first loss is made up at once.
// Each further one doubles a pause that outlasts the connection.
func (up *Uploader) MindLosses(l *link.Link, f Facts) {
	lost := l.Box.TakeLost()
	if lost == 0 {
		return
	}
	if l.Losses.Gap == 0 || !up.clock.Within(l.Losses.At, tuning.Beacon) {
		l.Losses = clock.Retry{At: up.clock.Now, Gap: tuning.LiveFor / 2}
		return
	}
	paidFor := min(time.Duration(lost/resendRate)*time.Second, tuning.Beacon)
	l.Losses.BackOff(up.clock.Now, tuning.LiveFor, max(up.longestPause(f), paidFor))
	up.Pause(l, f)
}

// ResumeWithin cuts every pause short, for something that the owner has done. No mailbox can cause that, and its next loss or refusal brings its pause back.
func (up *Uploader) ResumeWithin(d time.Duration) {
	for _, l := range up.links.All {
		if l.Losses.At = min(l.Losses.At, up.clock.Now+d); l.Box != nil {
			l.Box.Pause.At = min(l.Box.Pause.At, up.clock.Now+d)
		}
	}
}
