package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/ramp"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A peer behind a firewall may reach none of the servers that this device uses, and cannot say so there. Nor does
// this device know when a peer has moved behind one. So it keeps the further ranks open too, on standby: it
// listens and answers there, reads the mailboxes, and leaves its statement and small deposits in them. It uses them
// for all else once a peer's statement says that it has to.

// standbyAt is when a device that has found all its peers goes on standby.
func (dl *dialler) standbyAt() time.Duration { return dl.s.round.roundAt + tuning.RoundLimit }

// relaysDueAt is when a crowd stops holding back the further relays, after an outage. What is left of the 30 seconds is for meeting there.
// That is sooner if the usual relays have carried nothing at all, which lateness does not explain: the crowd's first greetings have crossed by then.
// A device that stands by has the further relays already, and need not wake.
func (dl *dialler) relaysDueAt() time.Duration {
	s := dl.s
	if dl.standingBy {
		return 0
	}
	if !s.links.Any(func(l *link.Link) bool { return l.Role == wire.Relay && !l.Spare && l.HeardAt >= s.round.roundAt }) {
		return dl.standbyAt() + tuning.MuteRelaysWait
	}
	return dl.standbyAt() + tuning.RoundLimit
}

// needsRelay reports whether a further relay goes on standby ahead of the mailboxes, since the usual ones bring no word of a peer that is needed.
// They may be the cause of what looks like a crowd. If the peer does speak by one, the crowd is real, and more relays would only add to it.
// One that has been opened for this stays, as a peer may still need it.
func (dl *dialler) needsRelay(l *link.Link) bool {
	s := dl.s
	unheard := func(p *peer.Peer) bool {
		relayed := p.Via != nil && p.Via.Link.Role == wire.Relay && s.clock.Within(p.SpokeAt, tuning.RoundLimit)
		return !relayed && (!s.answered(p) || s.peers.Outstanding(p))
	}
	return l.Role == wire.Relay && s.clock.Passed(dl.relaysDueAt()) && (l.Wanted || s.peers.Any(unheard))
}

// calmAt is when a device that has put off standby for a crowd looks again. If that timer is late too, the crowd is still there.
func (dl *dialler) calmAt() time.Duration {
	if dl.standingBy || !dl.ramp.Over() || dl.trustUntil != 0 || !dl.s.clock.Passed(dl.standbyAt()) {
		return 0
	}
	return clock.After(dl.s.links.LateAt, tuning.CalmAfter)
}

// hedgeAt is when a round that lacks a peer stops waiting for the usual servers alone. One that never answers
// would otherwise keep it from the further mailboxes for seconds.
func (dl *dialler) hedgeAt() time.Duration {
	s := dl.s
	if dl.standingBy || s.allAnswered() || s.links.Narrow() || !s.links.Any(link.IsUnheard) {
		return 0
	}
	if s.links.Strained() {
		return dl.lateHedgeAt()
	}
	wait := tuning.HedgeAfter
	if !s.links.Any(func(l *link.Link) bool { return l.Box != nil && (l.Welcomed || !l.Leased) }) {
		wait /= 2 // None has made a sound.
	}
	return s.round.roundAt + dl.hedgeWait(wait)
}

// lateHedgeAt is hedgeAt for a device whose timers or answers are late. It does what a prompt one does, only later, and only if it has woken
// to no peer at all. After an outage the hunt has that job.
func (dl *dialler) lateHedgeAt() time.Duration {
	s := dl.s
	if s.peers.Any(peer.IsHere) || s.clock.Within(dl.crowdUntil, tuning.CallSilent) || dl.standingBy {
		return 0
	}
	if !s.links.Any(link.IsUnheard) {
		return dl.standbyAt() + tuning.RoundLimit // The usual mailboxes have answered, and may have lied.
	}
	return s.round.roundAt + dl.hedgeWait(tuning.LateHedgeAfter)
}

// hedgeWait is how long some servers have before others are asked too.
func (dl *dialler) hedgeWait(least time.Duration) time.Duration {
	return max(least, time.Duration(tuning.HedgeTrips)*dl.s.links.Own.PeerDistance()/2)
}

// startStandby opens the further ranks, unless that would add to a crowd and the device will stay. It reports whether it has done so just now.
func (dl *dialler) startStandby() bool {
	s := dl.s
	// A narrow link has room while it is idle.
	crowded := s.links.Crowded() && s.clock.Within(s.links.LateAt, tuning.CalmAfter) && !s.clock.Passed(dl.lateHedgeAt()) || s.links.Narrow() && s.peers.Any(s.peers.IsPartner) || !dl.ramp.Over() || dl.trustUntil != 0
	if dl.standingBy || len(s.peers.All) == 0 || crowded && !s.round.hurry && !s.clock.Passed(s.round.roundAt+tuning.CallSilent) {
		return false
	}
	if s.round.hurry {
		dl.ramp = ramp.Ramp{} // The round has to hear every mailbox before it can end.
	}
	dl.standingBy, dl.returning, s.clock.Again = true, false, true
	return true
}

