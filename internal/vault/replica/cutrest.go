package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
)

// The rest of a large edit mends a cut only if it applies. Being stored is not enough, since it may be held.

// reportHeldRests raises the alarm where a removal falls between two revisions of one edit.
func (r *Replica) reportHeldRests() {
	for _, m := range r.trust.LastRoster().Members {
		if m.Paired() || m.ID == r.local.ID {
			continue
		}
		for _, tip := range r.checkpoints.AppliesUpTo(m) {
			last := r.local.Graph.Get(tip.Hash)
			if last == nil || !last.More {
				continue
			}
			applies := r.checkpoints.Applier()
			goesOn := func(n *history.Node) bool { return n.Continues && r.local.Graph.Previous(n) == last && applies(n.Ref) }
			if !r.isHidden(last) && !slices.ContainsFunc(r.local.Graph.Chain(m.ID), goesOn) {
				r.reportCut(last.Ref)
			}
		}
	}
}

// resolveCuts ends the alarms of edits that have become whole.
func (r *Replica) resolveCuts() {
	r.findings.ResolveAll(func(f *findings.Finding) bool {
		return f.Kind == findings.CutEdit && !f.Resolved && r.restApplies(f.Devices[0], f.Detail)
	})
}

// mayBeCutAgain reports whether an edit that was whole may have ceased to be. Its rest may merely have been erased.
func (r *Replica) mayBeCutAgain(last format.Ref) bool {
	return !history.AllApply(r.local.Graph.Tips(last.Author), r.checkpoints.Applier()) && !r.restApplies(last.Author, last.Hash.String())
}

// restApplies reports whether all of an edit after one part applies. It goes by the part's hash, since that may be erased.
func (r *Replica) restApplies(author format.DeviceID, part string) bool {
	applies, parts := r.checkpoints.Applier(), map[string]bool{part: true}
	for _, n := range r.local.Graph.Chain(author) {
		isPart := func(p format.Ref) bool { return p.Author == author && p.Seq == n.Seq-1 && parts[p.Hash.String()] }
		if !n.Continues || !slices.ContainsFunc(n.Parents, isPart) || !applies(n.Ref) {
			continue
		}
		if !n.More {
			return true
		}
		parts[n.Hash.String()] = true
	}
	return false
}
