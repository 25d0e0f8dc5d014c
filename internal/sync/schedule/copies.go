package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/replica"
)

// rivalry paces a device that another copy keeps overtaking.
type rivalry struct {
	s *Scheduler

	leaptAt   time.Duration // when it last had to leap again
	hinted    bool          // a letter has come under its own key
	hint      retry         // when it may next look into that
	askedWith uint64        // the counter of the greeting that last did
	overtaken bool          // since it last spoke up
	refused   bool          // a mailbox kept the other's deposit in place of this one's

	speak               retry
	spokeAt, stuckSince time.Duration
	// How often this device's holdings had changed when it last spoke up, and what its peers lacked.
	changesThen uint64
	leadThen    int

	twin twinning
}

// lately reports whether a sign of a running copy is recent. One that runs gives a sign at each beacon.
func (s *Scheduler) lately(sign time.Duration) bool { return s.within(sign, 2*tuning.beacon) }

// copied reports whether a peer's latest statement may speak for only one of its copies.
func (s *Scheduler) copied(p *peer) bool { return s.lately(p.copiedAt) }

// mayBeCopied reports whether a peer has given any sign of a copy. At first one only seems to have been restored.
func (s *Scheduler) mayBeCopied(p *peer) bool { return s.copied(p) || s.lately(p.restoredAt) }

// followHint greets the peers after a letter under this device's own key. It is a replay, or a copy's, and they know which.
// While no peer is here, it turns to the copy itself.
func (rv *rivalry) followHint() {
	s := rv.s
	rv.tendTwin()
	// A copy's peers send it nothing, so a greeting that is lost must be repeated.
	lost := rv.askedWith != 0 && rv.hint.gap < tuning.presentGap && !s.anyPeer(func(p *peer) bool { return p.known.Echoed >= rv.askedWith })
	if (rv.hinted || lost) && rv.hint.at <= s.now {
		rv.hinted = false
		rv.hint.backOff(s.now, tuning.liveFor, tuning.recheckEvery)
		// A call would not do: it counts as answered once the copy has echoed.
		s.replica.Outdate()
		for _, l := range s.carriers() {
			s.speaker.askOn(contact{link: l}, onChance, s.peers...)
		}
		rv.askedWith = s.replica.Rollback.Counter()
	}
}

// takeOvertaken answers a statement that has come after a later one, if it lacks something. It may be a copy's,
// which nobody else will tell.
func (rv *rivalry) takeOvertaken(p *peer, m mail) {
	s := rv.s
	r := request{mail: m, peer: p, superseded: true}
	if s.replica.Offers.HasRevisionsFor(r.asker()) && s.throttle(&p.indulgedAt, time.Second) {
		r.Purpose = format.Ask
		s.queue(r)
	}
}

// shadows reports whether a statement from a copy with nothing to give would hide that another has.
func (rv *rivalry) shadows(p *replica.Peer, next *format.SignedStatement) bool {
	s := rv.s
	if !s.copied(s.peer(p.ID)) || s.replica.Since(p.Arrived) >= tuning.presentGap {
		return false
	}
	return s.replica.Contact.MustFetchFrom(p) && !s.replica.Contact.MustFetchFrom(peers.Asker(next, nil))
}

// speakUp starts a round if a copy has had the last word and something is outstanding.
// Rounds that bring nobody further come ever more slowly.
func (rv *rivalry) speakUp() {
	s := rv.s
	s.x.Copied = s.lately(rv.leaptAt)
	if !rv.overtaken {
		return
	}
	if !rv.refused && !s.anyPeer(s.outstanding) {
		rv.overtaken = false
		return
	}
	lead := 0
	for _, p := range s.peers {
		lead += s.replica.Graph().Lead(p.known.Frontier)
	}
	if rv.spokeAt == 0 || s.replica.Changes() != rv.changesThen || lead < rv.leadThen {
		rv.speak, rv.stuckSince = retry{at: rv.spokeAt + tuning.gather, gap: tuning.gather}, s.now
	}
	rv.changesThen, rv.leadThen = s.replica.Changes(), lead
	if s.passed(rv.speak.at) {
		rv.speak.backOff(s.now, tuning.gather, s.calls.longestGap(rv.stuckSince, tuning.presentGap))
		rv.spokeAt, rv.overtaken, rv.refused, s.round.newRound = s.now, false, false, true
		s.speaker.newsForAll()
	}
}
