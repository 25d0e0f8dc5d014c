package wanted

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// ChunksToCome measures progress, and so leaves out what seems lost for good. Whoever destroys another copy of the vault
// must count just those chunks, since that copy may be the last to have them.

// Absent lists the missing chunks of which another copy of the vault may hold the last. Only server lists
// are left out, and snapshots that have not come of history which this device holds anyway.
func (st *Chunks) Absent() []format.Hash {
	if len(st.chunks.Missing()) == 0 {
		return nil
	}
	needless := st.needlessSnapshots()
	return slices.DeleteFunc(slices.Clone(st.chunks.Missing()), func(h format.Hash) bool {
		return needless[h] && !st.chunks.IsRotted(h) || slices.Contains(st.awaitedEditions, h)
	})
}

// AbsentInUse is Absent without the chunks that only purged values or needless snapshots name.
func (st *Chunks) AbsentInUse() []format.Hash {
	unused, needless := st.checkpoints.ForgottenChunks(), st.needlessSnapshots()
	for _, k := range st.checkpoints.All() {
		if len(unused) > 0 && !st.checkpoints.SupersededBy(st.checkpoints.Active(), k) {
			for _, h := range k.Attachments() {
				delete(unused, h)
			}
		}
	}
	for _, h := range st.rottedInAttic() {
		unused[h] = true
	}
	return slices.DeleteFunc(st.Absent(), func(h format.Hash) bool { return unused[h] || needless[h] })
}

// needlessSnapshots returns the missing chunks of snapshots whose history this device holds anyway.
func (st *Chunks) needlessSnapshots() map[format.Hash]bool {
	needless := map[format.Hash]bool{}
	for _, k := range st.checkpoints.All() {
		for _, h := range k.SnapshotChunks() {
			needed := st.chunks.IsRotted(h) && st.basis.RestsOnRot()
			if st.chunks.Misses(h) && k.Spine != nil && st.checkpoints.Holes().Digest == nil && !needed {
				needless[h] = true
			}
		}
	}
	return needless
}
