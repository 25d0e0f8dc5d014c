package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
)

// A device that has heard the thief first takes the owner's device for the removed one, and turns its removal
// away. It sets that aside all the same: if the paper key sides with the owner, only that says where to cut.

var turnedAwayKey = []byte("turned away")

// A removed device can sign any number of removals, so each gets a share of the room.
const (
	turnedAwayPerSigner = 8
	turnedAwayBytes     = 1 << 20
)

// turnedAway returns the removals that are set aside, and not stored as acts.
func (r *Replica) turnedAway() (removals []*format.Revision) {
	var signed []format.Signed
	if !r.state.TurnedAway || format.Decode(r.get(kv.Meta, turnedAwayKey), &signed) != nil {
		return nil
	}
	for _, s := range signed {
		rev, err := format.ParseRevision(r.self.Vault, s)
		if err == nil && r.acts[rev.Hash] == nil {
			removals = append(removals, rev)
		}
	}
	return removals
}

// turnAway sets aside a removal that has come from its signer, who is removed.
func (r *Replica) turnAway(rev *format.Revision) {
	unpairs := func(c format.Cut) bool { return r.roster.Get(c.Device) != nil }
	if !slices.ContainsFunc(rev.Op.Cuts, unpairs) || !rev.Whole() && len(rev.Raw.Body) > 0 {
		return
	}
	signed, size, bySigner := []format.Signed{rev.Raw}, rev.Raw.Size(), 0
	for _, a := range r.turnedAway() {
		if a.Hash == rev.Hash {
			return
		}
		if signed, size = append(signed, a.Raw), size+a.Raw.Size(); a.Author == rev.Author {
			bySigner++
		}
	}
	if bySigner < turnedAwayPerSigner && len(signed) <= maxTrial && size <= turnedAwayBytes && r.authentic(r.roster, rev) == nil {
		r.state.TurnedAway = true
		r.put(kv.Meta, turnedAwayKey, format.Encode(signed))
	}
}
