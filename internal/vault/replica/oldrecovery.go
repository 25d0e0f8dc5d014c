package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// NeedsRoll reports whether a device waits in such a vault. A peer that has not heard of the recovery would let it in.
func (r *Replica) NeedsRoll() bool { return r.trust.Roster().Rolls() == nil && r.unapproved() != nil }

// setsAside reports whether the checked acts of a stranger's must wait for the owner.
// It notes the device on which he has to decide. Those that it has paired are asked about in their turn.
func (r *Replica) setsAside(acts []*format.Revision, roster *membership.Roster) bool {
	first := r.peers.FirstUnapproved(acts, roster)
	if first != nil {
		r.setAside(peers.VouchedFor(first), roster.LeadingTo(func(*format.Revision) bool { return false }, first))
	}
	return first != nil
}
