package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
)

// PartsUnder lists the cuts that a checkpoint with some parents must tell of: those that the owner has not acknowledged.
func (un *Unfinished) PartsUnder(parents []format.Ref) (parts []format.Ref) {
	un.ReportCutEdits()
	set := un.local.Graph.Under(parents)
	// An alarm can outlast its cause if the rest came in a snapshot, and must then not spread.
	for _, n := range un.local.Graph.Log() {
		if n.More && set.Has(n.Ref) && !slices.Contains(parents, n.Ref) && un.findings.HasAlarm(n.Ref) {
			parts = append(parts, n.Ref)
		}
	}
	for _, t := range parents {
		if n := un.local.Graph.Get(t.Hash); un.findings.HasAlarm(t) || n != nil && un.IsHidden(n) {
			parts = append(parts, t)
		}
	}
	return parts[:min(len(parts), format.MaxMembers)]
}

// FinishedUnder lists the latest parts that earlier checkpoints have told of, and whose rest applies under some parents.
// A link does not say that it continues an edit, so nothing else shows that to a device which gets the rest in a snapshot.
func (un *Unfinished) FinishedUnder(parents []format.Ref) (parts []format.Ref) {
	set, applies := un.local.Graph.Under(parents), un.checkpoints.Applier()
	included := func(ref format.Ref) bool { return set.Has(ref) && applies(ref) }
	for _, k := range un.checkpoints.Active() {
		for _, part := range slices.Concat(k.Op.Finished, k.Op.Unfinished) {
			whole := slices.Contains(k.Op.Finished, part) || un.restPasses(part.Author, part.Hash.String(), included)
			if whole && !slices.Contains(parts, part) {
				parts = append(parts, part)
			}
		}
	}
	return parts[max(len(parts)-format.MaxBases, 0):]
}

func (un *Unfinished) restIsInSnapshot(part string) bool {
	return slices.ContainsFunc(un.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool {
		return slices.ContainsFunc(k.Op.Finished, func(ref format.Ref) bool { return ref.Hash.String() == part })
	})
}

// reportPartsInSnapshots raises the alarm for the parts that this device has only through a checkpoint.
func (un *Unfinished) reportPartsInSnapshots() {
	for _, k := range un.checkpoints.Active() {
		for _, part := range k.Op.Unfinished {
			onlyLink := un.local.Graph.Get(part.Hash) == nil && un.checkpoints.SetOf(k).Has(part)
			if onlyLink && un.checkpoints.Applier()(part) && !un.restApplies(part.Author, part.Hash.String()) && !un.restIsInSnapshot(part.Hash.String()) {
				un.reportCut(part)
			}
		}
	}
}
