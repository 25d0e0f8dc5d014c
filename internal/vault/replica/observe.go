package replica

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/txn"
)

var errStatement = errors.New("a statement with a forged signature")

// observe takes in a statement. Its author's envelope would be no proof of it: whoever has a copy
// of this device's keys can seal one.
func (r *Replica) observe(m *Mail, s *format.SignedStatement) {
	p := r.peers.Get(s.Device)
	if p == nil || s.Counter <= p.Stated.Counter || m.Ignore != nil && m.Ignore(p, s) {
		return
	}
	if !s.SignedBy(p.Identity) {
		m.refuse(errStatement)
		return
	}
	incomplete := !r.trust.CompleteAfter(p.Stated, s)
	frontier := s.Frontier()
	if slices.ContainsFunc(frontier, r.checkpoints.LiesInRot) {
		return // It cannot be compared yet. The peer's next one will be.
	}
	p.Incomplete = incomplete
	r.traceExchange(p, s.Counter, frontier)
	moved := !slices.Equal(frontier, p.Frontier) || s.Roster != p.Stated.Roster || s.Restored != p.Stated.Restored ||
		!slices.Equal(s.Bases, p.Stated.Bases) || !slices.Equal(s.Uses, p.Stated.Uses) || !slices.Equal(s.Holes, p.Stated.Holes)
	if moved || r.local.Since(p.NewsAt) > time.Hour {
		p.News, p.NewsAt = s.Counter, r.local.Wall
	}
	if r.peers.Regressed(p.Frontier, frontier) {
		p.Twin, p.TwinAt = r.local.Graph.SharedTips(p.Stated.Statement.Frontier(), frontier), r.local.Wall
	}
	r.rememberBranch(p)
	otherGaps := !sameGaps(p.Stated, s)
	p.Stated, p.Frontier, p.Statement, p.Arrived = s, frontier, s.Raw, r.local.Wall
	if otherGaps {
		r.peers.Unsate(p)
	}
	r.tx.Mark(txn.Status)
	if !r.tx.Has(txn.Upkeep) && moved && r.checkpoints.AnyUnerased() {
		r.tx.Mark(txn.Upkeep)
	}
	// A checkpoint that no peer offers any more may never come whole.
	if !r.tx.Has(txn.Checkpoints) && moved && slices.ContainsFunc(r.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return k.Spine == nil }) {
		r.tx.Mark(txn.Checkpoints)
	}
	r.tx.MarkIf(moved && r.checkpoints.Holes().Digest != nil, txn.Checkpoints) // The peer may use one that is lacking here.
	r.cfg.Observer.Unsaved(moved)
	r.cfg.Observer.Heard(p, moved)
	if row := s.Row(r.local.ID); row != nil {
		p.Stranger = false
		r.hearOfSelf(p, row)
	}
	known := p.Apart && !moved
	if p.Apart = !r.local.Graph.HoldsAll(frontier) && r.local.Graph.Lead(r.atMost(p)) > 0; p.Apart {
		r.diverged(p, known)
	} else if p.Incomplete {
		r.peers.DeferComparison(p)
	}
}

// diverged flags that a peer's history and this device's each had something that the other lacked.
func (r *Replica) diverged(p *Peer, known bool) {
	p.Diverged, p.DivergedAt, p.Deferred = p.Stated.Counter, r.counter+1, nil
	// Two devices that cannot merge yet must not answer each other's word of it for ever.
	if r.tx.Mark(txn.Statement); !known {
		r.cfg.Observer.Diverged()
	}
	r.findings.Report(findings.Finding{Kind: findings.Diverged, Devices: []format.DeviceID{p.ID}})
}

// hearOfSelf takes in what a peer says about this device. A tip that is unknown here is only a reason to fetch.
func (r *Replica) hearOfSelf(p *Peer, row *format.Row) {
	// A peer that has a branch unknown here may have taken that one's word for part of ours.
	foreign := slices.ContainsFunc(row.Tips, func(t format.Tip) bool {
		return !r.local.Graph.Holds(format.Ref{Author: r.local.ID, Seq: t.Seq, Hash: t.Hash})
	})
	if foreign {
		r.trustPairingOf(p)
	}
	for _, t := range row.Tips {
		if n := r.local.Graph.Get(t.Hash); n != nil && n.Local && !foreign {
			r.state.Acked = max(r.state.Acked, n.Pos)
		}
	}
	if row.Diverged != 0 && row.Diverged != p.Told {
		p.Told = row.Diverged
		r.findings.Report(findings.Finding{Kind: findings.Diverged, Devices: []format.DeviceID{p.ID}})
	}
	notOurs := func(s Issued) bool { return s.Counter == row.Echo && s.Time != row.EchoTime }
	if row.Echo > r.counter || slices.ContainsFunc(r.state.Issued, notOurs) {
		// A stamp is short, so a peer gets one guess. An honest one is never wrong.
		p.FalseEcho = p.FalseEcho || row.EchoStamp != r.stamp(row.Echo, row.EchoTime)
		if !p.FalseEcho {
			r.trustPairingOf(p)
			r.metCounter(row.Echo)
		}
		return
	}
	if r.echoed(p, row.Echo, row.EchoTime) && r.local.Since(p.Heard) < time.Minute {
		p.Skew, p.Measured = p.Stated.Time-r.local.Wall, true
	}
}

// echoed notes that a peer has heard a statement of this device's, and reports whether that
// is news. An echo carries the time that we signed, so even one of a forgotten statement has its true age.
func (r *Replica) echoed(p *Peer, counter uint64, signed int64) bool {
	if counter <= p.Echoed {
		return false
	}
	p.Echoed, p.Heard = counter, min(max(signed, 0), lastPrintable)
	r.cfg.Observer.Echoed(p)
	if p.Echoed >= p.DivergedAt {
		p.Diverged = 0
	}
	if !r.Overdue(p) {
		r.findings.Resolve(findings.Stale, p.ID)
	}
	return true
}

// lastPrintable is in the year 9999. A peer may echo any number.
const lastPrintable = 253402214400000

// Unchanged takes a peer's word, proved by the caller, that it has heard a statement of this
// device's, and that its own latest one still holds.
func (r *Replica) Unchanged(p *Peer, heard Issued) {
	r.echoed(p, heard.Counter, heard.Time)
	r.traceExchange(p, p.Stated.Counter, p.Frontier)
	p.Arrived = r.local.Wall
	r.tx.Mark(txn.Status)
	r.Touch()
}
