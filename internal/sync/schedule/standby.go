package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/ramp"
)

// A peer behind a firewall may reach none of the servers that this device uses, and cannot say so there. Nor does
// this device know when a peer has moved behind one. So it keeps the further ranks open too, on standby: it
// listens and answers there, reads the mailboxes, and leaves its statement and small deposits in them. It uses them
// for all else once a peer's statement says that it has to.

// standbyAt is when a device that has found all its peers goes on standby.
func (dl *dialler) standbyAt() time.Duration { return dl.s.round.roundAt + tuning.roundLimit }

// calmAt is when a device that has put off standby for a crowd looks again. If that timer is late too, the crowd is still there.
func (dl *dialler) calmAt() time.Duration {
	if dl.standingBy || !dl.ramp.Over() || dl.trustUntil != 0 || !dl.s.passed(dl.standbyAt()) {
		return 0
	}
	return after(dl.s.speaker.lateAt, tuning.calmAfter)
}

// hedgeAt is when a round that lacks a peer stops waiting for the usual servers alone. One that never answers
// would otherwise keep it from the further mailboxes for seconds.
func (dl *dialler) hedgeAt() time.Duration {
	s := dl.s
	if dl.standingBy || s.allAnswered() || s.narrow() || s.strained() || !s.anyLink(isUnheard) {
		return 0
	}
	return s.round.roundAt + max(tuning.hedgeAfter, time.Duration(tuning.hedgeTrips)*s.own.PeerDistance()/2)
}

// startStandby opens the further ranks, unless that would add to a crowd and the device will stay. It reports whether it has done so just now.
func (dl *dialler) startStandby() bool {
	s := dl.s
	// A narrow link has room while it is idle.
	crowded := s.crowded() && s.within(s.speaker.lateAt, tuning.calmAfter) || s.narrow() && s.anyPeer(s.isPartner) || !dl.ramp.Over() || dl.trustUntil != 0
	if dl.standingBy || len(s.peers) == 0 || crowded && !s.round.hurry && !s.passed(s.round.roundAt+tuning.callSilent) {
		return false
	}
	if s.round.hurry {
		dl.ramp = ramp.Ramp{} // The round has to hear every mailbox before it can end.
	}
	dl.standingBy, s.again = true, true
	return true
}

// setStandby says whether a link is only on standby. One that comes into use is treated as if it had just opened.
func (dl *dialler) setStandby(l *link, standby bool) {
	s := dl.s
	if l.standby && !standby && l.open {
		s.round.visit(l)
		s.again = true
	}
	if standby {
		s.uploads.passTurn(l) // It is no longer asked whether it has them all.
	}
	s.out.StatusChanged = s.out.StatusChanged || l.standby != standby
	l.standby = standby
}

// callStandby stands in for the greeting on a link that is on standby. Standby can begin late, and the next routine call
// would then be too late for the promise. So whichever of two devices comes last to a relay speaks there.
// After a total outage, which puts standby off longest, it does so even if it has nobody to call.
func (dl *dialler) callStandby(l *link) {
	s := dl.s
	silent := s.peersThat(func(p *peer) bool { return !s.answered(p) })
	if len(silent) > 0 {
		dl.standbyCalledAt = s.now
	}
	if l.box != nil || !s.within(l.since, tuning.roundLimit) {
		s.calls.callOn(l, silent)
	} else if sought := s.peersThat(func(p *peer) bool { return !s.answered(p) || dl.lost(p) }); len(sought) > 0 {
		s.calls.callOn(l, sought)
	} else if s.within(dl.crowdUntil, tuning.callSilent) {
		s.calls.callNobody(l)
	}
}

// worthCalling reports whether a call should also go by a link that is on standby. A peer that has not taken a recent change may
// share only that relay with this device, and not know it. In a mailbox the deposit finds it.
func (dl *dialler) worthCalling(l *link, peers []*peer) bool {
	return l.box == nil && slices.ContainsFunc(peers, dl.lost)
}

// lost reports whether a peer has gone away without a recent change.
func (dl *dialler) lost(p *peer) bool { return p.presence == away && dl.lags(p) }

func (dl *dialler) lags(p *peer) bool {
	s := dl.s
	return s.within(s.changedAt(), tuning.callLagging) && s.outstanding(p)
}

// OnStandby reports whether a server is open only in case a peer can reach no other.
func (s *Scheduler) OnStandby(path wire.Path) bool {
	l := s.byPath[path]
	return l != nil && l.standby
}
