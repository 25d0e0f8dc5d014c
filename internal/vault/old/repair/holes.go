// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package repair

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// A device that crossed a gap holds some revisions only as links. If that checkpoint stops being usable, as when
// its author turns out to have been removed, those are holes: the head stays, but their contents are missing.
// The device acknowledges none of them, warns on reads, and asks for each by its hash, as it would for a chunk.

// HolesAreForGood reports whether every peer has said that it holds the same history, with the same holes,
// or has been awaited in vain, and all that can be salvaged of them has been.
func (rp *Repairer) HolesAreForGood() bool {
	if rp.access.AwaitsKeyOfBase() {
		return false
	}
	if len(rp.peers.All()) == 0 && rp.awaitsRecoveredDevice() {
		return false
	}
	frontier := rp.local.Graph.Frontier()
	return !rp.peers.Any(func(p *peers.Peer) bool {
		if rp.awaitedInVain(p) {
			return false
		}
		return p.Stated.Roster != rp.trust.Roster().Digest || !slices.Equal(p.Frontier, frontier) || !slices.Equal(p.Stated.Holes, rp.checkpoints.Holes().Digest)
	})
}

// awaitedInVain reports whether a peer has been silent throughout a week in which this device had holes. It may be
// gone for good, and no purge is erased meanwhile. If it turns up with a given-up edit, it writes that again.
func (rp *Repairer) awaitedInVain(p *peers.Peer) bool {
	return rp.state.HolesAge != 0 && rp.timeline.AgeOf(rp.state.HolesAge-1) > peers.CheckpointGrace && rp.contact.KnownAbsent(p)
}

// TimeHoles keeps count of how long there have been holes. Nobody would fill those of a device that is not paired.
func (rp *Repairer) TimeHoles() {
	has := rp.checkpoints.Holes().Digest != nil && rp.trust.Self().Paired()
	if has != (rp.state.HolesAge != 0) {
		rp.tx.Mark(txn.State)
		if rp.state.HolesAge = 0; has {
			rp.state.HolesAge = rp.timeline.Age() + 1
		}
	}
	rp.timeline.WaitIf(has)
}

// awaitsRecoveredDevice reports whether a removal by the paper key has lately come ahead of its history.
// The device that was recovered with it may be unknown here, and able to fill the holes.
func (rp *Repairer) awaitsRecoveredDevice() bool {
	return slices.ContainsFunc(rp.trust.Roster().Of(format.Remove), func(a *format.Revision) bool {
		ahead := a.Author == rp.trust.Roster().Paper.ID && a.Version == format.Version && !rp.local.Graph.Holds(a.Ref())
		return ahead && rp.local.Since(rp.trust.Get(a.Hash).Stored) < peers.CheckpointGrace
	})
}
