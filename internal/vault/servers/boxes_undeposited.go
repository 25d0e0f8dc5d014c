package servers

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

// ResumeDeposits follows a start. What it sets is saved with the next lease.
func (bx *Boxes) ResumeDeposits(lease uint64) {
	bx.resumed = lease
	bx.state.Undeposited = cmp.Or(bx.state.Undeposited, lease+1)
	for _, b := range bx.state.Boxes {
		if b.Undeposited == withinLease {
			b.Undeposited = lease + 1
		}
	}
}

// Resumed returns a number that no deposit in a mailbox from before this device started has passed, unless its disk was
// put back or copied: a lease is durable before anything is sent under it. A leap takes it past the counters that caused it.
func (bx *Boxes) Resumed(name wire.Name) uint64 { return bx.resumedIn(bx.Box(name)) }

// ResumedAnywhere is Resumed for all mailboxes, whether or not they are remembered.
func (bx *Boxes) ResumedAnywhere() uint64 {
	highest := bx.resumedIn(new(Box))
	for _, b := range bx.state.Boxes {
		highest = max(highest, bx.resumedIn(b))
	}
	return highest
}

// ResumedInEach is Resumed for each mailbox that is remembered.
func (bx *Boxes) ResumedInEach() map[wire.Name]uint64 {
	each := map[wire.Name]uint64{}
	for name, b := range bx.state.Boxes {
		each[name] = bx.resumedIn(b)
	}
	return each
}

func (bx *Boxes) resumedIn(b *Box) uint64 {
	if from := cmp.Or(b.Undeposited, bx.state.Undeposited); from != 0 && from != withinLease {
		return from - 1
	}
	return bx.resumed
}

// AllowDeposits makes the next start take any slot within the lease for its own, in a mailbox that has been read.
// Call it before a deposit is sent there.
func (bx *Boxes) AllowDeposits(name wire.Name) {
	if b := bx.Box(name); b.Undeposited != withinLease {
		b.Undeposited = withinLease
		bx.tx.Mark(txn.State)
	}
}

// AccountForAllDeposits follows a leap, which has accounted for the other copy's deposits in every mailbox.
func (bx *Boxes) AccountForAllDeposits(counter uint64) {
	bx.resumed = counter
	for _, b := range bx.state.Boxes {
		bx.tx.MarkIf(b.Undeposited != 0, txn.State)
		b.Undeposited = 0
	}
	bx.tx.MarkIf(bx.state.Undeposited != 0, txn.State)
	bx.state.Undeposited = 0
}

// forgetDeposits hands a mailbox's bound to the one for all that are not remembered, in case it is used again.
func (bx *Boxes) forgetDeposits(b *Box) {
	if b.Undeposited == withinLease {
		bx.state.Undeposited = 0
	} else if bx.state.Undeposited != 0 {
		bx.state.Undeposited = max(bx.state.Undeposited, b.Undeposited)
	}
}
