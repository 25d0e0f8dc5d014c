// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
)

// A device that has not heard of a removal can be led to erase its history in favour of the thief's checkpoint.
// That gives the thief nothing: once it hears, the checkpoint is unusable, and all under it is a hole.

// reportErased raises the alarm if this device has erased edits in favour of a checkpoint that no longer applies.
// The alarm ends once they are all back.
func (r *Replica) reportErased() {
	applies := r.checkpoints.Applier()
	misleading := r.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return k.Judged && k.Verdict != checkpoint.Refuted && !r.checkpointApplies(k, applies)
	})
	set := r.checkpoints.SetOf(misleading...)
	lacks := slices.ContainsFunc(slices.Collect(maps.Values(r.checkpoints.Holes().Edits)), set.Has)
	switch standing := r.findings.Any(findings.IsErasedEarly); {
	case lacks && !standing:
		r.findings.Report(findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{r.local.ID}, Detail: findings.ErasedEarly})
		r.restartAttic()
	case !lacks && standing && r.checkpoints.StillWithout() == nil:
		r.findings.ResolveErased()
	}
}
