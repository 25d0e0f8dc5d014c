package schedule

import "time"

// A vault whose devices have all come back still has chores: to renew each old slot, and to pass on the receipts. Nobody waits
// for those, and other vaults are still returning. So if all is slow they are done together, once the further mailboxes have been read too.
// One statement and one write to the disk then do for all.

func (dp *depositor) putOffChores() {
	if dp.s.slow() {
		dp.choresAt = dp.s.now + tuning.sweepFor
	}
}

// reviewChores lets them go ahead when their time has come, or when a peer may depend on the mailboxes after all.
func (dp *depositor) reviewChores() {
	s := dp.s
	if dp.choresAt == 0 {
		return
	}
	ready := s.dials.standingBy && !s.anyLink(isUnheard)
	if ready || s.round.hurry || s.passed(dp.choresAt) || s.anyPeer(func(p *peer) bool { return p.presence == away }) {
		dp.choresAt, dp.choresBegan = 0, s.now
		dp.reviewBoxes(0)
	}
}

// saveWithin plans the writing of something that has only been heard. While devices return, or all is slow, more is
// on its way, and it waits for that. A crash meanwhile can only make an edit look local-only again.
func (dp *depositor) saveWithin(d time.Duration) {
	s := dp.s
	if s.online && !s.round.hurry && (s.round.mustering != nil || s.slow()) {
		d = tuning.holderWait
	}
	s.sooner(&s.saveAt, d)
}
