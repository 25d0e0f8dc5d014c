package schedule

import (
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica"
)

// askWho answers a device that is unknown here, with an envelope that has no reader. Strangers can make up keys,
// so a path has one allowance, which is for several at once.
func (sp *speaker) askWho(from link.Contact) {
	s := sp.s
	if s.peers.CatchesUp() && s.links.Full() {
		return // It will probably learn that from a peer.
	}
	asked := &from.Link.AskedWho
	if s.clock.Throttle(&asked[int(from.Conn)%len(asked)], time.Second) {
		s.links.SendTo(from, s.replica.Envelopes.Seal(new(format.Letter)))
	}
}

// askWhose follows the heads of a read. An unknown writer that has left out its admission takes this device to
// know it, and so will not call. That happens when this device has been restored.
func (sp *speaker) askWhose(l *link.Link, heads []*replica.Mail) {
	if l.Open && slices.ContainsFunc(heads, func(m *replica.Mail) bool { return m.Sender == nil && !m.HasAdmission() }) {
		sp.askWho(link.Contact{Link: l})
	}
}

// takeWho follows a peer's word that it does not know this device.
func (sp *speaker) takeWho(p *peer.Peer, from link.Contact) {
	s := sp.s
	s.introduceSelf(p)
	p.StrangeAt = s.clock.Now
	if s.clock.Within(p.IntroducedOn[from], tuning.BriefFor) {
		return // A connection loses nothing, so the answer is on its way.
	}
	p.StrangeOn = append(slices.DeleteFunc(p.StrangeOn, func(c link.Contact) bool { return c.Link == from.Link }), from)
}

// takeDismissal follows a peer's dismissal by a live path. It may only lack acts that were sent where it does not listen,
// so the first is answered with those at once.
func (s *Scheduler) takeDismissal(p *peer.Peer, m peer.Delivery) {
	first := !p.Known.Stranger
	p.StrangeAt = s.clock.Now
	if s.read(m); first && p.Known.Stranger {
		s.speaker.takeWho(p, m.Contact)
	}
}

// introduce answers that by one path after another, until the peer knows this device.
func (sp *speaker) introduce(p *peer.Peer) {
	s := sp.s
	p.StrangeOn = slices.DeleteFunc(p.StrangeOn, func(c link.Contact) bool { return !c.Link.Open || !p.Known.Stranger })
	if len(p.StrangeOn) == 0 || p.IntroduceAt > s.clock.Now {
		return
	}
	sp.freshen()
	acts := s.replica.Offers.UrgentActs(peer.Known(p))
	letter, _ := s.x.Greeting(acts, false)
	envelope := s.peers.Seal(letter, nil, p.Known)
	s.links.SendTo(p.StrangeOn[0], envelope)
	sp.told(p, nil)
	maps.DeleteFunc(p.IntroducedOn, func(_ link.Contact, at time.Duration) bool { return !s.clock.Within(at, tuning.BriefFor) })
	if p.IntroducedOn == nil {
		p.IntroducedOn = map[link.Contact]time.Duration{}
	}
	p.IntroducedOn[p.StrangeOn[0]], p.Sent[peer.InReply] = s.clock.Now, acts
	// Its other peers may be sending it as much.
	takes := 2 * time.Duration(len(s.peers.All)) * gauge.SlowestTime(link.SizeOf(&wire.Packet{Data: envelope}))
	p.StrangeOn, p.IntroduceAt = p.StrangeOn[1:], s.clock.Now+max(s.calls.recallWait(), min(takes, tuning.MaxStall))
}

// introducedBy returns how long a device that is about to go waits for a peer that has yet to learn who it is. That takes
// several trips, so the usual patience is too short. It is worth waiting if the peer has just shown that it is there,
// or if no peer knows these keys and somebody is in the channel. A replay cannot lengthen the wait.
func (sp *speaker) introducedBy(p *peer.Peer) time.Duration {
	s := sp.s
	if !s.round.hurry || s.answered(p) || !s.replica.Self().Paired() {
		return 0
	}
	until := max(s.round.roundAt, sp.greeting.at) + max(3*s.links.Patience(), tuning.LiveFor)
	switch {
	case p.StrangeAt != 0 && p.StrangeAt+tuning.LiveFor > s.round.roundAt: // Its word may itself have begun the round.
		return until
	case !s.peers.Any(func(o *peer.Peer) bool { return o.Known.Stated.Row(s.replica.ID()) != nil }):
		return s.round.unlessDeserted(until)
	}
	return 0
}

// receiptsDue reports whether a peer should be sent this device's receipts now. They are long, and may be
// broadcast, so while any peer is catching up nobody gets a second lot for a while.
func (sp *speaker) receiptsDue(p *peer.Peer) bool {
	s := sp.s
	if !p.OwedReceipt || p.FullUntil > s.clock.Now && s.peers.Owes(p) {
		return false
	}
	return !s.clock.Within(p.RemindedAt, tuning.BriefFor) || !s.peers.Any(func(o *peer.Peer) bool { return s.peers.IsPartner(o) && s.peers.Owes(o) })
}
