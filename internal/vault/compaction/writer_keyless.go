package compaction

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// A snapshot whose key is missing may be the last copy of its edits, so they are not given up. A purge need not wait for
// that key: its checkpoint leaves those edits out, as it would unread ones, and the snapshot stays beside it.

// goesAroundHoles reports whether the next checkpoint does so. It must follow all of its own author's revisions.
func (sw *Writer) goesAroundHoles() bool {
	holes := sw.checkpoints.Holes()
	if holes.Digest == nil || sw.local.Purge == 0 || holes.Highest[sw.local.ID] != 0 || !sw.access.AwaitsKeyOfBase() {
		return false
	}
	bases := sw.checkpoints.UnusableBases()
	return len(bases) == 1 && sw.local.Since(bases[0].Stored) > peers.CheckpointGrace && !sw.trust.BeganOld()
}

// afterHoles returns the stored revisions that may follow a hole in their author's chain.
func (sw *Writer) afterHoles() []*history.Node {
	lowest := map[format.DeviceID]uint64{}
	for _, hole := range sw.checkpoints.Holes().Edits {
		if first, ok := lowest[hole.Author]; !ok || hole.Seq < first {
			lowest[hole.Author] = hole.Seq
		}
	}
	return slices.DeleteFunc(slices.Clone(sw.lineage.Outside(sw.checkpoints.Active())), func(n *history.Node) bool {
		first, ok := lowest[n.Author]
		return !ok || n.Seq <= first
	})
}
