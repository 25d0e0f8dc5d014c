package peering

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

const (
	// issuedKept is how many of its own statements a device can recognise in an echo.
	issuedKept = 16
)

// counterLease is how many statements one write to the disk allows.
const counterLease = 256

// Issued is one of this device's statements.
type Issued struct {
	_       struct{} `cbor:",toarray"`
	Counter uint64
	Time    int64
}

// Counter returns a number that no statement of this device's has passed.
func (rb *Rollback) Counter() uint64 { return rb.counter }

// Recent lists this device's latest statements, oldest first.
func (rb *Rollback) Recent() []Issued { return rb.state.Issued }

// NextCounter takes the counter for a new statement, and leases more from the disk if need be.
func (rb *Rollback) NextCounter() {
	if rb.counter++; rb.counter > rb.state.Lease {
		rb.state.Lease = rb.counter + counterLease - 1
		rb.tx.Mark(txn.State)
	}
}

// LeaseAhead takes a new lease if the last has ended, so that the next statement needs no write of its own. It is for a
// commit that is made anyway, and leaves on the disk the lease that a statement signed at that moment would have left.
func (rb *Rollback) LeaseAhead() {
	if rb.counter >= rb.state.Lease {
		rb.state.Lease = rb.counter + counterLease
	}
}

// NoteIssued remembers a new statement, so that the device knows its echo.
func (rb *Rollback) NoteIssued(s *format.Statement) {
	rb.state.Issued = append(rb.state.Issued[max(len(rb.state.Issued)-issuedKept+1, 0):], Issued{Counter: s.Counter, Time: s.Time})
}

// Resume follows a start, when any counter of the last lease may have been used.
func (rb *Rollback) Resume() {
	rb.counter, rb.resumed = rb.state.Lease, rb.state.Lease
	rb.boxes.ResumeDeposits(rb.state.Lease)
}

// IsAnswered reports whether the device has no peer, or holds all of one that has heard it since it started.
func (rb *Rollback) IsAnswered() bool {
	return len(rb.peers.All()) == 0 || rb.peers.Any(func(p *peers.Peer) bool { return p.Echoed > rb.resumed && !rb.contact.MustFetchFrom(p) })
}

// DepositedUpTo returns a counter that no deposit of this folder's has passed, as of its start.
func (rb *Rollback) DepositedUpTo() uint64 { return rb.boxes.ResumedAnywhere() }

// OwnDeposits returns such a counter for each mailbox that is remembered. A disk that was put back unnoticed may have counted
// past a deposit in one that it has not read since. It returns none after a leap, which has passed another folder's counters.
func (rb *Rollback) OwnDeposits() map[wire.Name]uint64 {
	if rb.local.IsRestored() || rb.HasPassedOthers() {
		return nil
	}
	return rb.boxes.ResumedInEach()
}

// EndLease makes the next statement take a new lease.
func (rb *Rollback) EndLease() { rb.counter = max(rb.counter, rb.state.Lease) }

// LoseLastPeer skips some counters. If the disk was put back, no echo will now say so, and a removed
// device passes over word of its removal that comes under a lower counter than it has heard.
func (rb *Rollback) LoseLastPeer() { rb.counter += 1000 * counterLease }

// StartOver begins a run of statements under new keys.
func (rb *Rollback) StartOver() {
	rb.state.Lease, rb.state.Issued, rb.local.Restored, rb.local.Copied, rb.leapt = 0, nil, 0, 0, false
}
