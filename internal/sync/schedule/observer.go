package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// observer turns the replica's changes into plans to send.
type observer struct{ s *Scheduler }

func (o observer) Advanced() {
	s := o.s
	s.round.advancedAt, s.boxes.newsCounter = s.now, s.replica.Rollback.Counter()+1
	for _, p := range s.peers {
		if p.presence != away {
			p.calls.gap = 0
		}
	}
}

func (o observer) Wrote(n *history.Node) { o.s.speaker.fresh = append(o.s.speaker.fresh, n) }

func (o observer) Rebased() {
	s := o.s
	s.speaker.fresh = slices.DeleteFunc(s.speaker.fresh, func(n *history.Node) bool { return s.replica.Graph().Get(n.Hash) == nil })
	for _, p := range s.peers {
		s.x.Unspare(p.known)
	}
	s.downloads.retrySources()
	s.boxes.reviewBoxes(0)
}

func (o observer) RosterChanged(admitted []*replica.Peer) {
	s := o.s
	var peers []*peer
	for _, known := range s.replica.Peers() {
		p := s.peer(known.ID)
		if p == nil {
			p = &peer{known: known}
			for purpose := range p.requests {
				p.requests[purpose][0] = known.Stated.Counter
			}
		}
		if slices.Contains(admitted, known) && s.online {
			// It is about to fetch for itself.
			p.askedAt = s.now + tuning.liveFor
		}
		peers = append(peers, p)
	}
	s.peers, s.atlas = peers, nil
	for i := range s.downloads.lanes {
		if l := &s.downloads.lanes[i]; l.source != nil && !slices.Contains(peers, l.source.peer) {
			l.release()
		}
	}
}

func (o observer) Renewed() {
	s := o.s
	s.rival, s.round.newRound = rivalry{s: s}, true
	for _, p := range s.peers {
		p.known.WaitsFor = 0 // Each identity counts from zero.
	}
	for _, l := range s.links {
		if l.box != nil {
			s.out.Drop = append(s.out.Drop, l.Path)
			s.lose(l)
		}
	}
}

func (o observer) Readmitted() { o.s.round.newRound = true }

func (o observer) RolledBack(again bool) {
	s := o.s
	if again {
		s.rival.overtaken, s.rival.leaptAt, s.x.Copied = true, s.now, true
	} else {
		s.round.newRound, s.speaker.rolledBack = true, true
	}
}

func (o observer) Signed(statement *format.SignedStatement) {
	o.s.speaker.saidAt = o.s.now
	o.s.x.Signed(statement)
}

func (o observer) Heard(known *replica.Peer, moved bool) {
	s, p := o.s, o.s.peer(known.ID)
	if s.round.mustering != nil {
		s.round.mustering.Stated(known.ID, s.now)
	}
	s.x.Unspare(known)
	s.x.SetSpellOut(known, s.copied(p))
	if p.known.Stated.Restored {
		p.restoredAt = s.now
		s.boxes.waitsForNews(p) // Only an echo of this statement can end that.
	}
	if s.x.HasNewWord() {
		s.sooner(&s.speaker.wordAt, s.wordWait())
	}
	if known.News == known.Stated.Counter {
		s.boxes.saveWithin(tuning.slotSave) // With it on disk, the next wake is answered with an up-to-date reply.
	}
	if !moved {
		return
	}
	s.calls.peerMoved(p)
	s.speaker.passOn = s.speaker.passOn || exchange.OffServers(known) && known.Route != ""
	if s.replica.Alarms.ShowsBranch(known) {
		s.sooner(&p.confessedAt, tuning.proofWait)
	}
}

func (o observer) Echoed(p *replica.Peer) {
	s := o.s
	s.peer(p.ID).echoedAt = s.now
	s.own.Confirmed(s.now-s.replica.Since(p.Heard)+time.Millisecond, s.now) // The time in a statement is rounded.
}

func (o observer) Diverged() { o.s.speaker.diverged = true }

func (o observer) Unsaved(soon bool) {
	o.s.sooner(&o.s.saveAt, tuning.lazySave)
	if soon {
		o.s.boxes.saveWithin(tuning.ackSave)
	}
}

func (o observer) CheckpointDue() { o.s.sooner(&o.s.checkpointAt, tuning.checkpointDelay) }
