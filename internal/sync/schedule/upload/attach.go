package upload

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// attaching is the depositing of attachments, which go to one mailbox at a time. That one may drip or withhold
// them once this device is asleep, so the others follow, after a rest that leaves a slow link mostly free.
type attaching struct {
	attachTo    *link.Link
	attachSince time.Duration
	attachFor   []*exchange.Part // for which it was given the turn
	// Attached lists the mailboxes that have had each part in this round. One that loses it waits for the next.
	Attached map[format.Hash][]*link.Link
	// SpreadAt is when a part may go to another mailbox, and spreading says that it now does.
	SpreadAt  time.Duration
	spreading bool
}

// Spares reports whether a mailbox is not to get an attachment's part for now.
func (up *Uploader) Spares(l *link.Link, p *exchange.Part) bool {
	had := up.Attached[p.ID]
	serves := up.IsUsual
	// A peer that has had to go this far may reach none of the usual ones.
	if l.Spare && up.peers.Any(func(p *peer.Peer) bool { return int(routes.ParseReach(p.Known.Stated.Reach).Mailboxes) > l.Rank }) {
		serves = func(o *link.Link) bool { return o.Spare && o.Place == l.Place }
	}
	return slices.ContainsFunc(had, serves) && !up.spreading || slices.Contains(had, l)
}

// PassTurn lets another mailbox have the attachments, if they were going to one that can no longer take them.
func (up *Uploader) PassTurn(l *link.Link) {
	if up.attachTo == l {
		up.attachTo = nil
		up.links.ReviewBoxes(0)
	}
}

// ForgetAttached follows a mailbox's loss of what it held.
func (up *Uploader) ForgetAttached(l *link.Link) {
	for id, had := range up.Attached {
		up.Attached[id] = slices.DeleteFunc(had, func(o *link.Link) bool { return o == l })
	}
}

// IsUsual reports whether every peer that has caught up will read a mailbox. It may never look at a stand-in, or stay at an earlier place.
func (up *Uploader) IsUsual(l *link.Link) bool {
	place, _ := up.replica.Places.Rendezvous()
	return l.Wanted && !l.Spare && l.Place == place
}

// hasRoomFor reports whether a part may be in a mailbox's own plan. Mailboxes differ in room, and one that was given
// the turn for another's parts would give it back at once, without end.
func hasRoomFor(l *link.Link, p *exchange.Part, plan func(*link.Box) *exchange.Plan) bool {
	return !l.Welcomed || slices.ContainsFunc(plan(l.Box).Parts, func(o *exchange.Part) bool { return o.ID == p.ID })
}

// TakesAttachments reports whether a mailbox is the one for some attachments now. That is the
// one which has most of them, and not all.
func (up *Uploader) TakesAttachments(l *link.Link, parts []*exchange.Part, plan func(*link.Box) *exchange.Plan, f Facts) bool {
	lacks := func(l *link.Link) (size int) {
		for _, p := range parts {
			if !up.Spares(l, p) && hasRoomFor(l, p, plan) {
				size += int(p.Size) - l.Box.Held(p)
			}
		}
		return size
	}
	if up.attachTo == l && lacks(l) == 0 {
		// If it has no use for some that it was given the turn for, it would be given that again at once, without end.
		unwanted := slices.DeleteFunc(slices.Clone(up.attachFor), func(p *exchange.Part) bool {
			return l.Box.Holds(p) || !hasRoomFor(l, p, plan) || slices.ContainsFunc(parts, func(o *exchange.Part) bool { return o.ID == p.ID })
		})
		up.finishAttaching(l, slices.Concat(parts, unwanted), f)
		return false
	}
	if up.attachTo != nil || !up.links.Any(func(o *link.Link) bool { return o.Box != nil && !o.Standby && lacks(o) > 0 }) {
		return up.attachTo == l
	}
	for _, o := range up.links.All {
		b := o.Box
		if b != nil && !b.Answered() && up.clock.Within(b.SentAt, up.links.Patience()) {
			up.attachTo = nil
			up.clock.Sooner(&l.Box.ReviewAt, up.links.Patience()/2) // It may have begun on them.
			return false
		}
		usable := b != nil && b.Answered() && o.Works() && !o.Standby && up.links.Writes(o) && b.Pause.At <= up.clock.Now && lacks(o) > 0
		if usable && (up.attachTo == nil || lacks(o) < lacks(up.attachTo)) {
			up.attachTo = o
		}
	}
	if up.attachSince, up.attachFor = up.clock.Now, parts; up.attachTo != nil && up.attachTo != l {
		up.clock.Sooner(&up.attachTo.Box.ReviewAt, 0)
	}
	return up.attachTo == l
}

func (up *Uploader) finishAttaching(l *link.Link, parts []*exchange.Part, f Facts) {
	if up.Attached == nil {
		up.Attached = map[format.Hash][]*link.Link{}
	}
	alone := false // no other mailbox has one of the parts
	for _, p := range parts {
		if !up.Spares(l, p) {
			alone = alone || !up.links.Any(func(o *link.Link) bool { return o != l && o.Box != nil && o.Box.Holds(p) })
			up.Attached[p.ID] = append(up.Attached[p.ID], l)
			if !up.IsUsual(l) {
				up.links.ReviewBoxes(0)
			}
		}
	}
	up.attachTo, up.spreading, up.SpreadAt = nil, false, max(up.SpreadAt, up.clock.Now)
	switch took := up.clock.Now - up.attachSince; {
	case f.Hurry && alone: // A sync does not stay for a rest, and one dead mailbox must not hold the file back.
		up.SpreadAt = up.clock.Now
	case took > tuning.QuickUpload:
		up.SpreadAt += time.Duration(tuning.RestFactor) * took
	case !f.Hurry:
		up.SpreadAt += tuning.LiveFor // for a peer that is only late
	}
	up.SpreadAttachments(f)
}

// SpreadAttachments ends a rest. A peer that has lately spoken is probably only slow, and fetching them.
func (up *Uploader) SpreadAttachments(f Facts) {
	gone := func(p *peer.Peer) bool { return p.IsAbsent(f.Hurry) && !up.clock.Within(p.SpokeAt, tuning.AwayGap) }
	if up.clock.Passed(up.SpreadAt) && up.attachTo == nil && up.peers.Any(gone) {
		up.SpreadAt, up.spreading = 0, true
		up.links.ReviewBoxes(0)
	}
}
