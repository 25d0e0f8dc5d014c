package replica

import (
	"cmp"
	"math"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/txn"
)

// A slot under this device's key that it did not write shows that its disk was put back or copied. But such a disk leases
// the same counters again, so its lease does not say which slots are its own. It keeps, for each mailbox, a counter from
// which no statement has gone there. That rises only in a run that has read the mailbox and goes on to deposit.

// withinLease stands for the counter after the lease, whatever that is when the device next starts.
const withinLease = math.MaxUint64

// resumeDeposits follows a start. What it sets is saved with the next lease.
func (r *Replica) resumeDeposits() {
	r.resumed = r.state.Lease
	r.state.Undeposited = cmp.Or(r.state.Undeposited, r.state.Lease+1)
	for _, b := range r.state.Boxes {
		if b.Undeposited == withinLease {
			b.Undeposited = r.state.Lease + 1
		}
	}
}

// Resumed returns a number that no deposit in a mailbox from before this device started has passed, unless its disk was
// put back or copied: a lease is durable before anything is sent under it. A leap takes it past the counters that caused it.
func (r *Replica) Resumed(name wire.Name) uint64 {
	if from := cmp.Or(r.Box(name).Undeposited, r.state.Undeposited); from != 0 && from != withinLease {
		return from - 1
	}
	return r.resumed
}

// AllowDeposits makes the next start take any slot within the lease for its own, in a mailbox that has been read.
// Call it before a deposit is sent there.
func (r *Replica) AllowDeposits(name wire.Name) {
	if b := r.Box(name); b.Undeposited != withinLease {
		b.Undeposited = withinLease
		r.tx.Mark(txn.State)
	}
}

// accountForAllDeposits follows a leap, which has accounted for the other copy's deposits in every mailbox.
func (r *Replica) accountForAllDeposits() {
	r.resumed = r.counter
	for _, b := range r.state.Boxes {
		r.tx.MarkIf(b.Undeposited != 0, txn.State)
		b.Undeposited = 0
	}
	r.tx.MarkIf(r.state.Undeposited != 0, txn.State)
	r.state.Undeposited = 0
}

// forgetDeposits hands a mailbox's bound to the one for all that are not remembered, in case it is used again.
func (r *Replica) forgetDeposits(b *Box) {
	if b.Undeposited == withinLease {
		r.state.Undeposited = 0
	} else if r.state.Undeposited != 0 {
		r.state.Undeposited = max(r.state.Undeposited, b.Undeposited)
	}
}
