package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/replica"
)

// rivalry paces a device that another copy keeps overtaking.
type rivalry struct {
	s *Scheduler

	hinted    bool        // a letter has come under its own key
	hint      clock.Retry // when it may next look into that
	askedWith uint64      // the counter of the greeting that last did
	overtaken bool        // since it last spoke up
	refused   bool        // a mailbox kept the other's deposit in place of this one's

	speak               clock.Retry
	spokeAt, stuckSince time.Duration
	// How often this device's holdings had changed when it last spoke up, and what its peers lacked.
	changesThen uint64
	leadThen    int

	twin twinning
}

// followHint greets the peers after a letter under this device's own key. It is a replay, or a copy's, and they know which.
// While no peer is here, it turns to the copy itself.
func (rv *rivalry) followHint() {
	s := rv.s
	rv.tendTwin()
	if s.x.Copied() { // It knows, and so do its peers, which call every copy after a change. Its greeting would be the other's next hint.
		rv.hinted, rv.askedWith = false, 0
	}
	// A copy's peers send it nothing, so a greeting that is lost must be repeated.
	lost := rv.askedWith != 0 && rv.hint.Gap < tuning.PresentGap && !s.peers.Any(func(p *peer.Peer) bool { return p.Known.Echoed >= rv.askedWith })
	if (rv.hinted || lost) && rv.hint.At <= s.clock.Now {
		rv.hinted = false
		rv.hint.BackOff(s.clock.Now, tuning.LiveFor, tuning.RecheckEvery)
		// A call would not do: it counts as answered once the copy has echoed.
		s.replica.Statements.Outdate()
		for _, l := range s.peers.Carriers() {
			s.speaker.askOn(link.Contact{Link: l}, peer.OnChance, s.peers.All...)
		}
		rv.askedWith = s.replica.Rollback.Counter()
	}
}

// takeOvertaken answers a statement that has come after a later one, if it lacks something. It may be a copy's,
// which nobody else will tell.
func (rv *rivalry) takeOvertaken(p *peer.Peer, m peer.Delivery) {
	s := rv.s
	r := peer.Request{Delivery: m, Peer: p, Superseded: true}
	if s.replica.Offers.HasRevisionsFor(r.Asker()) && s.clock.Throttle(&p.IndulgedAt, time.Second) {
		r.Purpose = format.Ask
		s.queue(r)
	}
}

// shadows reports whether a statement from a copy with nothing to give would hide that another has.
func (rv *rivalry) shadows(p *replica.Peer, next *format.SignedStatement) bool {
	s := rv.s
	if !s.peers.Copied(s.peers.Get(p.ID)) || s.replica.Since(p.Arrived) >= tuning.PresentGap {
		return false
	}
	return s.replica.Contact.MustFetchFrom(p) && !s.replica.Contact.MustFetchFrom(peers.Asker(next, nil))
}

// speakUp starts a round if a copy has had the last word and something is outstanding.
// Rounds that bring nobody further come ever more slowly.
func (rv *rivalry) speakUp() {
	s := rv.s
	if !rv.overtaken {
		return
	}
	if !rv.refused && !s.peers.Any(s.peers.Outstanding) {
		rv.overtaken = false
		return
	}
	lead := 0
	for _, p := range s.peers.All {
		lead += s.replica.Graph().Lead(p.Known.Frontier)
	}
	if rv.spokeAt == 0 || s.replica.Changes() != rv.changesThen || lead < rv.leadThen {
		rv.speak, rv.stuckSince = clock.Retry{At: rv.spokeAt + tuning.Gather, Gap: tuning.Gather}, s.clock.Now
	}
	rv.changesThen, rv.leadThen = s.replica.Changes(), lead
	if s.clock.Passed(rv.speak.At) {
		rv.speak.BackOff(s.clock.Now, tuning.Gather, s.links.LongestGap(rv.stuckSince, tuning.PresentGap))
		rv.spokeAt, rv.overtaken, rv.refused, s.round.newRound = s.clock.Now, false, false, true
		s.speaker.newsForAll()
	}
}
