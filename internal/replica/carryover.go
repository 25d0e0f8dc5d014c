package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// Earlier releases let more edits apply, and erased history on the strength of that. To judge such a checkpoint
// anew would leave every record in it held. So it is used until the device has signed a keep for what it applied.

// exempt reports whether an earlier release erased a checkpoint's set, and this one has yet to sign for that.
func (k *checkpoint) exempt() bool { return k.Erased && !k.Judged }

// carriesOver reports whether this device vouches for what an exempt checkpoint took as applied. It does not if
// the checkpoint knew nothing of the removal, and the remover has not gone along with it: that one has the history.
func (v vouching) carriesOver(k *checkpoint) bool {
	return k.exempt() && k.Verdict != refuted && !slices.ContainsFunc(v.removals(), func(a *format.Revision) bool {
		remover := v.peer(a.Author)
		return remover != nil && a.Version == format.Version && !v.setOf(k).Has(a.Ref()) && !v.startsFrom(remover, k)
	})
}

func (r *Replica) endExemptions() {
	for _, k := range r.checkpointsThat((*checkpoint).exempt) {
		k.Judged, r.unreviewed = true, true
		r.saveCheckpoint(k)
	}
}
