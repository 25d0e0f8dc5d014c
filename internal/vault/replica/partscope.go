package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// A snapshot that has part of a large edit cannot be shown without it. So a checkpoint leaves out the parts that are
// hidden, which stay stored and merge like any concurrent edit. One that has a part all the same says so.

// scopeWithoutParts is scopeWithout for the hidden parts too. It returns nil if there are none, or they cannot be left out.
func (r *Replica) scopeWithoutParts(seals, unread []*history.Node, found recovered) *scope {
	parts, _ := r.unfinished()
	// A checkpoint must follow all of its own author's revisions.
	parts = slices.DeleteFunc(parts, func(n *history.Node) bool { return n.Author == r.local.ID })
	if len(parts) == 0 {
		return nil
	}
	return r.scopeWithout(seals, slices.Concat(unread, parts), found)
}

// partsUnder lists the cuts that a checkpoint with some parents must tell of: those that the owner has not acknowledged.
func (r *Replica) partsUnder(parents []format.Ref) (parts []format.Ref) {
	r.reportCutEdits()
	set := r.local.Graph.Under(parents)
	// An alarm can outlast its cause if the rest came in a snapshot, and must then not spread.
	for _, n := range r.local.Graph.Log() {
		if n.More && set.Has(n.Ref) && !slices.Contains(parents, n.Ref) && r.findings.HasAlarm(n.Ref) {
			parts = append(parts, n.Ref)
		}
	}
	for _, t := range parents {
		if n := r.local.Graph.Get(t.Hash); r.findings.HasAlarm(t) || n != nil && r.isHidden(n) {
			parts = append(parts, t)
		}
	}
	return parts[:min(len(parts), format.MaxMembers)]
}

// reportPartsInSnapshots raises the alarm for the parts that this device has only through a checkpoint.
func (r *Replica) reportPartsInSnapshots() {
	for _, k := range r.checkpoints.Active() {
		for _, part := range k.Op.Unfinished {
			onlyLink := r.local.Graph.Get(part.Hash) == nil && r.checkpoints.SetOf(k).Has(part)
			if onlyLink && r.checkpoints.Applier()(part) && !r.restApplies(part.Author, part.Hash.String()) {
				r.reportCut(part)
			}
		}
	}
}
