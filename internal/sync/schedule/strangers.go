package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// This file handles what passes between devices that are not peers to each other yet, or never will be.

// takeAside takes a letter that is no part of an exchange between peers, and reports whether that is all there is to it.
// answer sends an envelope back the way that the letter came.
func (dk *doorkeeper) takeAside(m peer.Delivery, live bool, answer func(envelope []byte)) (done bool) {
	s := dk.s
	if live {
		dk.noteDismisser(m)
	}
	switch own := m.Sender != nil && m.Sender.ID == s.replica.ID(); {
	case own && m.Letter == nil:
		s.rival.twin.hinted = true
	case own && live:
		s.rival.takeFromTwin(m, answer)
	case own:
		s.rival.takeFromTwin(m, nil)
	case s.replica.Gate.IsChainPage(m.Mail):
		dk.takeChainPage(m, live, answer)
		return true
	case s.replica.Gate.HasCredentials(m.Mail):
		return dk.takeCredentials(m, live, answer)
	case m.Letter == nil && m.Sender != nil && live:
		dk.greetUnaware(s.peers.Get(m.Sender.ID), m.Contact)
	case !live || !s.links.Jammed():
		if page := s.replica.Meeting.NextChainPage(m.Mail); page != nil {
			answer(page)
		}
	}
	return m.Letter != nil && m.Sender != nil && m.Sender.ID == s.replica.ID()
}

// takeChainPage stores a page of a stranger's admissions, and asks for the next if there must be one.
func (dk *doorkeeper) takeChainPage(m peer.Delivery, live bool, answer func(envelope []byte)) {
	s := dk.s
	if s.clock.Now < m.Link.PagesAfter {
		return
	}
	moved := s.replica.TakeChainPage(m.Mail)
	if s.links.Reject(m.Link, m.Refused...); m.Wasted > 0 {
		m.Link.PagesAfter = s.clock.Now + time.Second
	}
	switch {
	case m.Sender.Paired():
		s.round.newRound = true
	case moved && (m.Progress || s.mayDismiss(m)): // Any past member can make pages of admissions that are stored.
		m.Link.StrangersAfter = 0 // Its sender's usual letters may now have enough of the chain.
		answer(s.replica.Meeting.AskForChain(m.Key))
	case m.Wasted > 0 && s.replica.Gate.RemovalsAgainst(m.Mail) != nil && (!live || dk.mayMeet(meeting{m.Link, m.Key, true})):
		// Nothing in it counts, and only this page shows that a removed device paired its sender.
		answer(s.replica.Meeting.DismissalOf(m.Mail))
	case !live && m.Wasted == 0: // The page has been read again, so credentials may have taken the place of the request.
		answer(s.replica.Meeting.AskForChain(m.Key))
	}
}

// meeting is a step towards a stranger by a live path.
type meeting struct {
	link   *link.Link
	key    format.PublicKey
	answer bool
}

// mayMeet reports whether such a step is due, and counts it as taken. Strangers can make up keys, and a
// relay can replay them, so each path has an allowance of its own.
func (dk *doorkeeper) mayMeet(step meeting) bool {
	s := dk.s
	const most = 4
	maps.DeleteFunc(s.meetings, func(_ meeting, at time.Duration) bool { return !s.clock.Within(at, tuning.MaxStall) })
	taken := 0
	for other := range s.meetings {
		if other.link == step.link {
			taken++
		}
	}
	due := s.meetings[step] == 0 && taken < most
	if due {
		s.meetings[step] = s.clock.Now
	}
	return due
}

// showCredentials answers a stranger that asks who this device is.
func (dk *doorkeeper) showCredentials(m peer.Delivery) {
	s := dk.s
	if s.links.Jammed() || !dk.mayMeet(meeting{link: m.Link, key: m.Key}) {
		return
	}
	if envelope := s.replica.Meeting.DismissalOfDepositor(m.Mail); envelope != nil {
		dk.afterMailboxes(m.Link, func() { s.links.SendTo(m.Contact, envelope) })
	} else if !s.clock.Within(s.changedAt(), tuning.CallLagging) {
		s.links.SendTo(m.Contact, s.replica.Meeting.Dismissal(m.Key, nil)) // It meets nobody, and would be asked at every call.
	}
}

// takeCredentials answers a stranger that shows that it is paired, and reports whether that is all there is to its letter.
func (dk *doorkeeper) takeCredentials(m peer.Delivery, live bool, answer func(envelope []byte)) (done bool) {
	s := dk.s
	if s.clock.Now < m.Link.StrangersAfter {
		return false
	}
	envelope := s.replica.Meeting.AnswerCredentials(m.Mail)
	if envelope != nil && (!live || !s.links.Jammed() && (m.Want != nil || dk.mayMeet(meeting{m.Link, m.Key, true}))) {
		dk.afterMailboxes(m.Link, func() { answer(envelope) })
	}
	if envelope == nil && live && !s.links.Jammed() && dk.needsChainOf(m) {
		answer(s.replica.Meeting.AskForChain(m.Key))
	}
	return envelope != nil
}

// greetUnaware greets a peer that was away, is speaking to others, and has never heard of this device.
// It would not speak to this one by itself, and the next call may be hours off.
func (dk *doorkeeper) greetUnaware(p *peer.Peer, from link.Contact) {
	s := dk.s
	if p != nil && p.Presence == peer.Away && p.Known.Stated.Row(s.replica.ID()) == nil && s.clock.Throttle(&p.IndulgedAt, tuning.MaxStall) {
		s.speaker.takeWho(p, from)
	}
}

