package replica

import (
	"encoding/binary"

	"keystead.example/keystead/internal/proto/format"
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
	if !r.statements.Due() {
		return r.statements.Last()
	}
	r.rollback.NextCounter()
	s := r.statements.Draft()
	s.Stamp = r.stamp(s.Counter, s.Time)
	said := format.NewStatement(r.self.Vault, s, r.link.Sign)
	r.statements.NoteSigned(said)
	r.rollback.NoteIssued(&s)
	r.cfg.Observer.Signed(said)
	r.tx.Trace().StatementBytes = len(said.Raw)
	return said
}

// stamp authenticates a statement's counter and time to this device alone. A peer echoes all three, so
// an echo of a statement that the device has forgotten still proves that its own key made it.
func (r *Replica) stamp(counter uint64, signed int64) uint32 {
	mac := r.link.Seed.Derive("stamp", format.Encode([]any{counter, signed}))
	return binary.BigEndian.Uint32(mac[:])
}

// Restate signs a new statement, which the next Commit makes durable.
func (r *Replica) Restate() {
	r.Tick()
	r.tx.Mark(txn.Statement)
	r.Statement()
}
