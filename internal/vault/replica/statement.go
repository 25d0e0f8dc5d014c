package replica

import (
	"encoding/binary"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/basis"
	"keystead.example/keystead/internal/vault/txn"
)

// advanced notes that what this device holds has changed. That ends the lease, so
// that a store rolled back past the change meets counters which it never had.
func (r *Replica) advanced() {
	r.rollback.WatchOwnChain()
	r.rollback.CloseBranches()
	r.rollback.EndLease()
	r.local.Changes++
	r.tx.Mark(txn.Statement | txn.Status)
	if !r.tx.Has(txn.Upkeep) && r.checkpoints.AnyUnerased() {
		r.tx.Mark(txn.Upkeep)
	}
	r.cfg.Observer.Advanced()
}

// Statement returns this device's current statement, signing a new one if the last
// is out of date. Counters are leased from the disk in blocks, so that a statement
// which only answers or echoes costs no write.
func (r *Replica) Statement() *format.SignedStatement {
	r.review()
	if !r.tx.Has(txn.Statement) && r.said != nil {
		return r.said
	}
	r.rollback.NextCounter()
	s := r.Draft()
	s.Stamp = r.stamp(s.Counter, s.Time)
	r.said = format.NewStatement(r.self.Vault, s, r.link.Sign)
	r.tx.Clear(txn.Statement)
	r.rollback.NoteIssued(&s)
	r.cfg.Observer.Signed(r.said)
	r.tx.Trace().StatementBytes = len(r.said.Raw)
	return r.said
}

// Draft returns what a statement would say now, apart from its stamp.
func (r *Replica) Draft() format.Statement {
	s := format.Statement{
		Device: r.local.ID, Counter: r.rollback.Counter(), Time: r.local.Wall,
		Restored: r.state.Restored != 0, Reach: r.Reach,
		Acts: uint32(r.trust.Count()), Roster: r.trust.Roster().Digest,
		Bases: basis.DigestsOf(r.checkpoints.BasesByNeed()), Uses: basis.DigestsOf(r.checkpoints.Active()), Holes: r.checkpoints.Holes().Digest, Reads: format.Protocol,
		Edition: r.editions.Serial(),
	}
	s.Beacon = uint32(r.cfg.Beacon / time.Minute)
	for _, m := range r.trust.Roster().Members {
		row := format.Row{Device: m.ID, Gap: r.stock.Gap(m.ID), Hole: r.checkpoints.Holes().Highest[m.ID]}
		for _, t := range r.local.Graph.Tips(m.ID) {
			row.Tips = append(row.Tips, format.Tip{Seq: t.Seq, Hash: t.Hash})
		}
		if p := r.peers.Get(m.ID); p != nil {
			row.Echo, row.EchoTime, row.EchoStamp = p.Stated.Counter, p.Stated.Time, p.Stated.Stamp
			row.Diverged = p.Diverged
		} else if row.Tips == nil && (!m.Paper || row.Gap == 0) && (m.ID != r.local.ID || !r.contact.MustSayJoined()) {
			// The paper key writes no edits, so its row is always free to carry BaseGap.
			// An empty row about this device says that it has joined, which it can do while locked.
			continue
		}
		s.Rows = append(s.Rows, row)
	}
	r.trust.LeaveOutRetired(&s)
	return s
}

// stamp authenticates a statement's counter and time to this device alone. A peer echoes all three, so
// an echo of a statement that the device has forgotten still proves that its own key made it.
func (r *Replica) stamp(counter uint64, signed int64) uint32 {
	mac := r.link.Seed.Derive("stamp", format.Encode([]any{counter, signed}))
	return binary.BigEndian.Uint32(mac[:])
}

// Outdate makes the next statement a new one, with a fresh counter, time and echoes.
func (r *Replica) Outdate() { r.tx.Mark(txn.Statement) }

// LastStatement returns the latest statement signed since the device started, or nil.
func (r *Replica) LastStatement() *format.SignedStatement { return r.said }

// Restate signs a new statement, which the next Commit makes durable.
func (r *Replica) Restate() {
	r.Tick()
	r.tx.Mark(txn.Statement)
	r.Statement()
}
