package schedule

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// seeksSupplier reports whether a write waits, since another device may have left its pages already.
func (dp *depositor) seeksSupplier(l *link.Link, write exchange.Write) bool {
	s, b := dp.s, l.Box
	if l.Standby || s.links.Leaving {
		return false
	}
	read, requests := b.SeekSupplier(write, dp.plan(b))
	if read {
		b.MustSeeHead(write) // One read does for both.
		dp.readAgain(b)
	}
	for _, request := range requests {
		s.links.Send(l, request)
	}
	b.ShowBy = s.clock.Now + tuning.MailboxLate + s.links.Patience()
	return read || dp.awaitsShow(b)
}

// awaitsSupplier reports whether others' revisions are left to a supplier that holds them all, and is speaking to this device.
// Its uploads wait while it serves, as it does a newcomer, who would otherwise send the whole backlog again.
func (dp *depositor) awaitsSupplier(b *link.Box) bool {
	s := dp.s
	if s.links.Leaving || s.peers.Any(s.peers.LacksOwn) {
		return false
	}
	for _, p := range s.peers.All {
		if s.clock.Within(p.SpokeAt, tuning.LiveFor) && b.IsAdding(p.Known) && !s.replica.Offers.HasRevisionsFor(p.Known) {
			s.clock.Sooner(&b.ReviewAt, tuning.LiveFor)
			return true
		}
	}
	return false
}

// Suppliers returns, for each open mailbox that has one, the peer to whose deposit this device leaves a backlog.
func (s *Scheduler) Suppliers() (ids []format.DeviceID) {
	for _, l := range s.links.All {
		if b := l.Box; b != nil && b.BesideSupplier(s.x.Plan(peer.Known(s.boxes.lacking()...), b.Room())).HasSupplier() {
			ids = append(ids, s.replica.Boxes.Box(l.Channel).Supplier.ID)
		}
	}
	return ids
}

// awaitsShow reports whether a mailbox still has time to show a supplier's parts.
func (dp *depositor) awaitsShow(b *link.Box) bool {
	s := dp.s
	if b.AwaitsShow() && (s.clock.Passed(b.ShowBy) || s.links.Leaving) {
		b.FailShow()
	}
	if b.AwaitsShow() {
		s.clock.Sooner(&b.ReviewAt, b.ShowBy-s.clock.Now)
	}
	return b.AwaitsShow()
}
