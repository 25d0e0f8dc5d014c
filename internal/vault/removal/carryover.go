package removal

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/txn"
)

// Earlier releases let more edits apply, and erased history on the strength of that. To judge such a checkpoint
// anew would leave every record in it held. So it is used until the device has signed a keep for what it applied.

// carriesOver reports whether this device vouches for what an exempt checkpoint took as applied. It does not if
// the checkpoint knew nothing of the removal, and the remover has not gone along with it: that one has the history.
// Nor does it against an exact cut, since not every device need have agreed to that checkpoint.
func (v vouching) carriesOver(k *checkpoint.Checkpoint) bool {
	return k.Exempt() && k.Verdict != checkpoint.Refuted && !slices.ContainsFunc(v.removals(), func(a *format.Revision) bool {
		remover := v.peers.Get(a.Author)
		return a.Op.Exact || remover != nil && a.Version == format.Version && !v.checkpoints.SetOf(k).Has(a.Ref()) && !v.checkpoints.StartsFrom(remover, k)
	})
}

// joinedTips returns what an earlier release applied because another removal that counts allowed it. That release
// joined the cuts, so a device that had an edit in time signed no keep for it, and may be gone by now.
func (v vouching) joinedTips() (tips []format.Ref) {
	if v.state.Rejudged || v.bound.Removal == nil || v.bound.Removal.Op.Exact {
		return nil
	}
	for _, b := range v.target.Bounds {
		if v.target.Voucher != nil && v.trust.Roster().Counts(b.Removal) && v.local.Graph.ContentBetween(v.target.ID, v.bound.Tips, b.Tips) {
			tips = append(tips, slices.DeleteFunc(slices.Clone(b.Tips), func(t format.Ref) bool { return !v.local.Graph.Holds(t) })...)
		}
	}
	return tips
}

// EndExemptions follows the keeps for all that an earlier release had applied.
func (dr *Drafter) EndExemptions() {
	if !dr.state.Rejudged {
		dr.state.Rejudged = true
		dr.current.DoubtCounts(true) // More may be held than was counted.
		dr.tx.Mark(txn.State)
	}
	for _, k := range dr.checkpoints.That((*checkpoint.Checkpoint).Exempt) {
		k.Judged = true
		dr.tx.Mark(txn.Checkpoints)
		dr.checkpoints.Save(k)
	}
}

// ExemptNothing is for a new store, in which no earlier release has judged anything.
func (dr *Drafter) ExemptNothing() { dr.state.Rejudged = true }
