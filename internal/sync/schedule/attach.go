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
func (up *uploader) spares(l *link, p *exchange.Part) bool {
	had := up.attached[p.ID]
	serves := up.isUsual
	// A peer that has had to go this far may reach none of the usual ones.
	if l.spare && up.s.anyPeer(func(p *peer) bool { return int(routes.ParseReach(p.known.Stated.Reach).Mailboxes) > l.rank }) {
		serves = func(o *link) bool { return o.spare && o.place == l.place }
	}
	return slices.ContainsFunc(had, serves) && !up.spreading || slices.Contains(had, l)
}

// passTurn lets another mailbox have the attachments, if they were going to one that can no longer take them.
func (up *uploader) passTurn(l *link) {
	if up.attachTo == l {
		up.attachTo = nil
		up.s.boxes.reviewBoxes(0)
	}
}

// forgetAttached follows a mailbox's loss of what it held.
func (up *uploader) forgetAttached(l *link) {
	for id, had := range up.attached {
		up.attached[id] = slices.DeleteFunc(had, func(o *link) bool { return o == l })
	}
}

// isUsual reports whether every peer that has caught up will read a mailbox. It may never look at a stand-in, or stay at an earlier place.
func (up *uploader) isUsual(l *link) bool {
	place, _ := up.s.replica.Places.Rendezvous()
	return l.wanted && !l.spare && l.place == place
}

// hasRoomFor reports whether a part may be in a mailbox's own plan. Mailboxes differ in room, and one that was given
// the turn for another's parts would give it back at once, without end.
func (up *uploader) hasRoomFor(l *link, p *exchange.Part) bool {
	return !l.welcomed || slices.ContainsFunc(up.s.boxes.plan(l.box).Parts, func(o *exchange.Part) bool { return o.ID == p.ID })
}

// takesAttachments reports whether a mailbox is the one for some attachments now. That is the
// one which has most of them, and not all.
func (up *uploader) takesAttachments(l *link, parts []*exchange.Part) bool {
	s := up.s
	lacks := func(l *link) (size int) {
		for _, p := range parts {
			if !up.spares(l, p) && up.hasRoomFor(l, p) {
				size += int(p.Size) - l.box.Held(p)
			}
		}
		return size
	}
	if up.attachTo == l && lacks(l) == 0 {
		up.finishAttaching(l, parts)
		return false
	}
	if up.attachTo != nil || !s.anyLink(func(o *link) bool { return o.box != nil && !o.standby && lacks(o) > 0 }) {
		return up.attachTo == l
	}
	for _, o := range s.links {
		b := o.box
		if b != nil && !b.Answered() && s.within(b.sentAt, s.patience()) {
			up.attachTo = nil
			s.sooner(&l.box.reviewAt, s.patience()/2) // It may have begun on them.
			return false
		}
		usable := b != nil && b.Answered() && o.works() && !o.standby && s.boxes.writes(o) && b.pause.at <= s.now && lacks(o) > 0
		if usable && (up.attachTo == nil || lacks(o) < lacks(up.attachTo)) {
			up.attachTo = o
		}
	}
	if up.attachSince = s.now; up.attachTo != nil && up.attachTo != l {
		s.sooner(&up.attachTo.box.reviewAt, 0)
	}
	return up.attachTo == l
}

func (up *uploader) finishAttaching(l *link, parts []*exchange.Part) {
	s := up.s
	if up.attached == nil {
		up.attached = map[format.Hash][]*link{}
	}
	for _, p := range parts {
		if !up.spares(l, p) {
			up.attached[p.ID] = append(up.attached[p.ID], l)
			if !up.isUsual(l) {
				s.boxes.reviewBoxes(0)
			}
		}
	}
	up.attachTo, up.spreading, up.spreadAt = nil, false, max(up.spreadAt, s.now)
	if took := s.now - up.attachSince; took > tuning.quickUpload {
		up.spreadAt += time.Duration(tuning.restFactor) * took
	} else if !s.round.hurry {
		up.spreadAt += tuning.liveFor // for a peer that is only late
	}
	up.spreadAttachments()
}

// spreadAttachments ends a rest. A peer that has lately spoken is probably only slow, and fetching them.
func (up *uploader) spreadAttachments() {
	s := up.s
	gone := func(p *peer) bool { return p.presence == away && !s.within(p.spokeAt, tuning.awayGap) }
	if s.passed(up.spreadAt) && up.attachTo == nil && s.anyPeer(gone) {
		up.spreadAt, up.spreading = 0, true
		s.boxes.reviewBoxes(0)
	}
}
