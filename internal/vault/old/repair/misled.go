// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package repair

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
)

// A device that has not heard of a removal can be led to erase its history in favour of the thief's checkpoint.
// That gives the thief nothing: once it hears, the checkpoint is unusable, and all under it is a hole.

// ReportErased raises the alarm if this device has erased edits in favour of a checkpoint that no longer applies.
// The alarm ends once they are all back.
func (rp *Repairer) ReportErased() {
	applies := rp.checkpoints.Applier()
	misleading := rp.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return k.Judged && k.Verdict != checkpoint.Refuted && !rp.basis.Applies(k, applies)
	})
	set := rp.checkpoints.SetOf(misleading...)
	lacks := slices.ContainsFunc(slices.Collect(maps.Values(rp.checkpoints.Holes().Edits)), set.Has)
	// The removal may come with a checkpoint that has given those edits up, so that they are never holes. Some may
	// be gone for good, and must not raise the alarm again once the owner has taken back the rest.
	raisedBefore := rp.findings.Any(func(f *findings.Finding) bool {
		return f.Kind == findings.Contested && f.Detail == findings.ErasedEarly
	})
	lacks = lacks || !raisedBefore && slices.ContainsFunc(rp.checkpoints.StillWithout(), func(lacked format.Ref) bool {
		return set.Has(lacked) || slices.Contains(misleading, rp.checkpoints.Get(lacked.Hash))
	})
	switch standing := rp.findings.Any(findings.IsErasedEarly); {
	case lacks && !standing:
		rp.findings.Report(findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{rp.local.ID}, Detail: findings.ErasedEarly})
		rp.eraser.RestartAttic()
	case !lacks && standing && rp.checkpoints.StillWithout() == nil:
		rp.findings.ResolveErased()
	}
}
