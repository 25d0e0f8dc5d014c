package replica

import (
	"keystead.example/keystead/internal/proto/format"
)

// TakeOwnPage is TakeOwn for a page of this device's own slot. What lacks its parents is parked.
func (r *Replica) TakeOwnPage(m *Mail) {
	r.TakeOwn(m)
	for _, rev := range m.ParsedRevisions {
		if !r.local.Graph.Holds(rev.Ref()) && !r.local.Graph.HoldsAll(rev.Parents) && r.gate.Admissible(m, rev) == nil {
			r.carried.Park(rev)
			r.keepOwnGrant(rev) // If its parents never come, nothing else opens the edits that follow it.
		}
	}
}

// retryParked comes before a refill ends, so that what it attaches is no sign of another restore.
func (r *Replica) retryParked() {
	attach := func(rev *format.Revision) {
		if r.gate.Authentic(r.trust.Roster(), rev) == nil && r.alarms.CheckKeep(r.local.ID, rev) == nil {
			_ = r.attach(rev, false) // Otherwise it stays parked.
		}
	}
	if r.carried.HasParked() && r.carried.RetryParked(attach) {
		r.enact()
		r.review()
		r.rollback.WatchOwnChain()
	}
}

// holdParked ends the wait once every peer has given what it has, and no running copy may bring the parents.
func (r *Replica) holdParked() {
	if !r.local.IsRestored() && (!r.local.IsCopied() || !r.rollback.AwaitsAnnounced()) && r.carried.HoldParked() {
		r.rejoiner.HandOver(r.secrets()) // This step's upkeep is over, and a read may come before the next.
	}
}

// EncloseParked puts parked revisions in a letter, and signs for them.
func (r *Replica) EncloseParked(letter *format.Letter, parked []*format.Revision) *format.Letter {
	var hashes []format.Hash
	for _, rev := range parked {
		letter.Revisions, hashes = append(letter.Revisions, rev.Raw), append(hashes, rev.Hash)
	}
	letter.Pin = new(r.link.Sign(format.PinHash(r.self.Vault, hashes)))
	return letter
}