// answerHeads follows a read. It replies to the writers that are not paired, and asks for the replies of a
// stranger whose admission is out of reach, of a removed device whose roll is, and of a twin in this device's own slot.
func (dk *doorkeeper) answerHeads(l *link.Link, b *link.Box, a exchange.Answer, heads []exchange.Head) {
	s := dk.s
	if l.Box != b {
		return
	}
	// Only a few get a reply, and the earlier identities of a renewed device will never read theirs.
	age := func(h exchange.Head) time.Duration {
		if h.Stated == nil {
			return 0
		}
		return s.replica.Since(h.Stated.Time)
	}
	slices.SortStableFunc(heads, func(a, b exchange.Head) int { return cmp.Compare(age(a), age(b)) })
	for _, head := range heads {
		switch b.TurnAway(head); {
		case head.Letter != nil && !head.Sender.Paired() && (head.Sender == nil || head.Sender.ID != s.replica.ID()):
			s.links.Send(l, b.FetchReply(a, head.Slot))
		case head.Sender != nil && head.Sender.ID == s.replica.ID():
			s.rival.noteTwinSign()
		}
	}
	if slot, shown := b.OwnSlot(a); shown {
		s.rival.noteTwinSign()
		s.links.Send(l, b.FetchReply(a, slot))
	}
	if a.Overtaken {
		b.TwinVersion = 0
	}
}

// takeReply takes what a slot's writer has left for this device.
func (dk *doorkeeper) takeReply(l *link.Link, r *wire.Range) {
	s := dk.s
	if len(r.Data) == 0 {
		return
	}
	opened, err := s.replica.Envelopes.Open(r.Data)
	if err != nil {
		s.links.Reject(l, err)
		return
	}
	m := peer.Delivery{Mail: opened, Contact: link.Contact{Link: l}}
	if m.Sender != nil || m.Letter == nil || m.Purpose == format.Dismissal {
		dk.readReply(m)
		return
	}
	dk.afterMailboxes(l, func() {
		m.Sender = s.replica.Roster().ByLinkKey(m.Key, format.DeviceID{}) // It may have become known meanwhile.
		dk.readReply(m)
	})
}

func (dk *doorkeeper) readReply(m peer.Delivery) {
	s := dk.s
	b := m.Link.Box
	reply := func(envelope []byte) {
		b.Reply(m.Key, envelope)
		s.clock.Sooner(&b.ReviewAt, 0)
	}
	switch {
	case dk.takeAside(m, false, reply):
	case s.vet(m):
		s.read(m)
	case m.Sender == nil && m.Letter != nil && m.Purpose != format.Dismissal:
		// Only this answer to credentials says who paired its writer.
		if envelope := s.replica.Meeting.DismissalOfDepositor(m.Mail); envelope != nil {
			reply(envelope)
		}
	case dk.needsChainOf(m):
		reply(s.replica.Meeting.AskForChain(m.Key))
	}
}

// needsChainOf reports whether to ask for the admissions without which a dismissal or credentials cannot be checked.
func (dk *doorkeeper) needsChainOf(m peer.Delivery) bool {
	gate := dk.s.replica.Gate
	return m.Letter != nil && m.Want == nil && gate.MeetsStrangers() && gate.HasLooseChain(m.Mail) && dk.mayMeet(meeting{m.Link, m.Key, true})
}

// noteDismisser remembers a stranger that takes this device to be out, so that its calls for others go unanswered for a while.
// Its name is unproved, so it may only be one with the letter's own link key.
// Credentials are a step towards a meeting, so they count only on a device that is out, which meets nobody.
func (dk *doorkeeper) noteDismisser(m peer.Delivery) {
	s := dk.s
	if m.Sender != nil || m.Letter == nil || m.Purpose != format.Dismissal || (m.Serial != 0 || m.Want != nil) && s.replica.Self().Paired() {
		return
	}
	maps.DeleteFunc(s.dismissedBy, func(_ format.DeviceID, at time.Duration) bool { return !s.clock.Within(at, tuning.DismissalLife) })
	for _, a := range m.ParsedActs {
		if a.Kind == format.Admit && a.Op.Device.LinkDH == m.Key && len(s.dismissedBy) < format.MaxPaired {
			s.dismissedBy[a.Op.Device.ID()] = s.clock.Now
			return
		}
	}
}

// tellTheRemoved sends a dismissal, once, to each device that was a peer and has been removed. It may be idle,
// and its remover may have been offline. Word waits in the mailboxes too, but a relay may be all that delivers.
func (dk *doorkeeper) tellTheRemoved() {
	s, roster := dk.s, dk.s.replica.Roster()
	if dk.told == roster {
		return
	}
	relays := slices.DeleteFunc(slices.Clone(s.links.All), func(l *link.Link) bool {
		return !l.Open || l.Role != wire.Relay || l.Place != s.replica.Places.HomeSecret()
	})
	if dk.told != nil && len(relays) == 0 {
		return
	}
	for _, m := range roster.Members {
		if dk.told != nil && dk.told.Get(m.ID).Paired() && m.Removals != nil && s.replica.Self().Paired() && !roster.Replaces(m.Removals[0], m.Cut()) {
			s.links.Broadcast(relays, s.replica.Meeting.Dismissal(m.LinkDH, m.Removals))
		}
	}
	dk.told = roster
}
