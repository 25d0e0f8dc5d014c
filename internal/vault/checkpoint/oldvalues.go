package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// capped returns the tips of the edits whose old values a checkpoint may have left out.
func (k *Checkpoint) capped() []format.Ref {
	if k.Op.KeepsAll && !k.Thinned {
		return k.Op.Capped
	}
	return k.Parents
}

func (cs *Set) cappedIn(some []*Checkpoint) (tips []format.Ref) {
	for _, k := range some {
		tips = append(tips, k.capped()...)
	}
	slices.SortFunc(tips, format.Ref.Compare)
	return cs.local.Graph.Ends(slices.DeleteFunc(slices.Compact(tips), func(t format.Ref) bool { return !cs.local.Graph.Holds(t) }))
}

// CappedNow is capped for a checkpoint that this device writes now. It has whole all that its bases do not stand for.
func (cs *Set) CappedNow() []format.Ref {
	active, bases := cs.cappedIn(cs.active), cs.cappedIn(cs.Bases())
	if history.HasAll(cs.local.Graph.Under(bases), active) {
		return active
	}
	return bases
}

// MayLackOldValues reports whether this device may store an old value that a checkpoint has left out.
func (cs *Set) MayLackOldValues(k *Checkpoint) bool {
	if k.HasOldValues {
		return false
	}
	capped := cs.cappedIn([]*Checkpoint{k})
	mayHaveMore := func(base *Checkpoint) bool {
		return base != k && (!slices.Contains(cs.usable, base) || !history.HasAll(cs.local.Graph.Under(cs.cappedIn([]*Checkpoint{base})), capped))
	}
	return slices.ContainsFunc(cs.BasesWithHistory(), mayHaveMore) || cs.local.Graph.StoresEditUnder(capped)
}

// BasesWithHistory returns the bases whose old values can be believed: those in use, and invalidated ones that matched this
// device's own merge.
func (cs *Set) BasesWithHistory() []*Checkpoint {
	return cs.That(func(k *Checkpoint) bool {
		matched := k.Verdict != Refuted && k.Provenance.Merged && !k.Provenance.OtherHistory
		return k.Base && (slices.Contains(cs.usable, k) || matched && cs.local.Chunks.HasAll(k.SnapshotChunks()))
	})
}

// MayRegain reports whether the records may lack such a value. While there are holes, their edits may still come.
func (cs *Set) MayRegain() bool {
	return cs.holes.Digest == nil && slices.ContainsFunc(cs.active, cs.MayLackOldValues)
}
