package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
)

// A device keeps those edits of a removed device that it had stored in time. A suspended device's edits can be erased
// while they are held, and their author be approved and removed after that. So a base remembers when they arrived.

// maxHeldArrivals bounds them. The latest are remembered, since a keep of one covers all before it.
const maxHeldArrivals = 1024

// heldArrivals returns when the revisions came that a checkpoint holds and whose authors may yet be removed.
// Those revisions, and the checkpoints that it supersedes, are about to be erased.
func (r *Replica) heldArrivals(k *checkpoint, superseded []*checkpoint) (all []arrival) {
	if k.Op.Applied == nil {
		return nil
	}
	for _, n := range r.graph.Log() {
		if n.Kind.HasValues() {
			all = append(all, arrival{Ref: n.Ref, Pos: n.Pos, Stored: n.Stored})
		}
	}
	for _, earlier := range superseded {
		all = append(all, earlier.Arrivals...)
		for _, t := range earlier.Parents {
			all = append(all, arrival{Ref: t, Pos: earlier.pos, Stored: earlier.stored})
		}
	}
	set, applied := r.setOf(k), r.appliedBy(k)
	all = slices.DeleteFunc(all, func(a arrival) bool {
		m := r.roster.Get(a.Ref.Author)
		return m == nil || m.Removals != nil || !set.Has(a.Ref) || applied.Has(a.Ref)
	})
	// Of several for one revision, the earliest counts.
	slices.SortFunc(all, func(a, b arrival) int { return cmp.Or(a.Ref.Compare(b.Ref), cmp.Compare(a.Pos, b.Pos)) })
	all = slices.CompactFunc(all, func(a, b arrival) bool { return a.Ref == b.Ref })
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.Pos, b.Pos) })
	return all[max(len(all)-maxHeldArrivals, 0):]
}

// erasedInTime returns those of a removed device's revisions that were erased while held, and had come in time.
func (r *Replica) erasedInTime(m *membership.Member) (tips []format.Ref) {
	for _, k := range r.checkpoints {
		for _, a := range k.Arrivals {
			if a.Ref.Author == m.ID && r.inTime(m, a.Pos, a.Stored) {
				tips = append(tips, a.Ref)
			}
		}
	}
	if !r.contentBetween(m.ID, m.Kept, tips) {
		return nil
	}
	return tips
}
