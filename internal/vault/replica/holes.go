// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// A device that crossed a gap holds some revisions only as links. If that checkpoint stops being usable, as when
// its author turns out to have been removed, those are holes: the head stays, but their contents are missing.
// The device acknowledges none of them, warns on reads, and asks for each by its hash, as it would for a chunk.

// fillHole stores a revision that has come in place of a chunk, and reports whether it was wanted.
func (r *Replica) fillHole(m *Mail, data []byte) bool {
	var signed format.Signed
	if r.checkpoints.Holes().Wanted == nil || format.Decode(data, &signed) != nil {
		return false
	}
	rev, err := format.ParseRevision(r.self.Vault, signed)
	if err != nil || !r.local.Graph.Holds(rev.Ref()) || !r.checkpoints.IsHole(rev) {
		return false
	}
	// Its hash is in the history already, so it needs nobody to vouch for it.
	if err = r.authentic(r.trust.Roster(), rev); err == nil && !rev.Whole() {
		err = errBody
	}
	if err == nil {
		err = r.attach(rev, false)
	}
	if err != nil {
		m.refuse(err)
	}
	return err == nil
}

// holesAreForGood reports whether every peer has said that it holds the same history, with the same holes,
// or has been awaited in vain, and all that can be salvaged of them has been.
func (r *Replica) holesAreForGood() bool {
	if r.awaitsKeyOfBase() {
		return false
	}
	if len(r.peers.All()) == 0 && r.awaitsRecoveredDevice() {
		return false
	}
	frontier := r.local.Graph.Frontier()
	return !r.peers.Any(func(p *Peer) bool {
		if r.awaitedInVain(p) {
			return false
		}
		return p.Stated.Roster != r.trust.Roster().Digest || !slices.Equal(p.Frontier, frontier) || !slices.Equal(p.Stated.Holes, r.checkpoints.Holes().Digest)
	})
}

// awaitedInVain reports whether a peer has been silent throughout a week in which this device had holes. It may be
// gone for good, and no purge is erased meanwhile. If it turns up with a given-up edit, it writes that again.
func (r *Replica) awaitedInVain(p *Peer) bool {
	return r.state.HolesAge != 0 && r.ageOf(r.state.HolesAge-1) > peers.CheckpointGrace && r.knownAbsent(p)
}

// timeHoles keeps count of how long there have been holes. Nobody would fill those of a device that is not paired.
func (r *Replica) timeHoles() {
	has := r.checkpoints.Holes().Digest != nil && r.trust.Self().Paired()
	if has != (r.state.HolesAge != 0) {
		r.tx.Mark(txn.State)
		if r.state.HolesAge = 0; has {
			r.state.HolesAge = r.state.Age + 1
		}
	}
	r.waiting = r.waiting || has
}

// awaitsRecoveredDevice reports whether a removal by the paper key has lately come ahead of its history.
// The device that was recovered with it may be unknown here, and able to fill the holes.
func (r *Replica) awaitsRecoveredDevice() bool {
	return slices.ContainsFunc(r.trust.Roster().Of(format.Remove), func(a *format.Revision) bool {
		ahead := a.Author == r.trust.Roster().Paper.ID && a.Version == format.Version && !r.local.Graph.Holds(a.Ref())
		return ahead && r.local.Since(r.trust.Get(a.Hash).Stored) < peers.CheckpointGrace
	})
}

// doWithoutHoles notes any holes in some records, and salvages them.
func (r *Replica) doWithoutHoles(state *records.State) {
	if r.checkpoints.Holes().Digest != nil {
		state.DoWithout(slices.Collect(maps.Values(r.checkpoints.Holes().Edits)))
		r.salvage(state)
	}
}

// salvage lists as held what the unusable bases say of the holes. Nothing else may be left of those edits.
func (r *Replica) salvage(state *records.State) {
	inHole := func(o records.Origin) bool {
		return r.checkpoints.Holes().Edits[o.Rev] == records.RefOf(o) || r.mayBeInSealHole(records.RefOf(o))
	}
	covered := r.checkpoints.SetOf(r.checkpoints.Active()...)
	for _, k := range r.checkpoints.UnusableBases() {
		if theirs, _, err := r.replay([]*checkpoint.Checkpoint{k}, nil, r.checkpoints.Applier()); err == nil {
			set, old := r.checkpoints.SetOf(k), r.checkpoints.SummaryOf(k)
			// What a checkpoint in use has merged and does not keep was replaced or purged, and a copy must not bring it back.
			merged := theirs.CopiesOf(func(original format.Ref) bool { return covered.Has(original) && !state.DoesWithout(original) })
			lacked := func(o records.Origin) bool { return inHole(o) && !merged[o] }
			state.Salvage(theirs, func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) }, lacked)
		}
	}
}
