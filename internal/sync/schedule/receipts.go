package schedule

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// receipts returns this device's latest receipt from each mailbox in use.
func (dp *depositor) receipts() (receipts []format.Receipt) {
	for _, l := range dp.s.links.All {
		if r, ok := dp.s.replica.Boxes.LastReceipt(l.Channel); l.Wanted && !l.Standby && ok && len(r.Marks) > 0 {
			receipts = append(receipts, r)
		}
	}
	return receipts
}

// listed returns the servers of the vault's list. Bundles are written and read with none of them in use.
func (dp *depositor) listed() *routes.Map { return routes.New(dp.s.replica, false, false) }

// storedReceipts is receipts for a bundle.
func (dp *depositor) storedReceipts() (receipts []format.Receipt) {
	m := dp.listed()
	for _, route := range m.Current() {
		if r, ok := dp.s.replica.Boxes.LastReceipt(m.Routes[route].Channel); ok && len(r.Marks) > 0 {
			receipts = append(receipts, r)
		}
	}
	return receipts
}

// issuer returns the mailbox that has a receipt's box, or nil. via is nil for a bundle.
func (dp *depositor) issuer(r format.Receipt, via *link.Link) *link.Link {
	has := func(path wire.Path) bool { return path.Role == wire.Mailbox && path.Channel == r.Box }
	if i := slices.IndexFunc(dp.s.links.All, func(l *link.Link) bool { return has(l.Path) }); i >= 0 {
		return dp.s.links.All[i]
	}
	if via != nil {
		return nil
	}
	for _, route := range dp.listed().Routes {
		if has(route.Path) {
			return &link.Link{Path: route.Path}
		}
	}
	return nil
}

func (dp *depositor) takeReceipt(p *peer.Peer, via *link.Link, r format.Receipt) {
	s := dp.s
	l := dp.issuer(r, via)
	if l == nil {
		return
	}
	var open *exchange.Mailbox
	if l.Box != nil {
		open = l.Box.Mailbox
	}
	kept, err := s.x.TakeReceipt(p.Known, l.Server, open, r)
	if err != nil {
		s.links.Reject(via, err)
	}
	if kept {
		s.clock.Sooner(&s.saveAt, tuning.AckSave)
	}
	if kept && l.Box != nil {
		s.clock.Sooner(&l.Box.RecheckAt, tuning.RecheckWait)
	}
}

// recheck reads a mailbox if a peer's receipt shows more than it has shown here. The answer either covers
// that receipt, or proves the mailbox stale.
func (dp *depositor) recheck(l *link.Link) {
	s := dp.s
	b := l.Box
	if b.RecheckAt == 0 || !s.round.hurry && (!s.clock.Passed(b.RecheckAt) || dp.checksInSoon()) {
		return
	}
	b.RecheckAt = 0
	// One from an earlier incarnation is never covered, and can come again and again.
	same, other := b.Doubted()
	if same || other && (l.RecheckedChanges != s.replica.Changes() || !s.clock.Within(l.RecheckedAt, tuning.RecheckEvery)) {
		l.RecheckedAt, l.RecheckedChanges = s.clock.Now, s.replica.Changes()
		b.ReadAt, b.Noticed = s.clock.Now, false
	}
}
