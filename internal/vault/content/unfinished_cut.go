package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
)

// The rest of a large edit mends a cut only if it applies. Being stored is not enough, since it may be held.

// reportHeldRests raises the alarm where a removal falls between two revisions of one edit.
func (un *Unfinished) reportHeldRests() {
	for _, m := range un.trust.LastRoster().Members {
		if m.Paired() || m.ID == un.local.ID {
			continue
		}
		for _, tip := range un.checkpoints.AppliesUpTo(m) {
			last := un.local.Graph.Get(tip.Hash)
			if last == nil || !last.More {
				continue
			}
			applies := un.checkpoints.Applier()
			goesOn := func(n *history.Node) bool { return n.Continues && un.local.Graph.Previous(n) == last && applies(n.Ref) }
			if !un.IsHidden(last) && !slices.ContainsFunc(un.local.Graph.Chain(m.ID), goesOn) {
				un.reportCut(last.Ref)
			}
		}
	}
}

// resolveCuts ends the alarms of edits that have become whole.
func (un *Unfinished) resolveCuts() {
	un.findings.ResolveAll(func(f *findings.Finding) bool {
		return f.Kind == findings.CutEdit && !f.Resolved && (un.restApplies(f.Devices[0], f.Detail) || un.restIsInSnapshot(f.Detail))
	})
}

// mayBeCutAgain reports whether an edit that was whole may have ceased to be. Its rest may merely have been erased.
func (un *Unfinished) mayBeCutAgain(last format.Ref) bool {
	return !history.AllApply(un.local.Graph.Tips(last.Author), un.checkpoints.Applier()) && !un.restApplies(last.Author, last.Hash.String())
}

// restApplies reports whether all of an edit after one part applies. It goes by the part's hash, since that may be erased.
func (un *Unfinished) restApplies(author format.DeviceID, part string) bool {
	return un.restPasses(author, part, un.checkpoints.Applier())
}

func (un *Unfinished) restPasses(author format.DeviceID, part string, applies func(format.Ref) bool) bool {
	parts := map[string]bool{part: true}
	for _, n := range un.local.Graph.Chain(author) {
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
