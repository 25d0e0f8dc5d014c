package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/routes"
)

// attaching is the depositing of attachments, which go to one mailbox at a time. That one may drip or withhold
// them once this device is asleep, so the others follow, after a rest that leaves a slow link mostly free.
type attaching struct {
	attachTo    *link
	attachSince time.Duration
	// attached lists the mailboxes that have had each part in this round. One that loses it waits for the next.
	attached map[format.Hash][]*link
	// spreadAt is when a part may go to another mailbox, and spreading says that it now does.
	spreadAt  time.Duration
	spreading bool
}

// spares reports whether a mailbox is not to get an attachment's part for now.
func (s *Scheduler) spares(l *link, p *exchange.Part) bool {
	had := s.attached[p.ID]
	serves := s.isUsual
	// A peer that has had to go this far may reach none of the usual ones.
	if l.spare && s.anyPeer(func(p *peer) bool { return int(routes.ParseReach(p.known.Stated.Reach).Mailboxes) > l.rank }) {
		serves = func(o *link) bool { return o.spare && o.place == l.place }
	}
	return slices.ContainsFunc(had, serves) && !s.spreading || slices.Contains(had, l)
}

// forgetAttached follows a mailbox's loss of what it held.
func (s *Scheduler) forgetAttached(l *link) {
	for id, had := range s.attached {
		s.attached[id] = slices.DeleteFunc(had, func(o *link) bool { return o == l })
	}
}

// isUsual reports whether every peer that has caught up will read a mailbox. It may never look at a stand-in, or stay at an earlier place.
func (s *Scheduler) isUsual(l *link) bool {
	place, _ := s.replica.Rendezvous()
	return l.wanted && !l.spare && l.place == place
}

// hasRoomFor reports whether a part may be in a mailbox's own plan. Mailboxes differ in room, and one that was given
// the turn for another's parts would give it back at once, without end.
func (s *Scheduler) hasRoomFor(l *link, p *exchange.Part) bool {
	return !l.welcomed || slices.ContainsFunc(s.plan(l.box).Parts, func(o *exchange.Part) bool { return o.ID == p.ID })
}

// takesAttachments reports whether a mailbox is the one for some attachments now. That is the
// one which has most of them, and not all.
func (s *Scheduler) takesAttachments(l *link, parts []*exchange.Part) bool {
	lacks := func(l *link) (size int) {
		for _, p := range parts {
			if !s.spares(l, p) && s.hasRoomFor(l, p) {
				size += int(p.Size) - l.box.Held(p)
			}
		}
		return size
	}
	if s.attachTo == l && lacks(l) == 0 {
		s.finishAttaching(l, parts)
		return false
	}
	if s.attachTo != nil || !s.anyLink(func(o *link) bool { return o.box != nil && !o.standby && lacks(o) > 0 }) {
		return s.attachTo == l
	}
	for _, o := range s.links {
		b := o.box
		if b != nil && !b.Answered() && s.within(b.sentAt, s.patience()) {
			s.attachTo = nil
			s.sooner(&l.box.reviewAt, s.patience()/2) // It may have begun on them.
			return false
		}
		usable := b != nil && b.Answered() && o.works() && !o.standby && s.writes(o) && b.pause.at <= s.now && lacks(o) > 0
		if usable && (s.attachTo == nil || lacks(o) < lacks(s.attachTo)) {
			s.attachTo = o
		}
	}
	if s.attachSince = s.now; s.attachTo != nil && s.attachTo != l {
		s.sooner(&s.attachTo.box.reviewAt, 0)
	}
	return s.attachTo == l
}

func (s *Scheduler) finishAttaching(l *link, parts []*exchange.Part) {
	if s.attached == nil {
		s.attached = map[format.Hash][]*link{}
	}
	for _, p := range parts {
		if !s.spares(l, p) {
			s.attached[p.ID] = append(s.attached[p.ID], l)
			if !s.isUsual(l) {
				s.reviewBoxes(0)
			}
		}
	}
	s.attachTo, s.spreading, s.spreadAt = nil, false, max(s.spreadAt, s.now)
	if took := s.now - s.attachSince; took > tuning.quickUpload {
		s.spreadAt += time.Duration(tuning.restFactor) * took
	} else if !s.hurry {
		s.spreadAt += tuning.liveFor // for a peer that is only late
	}
	s.spreadAttachments()
}

// spreadAttachments ends a rest. A peer that has lately spoken is probably only slow, and fetching them.
func (s *Scheduler) spreadAttachments() {
	gone := func(p *peer) bool { return p.presence == away && !s.within(p.spokeAt, tuning.awayGap) }
	if s.passed(s.spreadAt) && s.attachTo == nil && s.anyPeer(gone) {
		s.spreadAt, s.spreading = 0, true
		s.reviewBoxes(0)
	}
}