// setStandby says whether a link is only on standby. One that comes into use is greeted as if it had just opened.
func (dl *dialler) setStandby(l *link.Link, standby bool) {
	s := dl.s
	if l.Standby && !standby && l.Open {
		if l.Greet, s.clock.Again = true, true; l.Box != nil && l.Box.Answered() && !l.Outer {
			s.clock.Sooner(&l.Box.ReviewAt, 0) // It has been watched. When a mailbox dies, all who used it would read another at once.
		} else {
			s.round.visit(l)
		}
	}
	if standby {
		s.uploads.PassTurn(l) // It is no longer asked whether it has them all.
	}
	s.out.StatusChanged = s.out.StatusChanged || l.Standby != standby
	l.Standby = standby
}

// depthOfNews returns how many ranks of mailboxes a peer that is away must use, if only further ones tell of its edits.
// The usual ones are then hiding its deposit, and those on standby get no large one. A peer that is to go deeper is told so.
func (dl *dialler) depthOfNews() (depth uint8) {
	s := dl.s
	stated := routes.ParseReach(s.replica.Statements.Reach()).Mailboxes
	if !dl.standingBy || stated == 0 && s.downloads.Fetching() {
		return 0
	}
	for _, p := range s.peers.All {
		mayTell := func(l *link.Link) bool {
			b := l.Box
			return b != nil && s.uploads.IsUsual(l) && (!b.LacksNewsOf(p.Known) || b.Unread() && stated == 0)
		}
		if peer.IsHere(p) || !s.peers.MustFetchFrom(p) || s.links.Any(mayTell) {
			continue
		}
		var needed uint8
		for rank, route := range s.atlas.Current() {
			if l := dl.routed[route]; l.Spare && l.Box != nil && !l.Box.LacksNewsOf(p.Known) {
				needed = uint8(rank + 1)
			}
		}
		if depth = max(depth, needed); needed > stated {
			s.peers.WaitsForNews(p)
			s.links.ReviewBoxes(0)
		}
	}
	return depth
}

// checkReach asks a peer a few times whether it still needs the further servers. It says only once that it does not.
func (dl *dialler) checkReach(p *peer.Peer) {
	s, check := dl.s, &p.ReachCheck
	if p.Known.Stated.Reach == 0 || p.Presence == peer.Away {
		*check = clock.Retry{}
		return
	}
	if s.clock.Passed(check.At) {
		check.At = 0
		for _, l := range s.peers.LinksTo([]*peer.Peer{p}) {
			s.calls.callOn(l, []*peer.Peer{p})
		}
	}
	if check.At == 0 && check.Gap < tuning.RecheckEvery {
		check.BackOff(s.clock.Now, tuning.CallSilent+tuning.CallSilent*time.Duration(s.replica.ID()[0])/256, tuning.RecheckEvery)
	}
}

// callStandby stands in for the greeting on a link that is on standby. Standby can begin late, and the next routine call
// would then be too late for the promise. So whichever of two devices comes last to a relay speaks there.
// After a total outage, which puts standby off longest, it does so even if it has nobody to call.
func (dl *dialler) callStandby(l *link.Link) {
	s := dl.s
	silent := s.peers.That(func(p *peer.Peer) bool { return !s.answered(p) })
	if len(silent) > 0 {
		dl.standbyCalledAt = s.clock.Now
	}
	if l.Box != nil || !s.clock.Within(l.Since, tuning.RoundLimit) {
		s.calls.callOn(l, silent)
	} else if sought := s.peers.That(func(p *peer.Peer) bool { return !s.answered(p) || dl.lost(p) }); len(sought) > 0 {
		s.calls.callOn(l, sought)
	} else if s.clock.Within(dl.crowdUntil, tuning.CallSilent) {
		s.calls.callNobody(l)
	}
}

// worthCalling reports whether a call should also go by a link that is on standby. A peer that has not taken a recent change may
// share only that relay with this device, and not know it. In a mailbox the deposit finds it.
func (dl *dialler) worthCalling(l *link.Link, peers []*peer.Peer) bool {
	return l.Box == nil && slices.ContainsFunc(peers, dl.lost)
}

// lost reports whether a peer has gone away without a recent change.
func (dl *dialler) lost(p *peer.Peer) bool { return p.Presence == peer.Away && dl.lags(p) }

func (dl *dialler) lags(p *peer.Peer) bool {
	s := dl.s
	return s.clock.Within(s.changedAt(), tuning.CallLagging) && s.peers.Outstanding(p)
}

// OnStandby reports whether a server is open only in case a peer can reach no other.
func (s *Scheduler) OnStandby(path wire.Path) bool {
	l := s.links.ByPath[path]
	return l != nil && l.Standby
}
