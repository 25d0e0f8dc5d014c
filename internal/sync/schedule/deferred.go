package schedule

import (
	"time"

	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A vault whose devices have all come back still has its mailboxes' upkeep to do: to renew each old slot, and to pass on the receipts. Nobody waits
// for those, and other vaults are still returning. So if all is slow they are done together, once the further mailboxes have been read too.
// One statement and one write to the disk then do for all.

func (dp *depositor) deferUpkeep() {
	if s := dp.s; s.links.Slow() && s.clock.Within(s.round.reopenedAt, tuning.SweepFor) { // A device that has only woken may not stay.
		dp.upkeepAt = s.clock.Now + tuning.SweepFor
	}
}

// reviewUpkeep lets it go ahead when its time has come, or when a peer may depend on the mailboxes after all.
func (dp *depositor) reviewUpkeep() {
	s := dp.s
	if s.clock.Passed(dp.hushUntil) {
		dp.hushUntil, dp.quietUpTo = 0, s.replica.Rollback.Counter()+1
		s.links.ReviewBoxes(0)
	}
	if s.clock.Passed(dp.quietUntil) {
		dp.quietUntil = 0
		dp.resume()
	}
	if dp.upkeepAt == 0 {
		return
	}
	ready := s.dials.standingBy && !s.links.Any(link.IsUnheard)
	if ready || s.round.hurry || s.clock.Passed(dp.upkeepAt) || s.peers.Any(func(p *peer.Peer) bool { return p.Presence == peer.Away }) {
		dp.upkeepAt, dp.upkeepBegan = 0, s.clock.Now
		dp.resume()
	}
}

// checksInSoon reports whether check-ins have been put off. Each is held against peers' receipts as a read is, so those need no read of their own.
// Receipts that follow a fresh edit do not wait, since they may prove that a mailbox hides its deposit.
func (dp *depositor) checksInSoon() bool {
	return dp.upkeepAt != 0 || dp.depositAt == 0 && dp.hushed(dp.quietUntil)
}

// resume has the mailboxes considered for what was put off. Any read for a peer's receipt goes after that.
func (dp *depositor) resume() {
	s := dp.s
	s.links.ReviewBoxes(0)
	for _, l := range s.links.All {
		if l.Box != nil && l.Box.RecheckAt != 0 {
			l.Box.RecheckAt = s.clock.Now + tuning.RecheckWait
		}
	}
}

// beginHush follows a muster that nobody has cut short. A peer that has not come is asleep, and can wait to hear that its edit has arrived.
// Those check-ins, and the reads that they draw, would be two thirds of a mailbox's work while other vaults still wait for their edits.
// So each device puts them off for a time of its own.
func (dp *depositor) beginHush() {
	dp.hushUntil = dp.ownTurn(tuning.LongestHush)
	dp.beginQuiet()
}

// beginQuiet puts off the check-ins that wake nobody: quiet word, receipts and the renewal of old slots. See journal/a-storm-that-ends.md.
func (dp *depositor) beginQuiet() { dp.quietUntil = dp.ownTurn(tuning.LongestQuiet) }

// ownTurn spreads devices evenly over the time to come.
func (dp *depositor) ownTurn(within time.Duration) time.Duration {
	return dp.s.clock.Now + within*time.Duration(dp.s.replica.ID()[0])/256
}

// hushed reports whether a check-in that brings no peer an edit, and asks for none, is to wait until a time.
func (dp *depositor) hushed(until time.Duration) bool {
	s := dp.s
	return until > s.clock.Now && !s.round.hurry && !s.links.Leaving && s.peers.Any(s.absent) &&
		!s.peers.Any(func(p *peer.Peer) bool { return s.absent(p) && dp.cannotWait(p) })
}

// cannotWait reports whether a peer that is away needs word at once. One that has signed a statement since about the end
// of the outage is not asleep, and a mailbox may be its only path.
func (dp *depositor) cannotWait(p *peer.Peer) bool {
	s := dp.s
	awake := p.Known.WaitsFor != 0 && s.replica.Since(p.Known.Stated.Time) < s.clock.Now-s.round.roundAt+tuning.CrowdFor
	return awake || s.peers.MustFetchFrom(p) || p.Known.Stated.Restored
}

// waitsQuietly reports whether a peer waits only to hear what this device has had since an outage. It is away, and reads every mailbox
// when it returns. So that word goes to few of them and wakes nobody: each notice would draw a read from every peer that is here.
func (dp *depositor) waitsQuietly(p *peer.Peer) bool {
	s := dp.s
	return s.absent(p) && p.Known.WaitsFor <= dp.quietUpTo && !s.round.hurry && !s.links.Leaving &&
		!dp.cannotWait(p) && p.Known.Stated.Roster == s.replica.Roster().Digest
}

// takesQuietWord reports whether a mailbox is among the first that work.
func (dp *depositor) takesQuietWord(l *link.Link) bool {
	before := 0
	for _, other := range dp.s.dials.routed {
		if other == l {
			return before < tuning.QuietMailboxes
		} else if other.Box != nil && other.Works() {
			before++
		}
	}
	return false
}

// holdersHintWait is how long an author gathers acknowledgements. All have heard the statements that closed a muster, so its hint of those waits with the upkeep.
func (s *Scheduler) holdersHintWait() time.Duration {
	if (s.round.mustering != nil && s.links.Slow() || s.boxes.upkeepAt != 0) && s.speaker.pushedCounter < s.round.roundCounter {
		return tuning.HolderWait / 2
	}
	return tuning.HoldersHintWait
}

// saveWithin plans the writing of something that has only been heard. While devices return, or all is slow, more is
// on its way, and it waits for that. A crash meanwhile can only make an edit look local-only again.
func (dp *depositor) saveWithin(d time.Duration) {
	s := dp.s
	if s.online && !s.round.hurry && (s.round.mustering != nil || s.links.Slow()) {
		d = tuning.HolderWait
	}
	s.clock.Sooner(&s.saveAt, d)
}
