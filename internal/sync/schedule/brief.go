package schedule

import (
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/replica"
)

// Urgent acts say who a letter's sender is, and who has been removed. An admission holds a post-quantum key, so
// they can come to many kilobytes. A peer is sent them once on the chance that it is there, and once when it has
// spoken. If both copies are lost it asks for them: by a pull, or by saying that it does not know the sender.

// occasion is why a letter goes to a peer.
type occasion int

const (
	onChance occasion = iota
	inReply
	occasions
)

// briefing is which urgent acts a peer has been sent, and where it has asked for them. It starts afresh when
// the peer returns.
type briefing struct {
	sent      [occasions][]*format.Revision
	briefedAt time.Duration // when they were last sent again on the chance
	// strangeOn holds the paths on which it has asked who this device is. The next is answered at introduceAt.
	strangeOn    []contact
	introduceAt  time.Duration
	introducedOn map[contact]time.Duration
	strangeAt    time.Duration // when it last showed, by a live path, that it does not know this device
}

// urgentActs returns the urgent acts for a letter, and notes that its readers have been sent them.
func (sp *speaker) urgentActs(on occasion, readers ...*peer) []*format.Revision {
	s := sp.s
	acts := s.replica.Offers.UrgentActs(facts(readers...))
	if len(offers.Within(acts, trust.ActSize, tuning.freeActs)) == len(acts) {
		return acts // A plain removal costs little, so it rides in every letter.
	}
	due := plainRemovals(acts)
	for _, p := range readers {
		if on == onChance && !s.within(p.spokeAt, tuning.briefFor) && s.throttle(&p.briefedAt, tuning.briefFor) {
			p.sent[on] = nil // It was probably not there.
		}
		needed := s.replica.Offers.UrgentActs(facts(p))
		for _, a := range needed {
			due[a] = due[a] || !slices.Contains(p.sent[on], a)
		}
		p.sent[on] = needed
	}
	return slices.DeleteFunc(acts, func(a *format.Revision) bool { return !due[a] })
}

// plainRemovals picks the latest removals that a reader can check without the other acts, as many as cost little.
func plainRemovals(acts []*format.Revision) map[*format.Revision]bool {
	plain, room := map[*format.Revision]bool{}, tuning.freeActs
	for _, a := range slices.Backward(acts) {
		admitsSigner := func(o *format.Revision) bool { return o.Kind == format.Admit && o.Op.Device.ID() == a.Author }
		if a.Kind == format.Remove && trust.ActSize(a) <= room && !slices.ContainsFunc(acts, admitsSigner) {
			plain[a], room = true, room-trust.ActSize(a)
		}
	}
	return plain
}

// askWho answers a device that is unknown here, with an envelope that has no reader. Strangers can make up keys,
// so a path has one allowance, which is for several at once.
func (sp *speaker) askWho(from contact) {
	s := sp.s
	if s.catchesUp() && s.full() {
		return // It will probably learn that from a peer.
	}
	asked := &from.link.askedWho
	if s.throttle(&asked[int(from.conn)%len(asked)], time.Second) {
		s.sendTo(from, s.replica.Seal(new(format.Letter)))
	}
}

// askWhose follows the heads of a read. An unknown writer that has left out its admission takes this device to
// know it, and so will not call. That happens when this device has been restored.
func (sp *speaker) askWhose(l *link, heads []*replica.Mail) {
	if l.open && slices.ContainsFunc(heads, func(m *replica.Mail) bool { return m.Sender == nil && !m.HasAdmission() }) {
		sp.askWho(contact{link: l})
	}
}

// takeWho follows a peer's word that it does not know this device.
func (sp *speaker) takeWho(p *peer, from contact) {
	s := sp.s
	s.introduceSelf(p)
	p.strangeAt = s.now
	if s.within(p.introducedOn[from], tuning.briefFor) {
		return // A connection loses nothing, so the answer is on its way.
	}
	p.strangeOn = append(slices.DeleteFunc(p.strangeOn, func(c contact) bool { return c.link == from.link }), from)
}

// introduce answers that by one path after another, until the peer knows this device.
func (sp *speaker) introduce(p *peer) {
	s := sp.s
	p.strangeOn = slices.DeleteFunc(p.strangeOn, func(c contact) bool { return !c.link.open || !p.known.Stranger })
	if len(p.strangeOn) == 0 || p.introduceAt > s.now {
		return
	}
	sp.freshen()
	acts := s.replica.Offers.UrgentActs(facts(p))
	letter, _ := s.x.Greeting(acts, false)
	envelope := s.seal(letter, nil, p.known)
	s.sendTo(p.strangeOn[0], envelope)
	sp.told(p, nil)
	maps.DeleteFunc(p.introducedOn, func(_ contact, at time.Duration) bool { return !s.within(at, tuning.briefFor) })
	if p.introducedOn == nil {
		p.introducedOn = map[contact]time.Duration{}
	}
	p.introducedOn[p.strangeOn[0]], p.sent[inReply] = s.now, acts
	// Its other peers may be sending it as much.
	takes := 2 * time.Duration(len(s.peers)) * gauge.SlowestTime(sizeOf(&wire.Packet{Data: envelope}))
	p.strangeOn, p.introduceAt = p.strangeOn[1:], s.now+max(s.calls.recallWait(), min(takes, tuning.maxStall))
}

// introducedBy returns how long a device that is about to go waits for a peer that has yet to learn who it is. That takes
// several trips, so the usual patience is too short. It is worth waiting if the peer has just shown that it is there,
// or if no peer knows these keys and somebody is in the channel. A replay cannot lengthen the wait.
func (sp *speaker) introducedBy(p *peer) time.Duration {
	s := sp.s
	if !s.round.hurry || s.answered(p) || !s.replica.Self().Paired() {
		return 0
	}
	until := max(s.round.roundAt, sp.greeting.at) + max(3*s.patience(), tuning.liveFor)
	switch {
	case p.strangeAt != 0 && p.strangeAt+tuning.liveFor > s.round.roundAt: // Its word may itself have begun the round.
		return until
	case !s.anyPeer(func(o *peer) bool { return o.known.Stated.Row(s.replica.ID()) != nil }):
		return s.round.unlessDeserted(until)
	}
	return 0
}

// receiptsDue reports whether a peer should be sent this device's receipts now. They are long, and may be
// broadcast, so while any peer is catching up nobody gets a second lot for a while.
func (sp *speaker) receiptsDue(p *peer) bool {
	s := sp.s
	if !p.owedReceipt || p.fullUntil > s.now && s.owes(p) {
		return false
	}
	return !s.within(p.remindedAt, tuning.briefFor) || !s.anyPeer(func(o *peer) bool { return s.isPartner(o) && s.owes(o) })
}
