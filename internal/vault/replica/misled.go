// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
)

// A device that has not heard of a removal can be led to erase its history in favour of the thief's checkpoint.
// That gives the thief nothing: once it hears, the checkpoint is unusable, and all under it is a hole.

// refilled notes that a revision is stored again. If a checkpoint over it comes to be usable, it is erased anew.
func (r *Replica) refilled(n *history.Node) {
	for _, k := range r.checkpoints {
		// A checkpoint that is fetched to make up for a usable one has to stay.
		if k.Erased && r.setOf(k).Has(n.Ref) && (n.Kind.HasValues() || !slices.Contains(r.usable, k)) {
			k.Erased, k.Searched = false, false
			r.saveCheckpoint(k)
		}
	}
}

// reportErased raises the alarm if this device has erased edits in favour of a checkpoint that no longer applies.
// The alarm ends once they are all back.
func (r *Replica) reportErased() {
	applies := r.applier()
	misleading := r.checkpointsThat(func(k *checkpoint) bool {
		return k.Judged && k.Verdict != refuted && !r.checkpointApplies(k, applies)
	})
	set := r.setOf(misleading...)
	lacks := slices.ContainsFunc(slices.Collect(maps.Values(r.holes.edits)), set.Has)
	switch standing := r.findings.Any(findings.IsErasedEarly); {
	case lacks && !standing:
		r.findings.Report(findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{r.local.ID}, Detail: findings.ErasedEarly})
		r.restartAttic()
	case !lacks && standing && r.stillWithout() == nil:
		r.findings.ResolveErased()
	}
}
