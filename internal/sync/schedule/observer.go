package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// observer turns the replica's changes into plans to send.
type observer struct{ s *Scheduler }

func (o observer) Advanced() {
	s := o.s
	s.round.advancedAt, s.boxes.newsCounter = s.clock.Now, s.replica.Rollback.Counter()+1
	for _, p := range s.peers.All {
		if p.Presence != peer.Away {
			p.Calls.Gap = 0
		}
	}
}

func (o observer) Wrote(n *history.Node) { o.s.speaker.fresh = append(o.s.speaker.fresh, n) }

func (o observer) Rebased() {
	s := o.s
	s.speaker.fresh = slices.DeleteFunc(s.speaker.fresh, func(n *history.Node) bool { return s.replica.Graph().Get(n.Hash) == nil })
	for _, p := range s.peers.All {
		s.x.Unspare(p.Known)
	}
	s.downloads.RetrySources()
	s.links.ReviewBoxes(0)
}

func (o observer) RosterChanged(admitted []*replica.Peer) {
	s := o.s
	var peers []*peer.Peer
	for _, known := range s.replica.Peers.All() {
		p := s.peers.Get(known.ID)
		if p == nil {
			p = &peer.Peer{Known: known}
			for purpose := range p.Requests {
				p.Requests[purpose][0] = known.Stated.Counter
			}
		}
		if slices.Contains(admitted, known) && s.online {
			// It is about to fetch for itself.
			p.AskedAt = s.clock.Now + tuning.LiveFor
		}
		peers = append(peers, p)
	}
	s.peers.All, s.atlas = peers, nil
	s.downloads.KeepOnly(peers)
	if s.online && s.replica.Self().Standing() == membership.Removed {
		o.passOnOwnRemoval()
	}
}

// passOnOwnRemoval is for the peers that have never heard of this device. Its slots may have shown them its admission alone.
func (o observer) passOnOwnRemoval() {
	s := o.s
	for _, p := range s.peers.All {
		if p.Known.Stated.Row(s.replica.ID()) == nil {
			s.peers.WaitsForNews(p)
			p.UnconfirmedAt = s.clock.Now // It will confirm nothing to a removed device.
			s.links.ReviewBoxes(0)
		}
	}
}

func (o observer) Renewed() {
	s := o.s
	s.rival, s.round.newRound = rivalry{s: s}, true
	for _, p := range s.peers.All {
		p.Known.SetWaitsFor(0) // Each identity counts from zero.
	}
	for _, l := range s.links.All {
		if l.Box != nil {
			s.out.Drop = append(s.out.Drop, l.Path)
			s.lose(l)
		}
	}
}

func (o observer) Readmitted() { o.s.round.newRound = true }

func (o observer) RolledBack(again bool) {
	s := o.s
	if again {
		s.rival.overtaken = true
	} else {
		s.round.newRound, s.speaker.rolledBack = true, true
	}
}

func (o observer) CopiesChanged() {
	o.s.round.newRound = true
	for _, p := range o.s.peers.All {
		o.s.peers.WaitsForNews(p)
	}
}

func (o observer) Signed(statement *format.SignedStatement) {
	o.s.speaker.saidAt = o.s.clock.Now
	o.s.x.Signed(statement)
}

func (o observer) Heard(known *replica.Peer, moved bool) {
	s, p := o.s, o.s.peers.Get(known.ID)
	if s.round.mustering != nil {
		s.round.mustering.Stated(known.ID, s.clock.Now)
	}
	s.x.Unspare(known)
	s.x.SetSpellOut(known, s.peers.Copied(p))
	if p.Known.Stated.Restored {
		p.RestoredAt = s.clock.Now
		s.peers.WaitsForNews(p) // Only an echo of this statement can end that.
	}
	if s.x.HasNewHolders() {
		s.clock.Sooner(&s.speaker.holdersHintAt, s.holdersHintWait())
	}
	if known.News == known.Stated.Counter {
		s.boxes.saveWithin(tuning.SlotSave) // With it on disk, the next wake is answered with an up-to-date reply.
	}
	if !moved {
		return
	}
	s.calls.peerMoved(p)
	if s.boxes.ownNews && s.boxes.traceAt != 0 && !slices.ContainsFunc(s.peers.That(peer.IsHere), s.peers.LacksOwn) {
		s.clock.Sooner(&s.boxes.traceAt, 0) // It waited only to echo their answers.
		s.replica.Statements.Outdate()
	}
	s.speaker.passOn = s.speaker.passOn || exchange.OffServers(known) && known.Route != ""
	if s.replica.Alarms.ShowsBranch(known) {
		s.clock.Sooner(&p.ConfessedAt, tuning.ProofWait)
	}
}

func (o observer) Echoed(p *replica.Peer) {
	s := o.s
	s.peers.Get(p.ID).EchoedAt = s.clock.Now
	s.links.Own.Confirmed(s.clock.Now-s.replica.Since(p.Heard)+time.Millisecond, s.clock.Now) // The time in a statement is rounded.
}

func (o observer) Diverged() { o.s.speaker.diverged = true }

func (o observer) Unsaved(soon bool) {
	o.s.clock.Sooner(&o.s.saveAt, tuning.LazySave)
	if soon {
		o.s.boxes.saveWithin(tuning.AckSave)
	}
}

func (o observer) CheckpointDue() { o.s.clock.Sooner(&o.s.checkpointAt, tuning.CheckpointDelay) }
