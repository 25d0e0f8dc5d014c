package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// A deposit that this folder did not write, in its own slot, may be the only sign of an edit. The device is about to write over it.

// HasPassedOthers reports whether the counter has been taken past another folder's, by a leap or for a copy's renewal.
// That accounts for the counters, and not for what was left under them. So a slot's counter no longer shows who wrote the slot.
func (rb *Rollback) HasPassedOthers() bool { return rb.MetCopy() || rb.trust.RenewedUpTo() != 0 }

// maxAnnounced bounds the tips that are remembered from such deposits. The latest are kept.
const maxAnnounced = format.MaxPaired

// NoteAnnounced takes the checked statement of such a deposit.
func (rb *Rollback) NoteAnnounced(s *format.SignedStatement) {
	signs := &rb.state.Copy
	rb.slotBases = s.Bases
	if !rb.AwaitsAnnounced() {
		signs.Announced = nil
	}
	loss := rb.Loss()
	for _, tip := range s.Frontier() {
		if loss != nil && !rb.IsMadeGood(loss) && tip.Seq <= history.TopOf(loss.Tips, tip.Author) {
			continue // A salvage has told of that already.
		}
		if rb.trust.Roster().Get(tip.Author).Paired() && !rb.local.Graph.Holds(tip) && !slices.Contains(signs.Announced, tip) {
			signs.Announced = append(signs.Announced[max(len(signs.Announced)-maxAnnounced+1, 0):], tip)
			rb.tx.Mark(txn.State | txn.Status)
			if s.Counter > max(signs.Disowned, rb.trust.RenewedUpTo()) {
				rb.alarm() // The owner ends the wait by acknowledging it.
			}
		}
	}
}

// AwaitsAnnounced reports whether one has named an edit that has not come. Only the owner ends that wait, and no clock.
func (rb *Rollback) AwaitsAnnounced() bool { return !rb.local.Graph.HoldsAll(rb.state.Copy.Announced) }

// NoteOverwritten says that one could not be read whole.
func (rb *Rollback) NoteOverwritten() {
	if !rb.state.Copy.Overwrote {
		rb.state.Copy.Overwrote = true
		rb.tx.Mark(txn.State)
		rb.alarm()
	}
}

// Overwrote reports whether that has happened since the owner last acknowledged the alarm.
func (rb *Rollback) Overwrote() bool { return rb.state.Copy.Overwrote }

// CopyRestsOn reports whether such a deposit, or a twin, has a checkpoint for a base.
func (rb *Rollback) CopyRestsOn(h format.Hash) bool {
	twin := rb.Twin()
	return slices.Contains(rb.slotBases, h.Short()) || twin != nil && slices.Contains(twin.Stated.Bases, h.Short())
}
