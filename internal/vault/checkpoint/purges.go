package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// OtherEditorsUnder returns a tip of each other device that has an edit which a checkpoint is the first to stand for.
// Any of them may have purged, and have left the checkpoint to its author.
func (cs *Set) OtherEditorsUnder(k *Checkpoint) []format.Ref {
	before := ParentsOf(cs.That(func(earlier *Checkpoint) bool { return earlier.Spine != nil && cs.Supersedes(k, earlier) }))
	tips := slices.DeleteFunc(slices.Clone(k.Parents), func(t format.Ref) bool {
		return t.Author == k.Author || t.Author == cs.local.ID || !cs.local.Graph.EditBetween(t.Author, before, k.Parents)
	})
	return slices.CompactFunc(tips, func(a, b format.Ref) bool { return a.Author == b.Author })
}

func (cs *Set) HadValuesBefore(k *Checkpoint) bool {
	return slices.ContainsFunc(cs.all, func(earlier *Checkpoint) bool { return earlier.Pos < k.Pos }) ||
		slices.ContainsFunc(cs.local.Graph.Log(), func(n *history.Node) bool { return n.Pos < k.Pos && n.Kind.HasValues() })
}
