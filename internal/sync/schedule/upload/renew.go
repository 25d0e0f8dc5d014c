package upload

import (
	"cmp"
	"time"

	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

const (
	// longestPage is how long an old page may hold up a password on its connection.
	longestPage = tuning.MailboxLate
	// renewFor is how long a sync goes on beginning them. Its edits have been left by then.
	renewFor = 10 * time.Second
	// The time of a page under leastMeasured is mostly that of the mailbox's disk.
	leastMeasured = 8 << 10
)

// renewing is the sending again of a large backlog, which would otherwise expire before the edits that build on it.
// One page is on its way at a time, and only while nothing else is to be uploaded.
type renewing struct {
	renewTo              *link.Link
	renewSince, resentAt time.Duration
	resentSize           int           // 0 if it had to wait for a dial, and so measures nothing
	perKiB               time.Duration // the least that a page has taken since renewSince, or 0
}

func (up *Uploader) renewBy() time.Duration { return up.resentAt + tuning.MailboxDead }

// awaitsRenewal reports whether a page is on its way, and gives up a mailbox that is late with it.
func (up *Uploader) awaitsRenewal() bool {
	if l := up.renewTo; l != nil && up.clock.Passed(up.renewBy()) {
		l.Box.ForgetAged()
		up.renewTo = nil
	}
	return up.renewTo != nil
}

func (up *Uploader) renewNext(f Facts) {
	if !up.clock.Within(up.resentAt, tuning.MailboxDeadest) {
		up.renewSince, up.perKiB = up.clock.Now, 0
	}
	if up.links.Leaving || up.clock.Within(f.ServedAt, gauge.TurnFor) || f.Hurry && !up.clock.Within(up.renewSince, renewFor) {
		return
	}
	// The edit itself goes first, to every mailbox.
	if up.links.Any(func(l *link.Link) bool { return l.Box != nil && !l.Failing && up.links.BoxWorking(l.Box) }) {
		return
	}
	for _, l := range up.links.All {
		if l.Box == nil || l.Box.NextAged() == nil || !l.Works() || l.Standby {
			continue
		}
		size := int(l.Box.NextAged().Size)
		if !up.passesInTime(size) {
			l.Box.ForgetAged()
		} else if request := l.Box.Resend(); request != nil {
			if up.renewTo, up.resentAt, up.resentSize = l, up.clock.Now, size; l.Leased {
				up.resentSize = 0
			}
			up.links.Send(l, request)
			return
		}
	}
}

func (up *Uploader) passesInTime(size int) bool {
	switch {
	case gauge.SlowestTime(size) <= longestPage:
		return true
	case up.perKiB == 0:
		return !up.links.Narrow()
	}
	return up.perKiB*time.Duration(size>>10) <= longestPage
}

// noteRenewed follows the answer to a page.
func (up *Uploader) noteRenewed(l *link.Link) {
	if up.renewTo != l {
		return
	}
	if up.renewTo = nil; up.resentSize >= leastMeasured {
		took := max((up.clock.Now-up.resentAt-l.LeastTrip)/time.Duration(up.resentSize>>10), 1)
		up.perKiB = min(took, cmp.Or(up.perKiB, took))
	}
}
