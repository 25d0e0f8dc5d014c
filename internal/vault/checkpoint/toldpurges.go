// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// toldPurgeBytes bounds what a header tells, at about 30 records. It is sent whole with each purge.
const toldPurgeBytes = 4 << 10

// ToldPurges is empty if the checkpoint tells nothing that can be read.
func (k *Checkpoint) ToldPurges() (told []pastPurge) {
	if len(k.Op.Purges) > 2*toldPurgeBytes || format.Decode(k.Op.Purges, &told) != nil {
		return nil
	}
	return told
}

// UnmergedPurges returns the told purges of the edits that this device has not merged itself.
func (cs *Set) UnmergedPurges(k *Checkpoint) []pastPurge {
	unmerged := cs.local.Graph.Under(k.Trusted())
	return slices.DeleteFunc(k.ToldPurges(), func(p pastPurge) bool { return !unmerged.Has(p.Ref) })
}

// PurgesToTell encodes the latest purges of some records that start from the active checkpoints.
func (cs *Set) PurgesToTell(state records.Forgotten) []byte {
	var all []pastPurge
	for _, k := range cs.active {
		if !k.Exempt() {
			all = append(all, cs.UnmergedPurges(k)...)
		}
	}
	var told []pastPurge
	room, seen := toldPurgeBytes, map[string]bool{}
	for _, p := range slices.Backward(append(all, cs.MadeFrom(cs.active, state).Purges...)) {
		if size := len(format.Encode(&p)); size <= room && !seen[string(p.Change)] {
			told, room, seen[string(p.Change)] = append(told, p), room-size, true
		}
	}
	if slices.Reverse(told); told == nil {
		return nil
	}
	return format.Encode(told)
}
