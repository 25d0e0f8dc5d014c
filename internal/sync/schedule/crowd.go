package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/ramp"
)

// crowded reports whether answers are slow because machines are busy. Answers that are slow and yet never late show only distance.
func (s *Scheduler) crowded() bool { return s.strained() && s.patience() > tuning.liveFor/4 }

// allowForLag begins a Flush. If that is behind its timer, answers wait for the same processor.
// A wait of over a second is no hiccup, and an answer will meet one at every hop.
func (s *Scheduler) allowForLag() {
	if late := s.noteLag(); s.online && late > tuning.minPatience/2 {
		s.noteLate(late + 2*max(late-tuning.liveFor/2, 0))
	}
}

// tripsAreDear reports whether round trips take long although the link has room, so that it pays to send more in each.
func (s *Scheduler) tripsAreDear() bool { return s.crowded() && !s.narrow() }

// inCrowd chooses between the usual wait and one for a crowd.
func (s *Scheduler) inCrowd(usual, longer time.Duration) time.Duration {
	if s.crowded() {
		return longer
	}
	return usual
}

// joinCrowd begins a muster if a device wakes into a crowd, where its peers are probably waking too.
// One that has greeted already is being answered, and one with local-only edits must be free to deposit them.
func (rd *round) joinCrowd() {
	s := rd.s
	early := s.speaker.greeting.at == 0 && s.within(rd.roundAt, tuning.roundLimit) && !rd.mustered
	if early && s.online && !rd.hurry && s.crowded() && s.replica.Acks.LocalOnly() == 0 {
		rd.mustering, rd.mustered = newMustering(s), true
	}
}

// inTurn returns those of the wanted paths whose turn has come after an outage.
func (dl *dialler) inTurn(want []*link) []*link {
	if dl.ramp.Over() {
		return want
	}
	waits := func(l *link) bool { return !l.released && !l.open }
	slices.SortStableFunc(want, func(a, b *link) int { return a.rank - b.rank })
	paths := make([]ramp.Path, len(want))
	for i, l := range want {
		working := l.released && !l.failing && (!l.welcomed || l.box != nil && !l.box.Answered())
		paths[i] = ramp.Path{Relay: l.Role == wire.Relay, Waits: waits(l), Working: working}
	}
	dl.ramp.Open(paths, dl.rampFacts())
	for i, l := range want {
		l.released = l.released || waits(l) && !paths[i].Waits
	}
	return slices.DeleteFunc(want, waits)
}

func (dl *dialler) rampFacts() ramp.Facts {
	s := dl.s
	lacksChunks := len(s.replica.Stock.MissingChunks()) > 0
	return ramp.Facts{
		Now: s.now, Patience: s.patience(), Slow: s.slow(), Crowded: s.crowded(), Fetching: s.downloads.fetching(), Mustering: s.round.mustering != nil,
		Relayed: s.anyLink(func(l *link) bool { return l.Role == wire.Relay && l.works() && !l.leased }),
		Met:     s.anyPeer(func(p *peer) bool { return p.spokeAt >= s.round.roundAt }), Unheard: !s.allAnswered(),
		Pressed: s.round.hurry || s.anyPeer(func(p *peer) bool { return p.presence == away || s.passed(p.stalledAt) }),
		Missing: s.anyPeer(func(p *peer) bool { return !isHere(p) && s.replica.Since(p.known.Arrived) > s.now-s.round.roundAt }),
		Behind:  s.anyPeer(func(p *peer) bool { return s.mustFetchFrom(p) || lacksChunks && s.replica.Stock.HasChunksFor(p.known) }),
	}
}
