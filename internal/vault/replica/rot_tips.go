package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// A peer that has long been off has tips inside a spine, which only its block can tell from another branch's. While
// that has rotted, the peer counts as not having stated them: it acknowledges nothing by them, and is accused of nothing.

// liesInRot reports whether only a rotted block could say if a tip is held.
func (r *Replica) liesInRot(t format.Ref) bool {
	inside := func(b history.Block) bool {
		return r.chunks.IsRotted(b.Chunk) && b.Author == t.Author && b.First <= t.Seq && t.Seq < b.Last
	}
	return r.chunks.HasRot() && slices.ContainsFunc(r.bases(), func(k *checkpoint) bool { return slices.ContainsFunc(k.Spine, inside) })
}

// legibleTips returns a statement's frontier without such tips.
func (r *Replica) legibleTips(s *format.SignedStatement) []format.Ref {
	return slices.DeleteFunc(s.Frontier(), r.liesInRot)
}

// rereadFrontiers follows a change to what has rotted.
func (r *Replica) rereadFrontiers() {
	for _, p := range r.peers.All() {
		p.Frontier, p.Compared = r.legibleTips(p.Stated), peers.Compared{}
	}
}
