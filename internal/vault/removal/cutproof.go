package removal

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/trust"
)

// ProveCuts gives a removal or a roll what other devices need to tell which edits some of its cuts cover, even if no more
// ever comes from this device. It must travel ahead of any backlog, so the links get only the room
// that it, and the others that a peer lacks, leave in a letter.
func (dr *Drafter) ProveCuts(op *format.Op, cuts []format.Cut) {
	var frontiers [][]format.Ref
	for _, p := range dr.peers.All() {
		if !slices.ContainsFunc(cuts, func(c format.Cut) bool { return c.Device == p.ID }) {
			frontiers = append(frontiers, p.Frontier)
		}
	}
	// The margin is for the rest of the header, and for the small removals that may follow.
	const margin = 8 << 10
	most, room := format.MaxCutLinks, letters.UrgentLimit-margin-len(format.Encode(op))
	for _, a := range dr.offers.UrgentActs(dr.peers.All()) {
		room -= trust.ActSize(a)
	}
	for i, c := range cuts {
		left := len(cuts) - i
		proof := dr.local.Graph.Prove(c.Tips, frontiers, most/left, room/left, dr.lineage.StrandedLinks(c.Device)...)
		op.Stated = append(op.Stated, proof.Stated[:min(len(proof.Stated), maxStated/len(cuts))]...)
		op.Stated = append(op.Stated, dr.local.Graph.Marks(proof, frontiers, maxStated/len(cuts)-len(proof.Stated))...)
		if len(proof.Links) > 0 {
			packed := format.PackLinks(proof.Links)
			op.Links, most, room = append(op.Links, packed), most-len(proof.Links), room-len(packed)
		}
	}
}

// maxStated has room for two branches on each peer, or for several devices that are removed at once. Marks take what is left.
const maxStated = 2 * format.MaxPaired
