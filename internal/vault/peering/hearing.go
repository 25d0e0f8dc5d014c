package peering

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Listener takes statements in for one device.
type Listener struct {
	*shared
	stamp func(counter uint64, signed int64) uint32
}

// Observe takes in a statement. Its author's envelope would be no proof of it: whoever has a copy
// of this device's keys can seal one.
func (ls *Listener) Observe(m *mail.Mail, s *format.SignedStatement) {
	p := ls.peers.Get(s.Device)
	if p == nil || s.Counter <= p.Stated.Counter || m.Ignore != nil && m.Ignore(p, s) {
		if p != nil && s.Hash != p.Stated.Hash && ls.contact.noteOvertaken(p, s) {
			ls.observer.Unsaved(true)
		}
		return
	}
	if !s.SignedBy(p.Identity) {
		m.Refuse(mail.ErrStatement)
		return
	}
	incomplete := !ls.trust.CompleteAfter(p.Stated, s)
	frontier := s.Frontier()
	if slices.ContainsFunc(frontier, ls.checkpoints.LiesInRot) {
		return // It cannot be compared yet. The peer's next one will be.
	}
	ls.traceExchange(p, s.Counter, frontier)
	moved := !slices.Equal(frontier, p.Frontier) || s.Roster != p.Stated.Roster || s.Restored != p.Stated.Restored || s.IsPersistent() != p.Stated.IsPersistent() ||
		!slices.Equal(s.Bases, p.Stated.Bases) || !slices.Equal(s.Uses, p.Stated.Uses) || !slices.Equal(s.Holes, p.Stated.Holes)
	ls.peers.NoteSuccession(p, s.Counter, frontier, moved)
	ls.alarms.rememberBranch(p)
	ls.contact.noteOvertaken(p, p.Stated)
	otherGaps := !sameGaps(p.Stated, s)
	ls.editions.NoteStated(p)
	p.NoteSureness(s == m.Stated && !m.SlotsUnread && !m.SlotsOwed, s == m.Stated && m.SlotsOwed)
	p.SetStated(s, frontier, incomplete)
	ls.peers.NoteArrival(p)
	if otherGaps {
		ls.peers.Unsate(p)
	}
	ls.tx.Mark(txn.Status)
	if !ls.tx.Has(txn.Upkeep) && moved && ls.checkpoints.AnyUnerased() {
		ls.tx.Mark(txn.Upkeep)
	}
	// A checkpoint that no peer offers any more may never come whole.
	if !ls.tx.Has(txn.Checkpoints) && moved && slices.ContainsFunc(ls.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return k.Spine == nil }) {
		ls.tx.Mark(txn.Checkpoints)
	}
	ls.tx.MarkIf(moved && ls.checkpoints.Holes().Digest != nil, txn.Checkpoints) // The peer may use one that is lacking here.
	ls.observer.Unsaved(moved)
	ls.observer.Heard(p, moved)
	if row := s.Row(ls.local.ID); row != nil {
		p.NoteKnowing()
		ls.hearOfSelf(p, row)
	}
	known := p.Apart && !moved
	if p.SetApart(!ls.local.Graph.HoldsAll(frontier) && ls.local.Graph.Lead(ls.atMost(p)) > 0); p.Apart {
		ls.diverged(p, known)
	} else if p.Incomplete {
		ls.peers.DeferComparison(p)
	}
}

// diverged flags that a peer's history and this device's each had something that the other lacked.
func (ls *Listener) diverged(p *peers.Peer, known bool) {
	p.TellDivergence(ls.rollback.Counter() + 1)
	// Two devices that cannot merge yet must not answer each other's word of it for ever.
	if ls.tx.Mark(txn.Statement); !known {
		ls.observer.Diverged()
	}
	ls.findings.Report(findings.Finding{Kind: findings.Diverged, Devices: []format.DeviceID{p.ID}})
}

// hearOfSelf takes in what a peer says about this device. A tip that is unknown here is only a reason to fetch.
func (ls *Listener) hearOfSelf(p *peers.Peer, row *format.Row) {
	// A peer that has a branch unknown here may have taken that one's word for part of ours.
	foreign := slices.ContainsFunc(row.Tips, func(t format.Tip) bool {
		return !ls.local.Graph.Holds(format.Ref{Author: ls.local.ID, Seq: t.Seq, Hash: t.Hash})
	})
	if foreign {
		ls.rollback.trustPairingOf(p)
	}
	for _, t := range row.Tips {
		if n := ls.local.Graph.Get(t.Hash); n != nil && n.Local && !foreign {
			ls.local.Acked = max(ls.local.Acked, n.Pos)
		}
	}
	if p.NoteTold(row.Diverged) {
		ls.findings.Report(findings.Finding{Kind: findings.Diverged, Devices: []format.DeviceID{p.ID}})
	}
	notOurs := func(s Issued) bool { return s.Counter == row.Echo && s.Time != row.EchoTime }
	if row.Echo > ls.rollback.Counter() || slices.ContainsFunc(ls.rollback.Recent(), notOurs) {
		// A stamp is short, so a peer gets one guess. An honest one is never wrong.
		if row.EchoStamp != ls.stamp(row.Echo, row.EchoTime) {
			p.NoteFalseEcho()
		}
		if !p.FalseEcho {
			ls.rollback.trustPairingOf(p)
			ls.rollback.MetCounter(row.Echo)
		}
		return
	}
	if ls.echoed(p, row.Echo, row.EchoTime) && ls.local.Since(p.Heard) < time.Minute {
		p.SetSkew(p.Stated.Time-ls.local.Wall, true)
	}
}

// echoed notes that a peer has heard a statement of this device's, and reports whether that
// is news. An echo carries the time that we signed, so even one of a forgotten statement has its true age.
func (ls *Listener) echoed(p *peers.Peer, counter uint64, signed int64) bool {
	if counter <= p.Echoed {
		return false
	}
	p.NoteEcho(counter, min(max(signed, 0), LastPrintable))
	ls.observer.Echoed(p)
	p.EndTelling()
	if !ls.contact.Overdue(p) && ls.findings.ResolveLazily(findings.Stale, p.ID) {
		ls.observer.Unsaved(true)
	}
	return true
}

// LastPrintable is in the year 9999. A peer may echo any number.
const LastPrintable = 253402214400000

// Unchanged takes a peer's word, proved by the caller, that it has heard a statement of this
// device's, and that its own latest one still holds.
func (ls *Listener) Unchanged(p *peers.Peer, heard Issued) {
	ls.echoed(p, heard.Counter, heard.Time)
	ls.traceExchange(p, p.Stated.Counter, p.Frontier)
	ls.peers.NoteArrival(p)
	ls.tx.Mark(txn.Status)
	ls.observer.Unsaved(false)
}

func sameGaps(a, b *format.SignedStatement) bool {
	gaps := func(s *format.SignedStatement) (rows []format.Row) {
		return slices.DeleteFunc(slices.Clone(s.Rows), func(row format.Row) bool { return row.Gap == 0 })
	}
	return slices.EqualFunc(gaps(a), gaps(b), func(x, y format.Row) bool { return x.Device == y.Device && x.Gap == y.Gap })
}
