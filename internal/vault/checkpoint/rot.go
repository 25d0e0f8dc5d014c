package checkpoint

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

func (cs *Set) NoteRotted(among []format.Hash) error {
	for _, h := range among {
		if _, err := cs.local.Chunks.Read(h); !errors.Is(err, local.ErrRotted) {
			if err != nil {
				return err
			}
			continue
		}
		if cs.local.Chunks.MarkRotted(h); cs.isEssential(h) {
			cs.local.Chunks.MarkInRecords(h)
			cs.local.Tx.Mark(txn.Checkpoints)
			cs.rereadFrontiers()
		}
	}
	return nil
}

// isEssential reports whether the records are made from a chunk.
func (cs *Set) isEssential(h format.Hash) bool {
	inSeal := func(n *history.Node) bool { return slices.Contains(cs.seals.ChunksOf(n).Essential, h) }
	return slices.ContainsFunc(trust.SealsAmong(cs.local.Graph.Log()), inSeal) ||
		slices.ContainsFunc(cs.all, func(k *Checkpoint) bool { return slices.Contains(k.EssentialChunks(), h) })
}

// RotOf reports whether some part of one of some checkpoints is known to have rotted.
func (cs *Set) RotOf(checkpoints []*Checkpoint, part func(*Checkpoint) []format.Hash) bool {
	return cs.local.Chunks.HasRot() && slices.ContainsFunc(checkpoints, func(k *Checkpoint) bool { return cs.local.Chunks.AnyRotted(part(k)) })
}

func (cs *Set) SpineHasRot() bool { return cs.RotOf(cs.all, (*Checkpoint).SpineChunks) }

// readAtStart lists the chunks that a start may read. They are checked first, since rot that failed every start could never be noted.
func (cs *Set) readAtStart() (chunks []format.Hash) {
	tracesLineage := cs.trust.BeganOld() && slices.ContainsFunc(cs.trust.Roster().Members, func(m *membership.Member) bool { return !m.Paired() })
	for _, k := range cs.all {
		chunks = slices.Concat(chunks, k.IndexChunks(), k.SummaryChunks())
	}
	for _, k := range cs.Bases() {
		chunks = append(chunks, k.SpineChunks()...)
	}
	if tracesLineage {
		for _, n := range trust.SealsAmong(cs.local.Graph.Log()) {
			chunks = append(chunks, cs.seals.ChunksOf(n).Pack...)
		}
	}
	return chunks
}

func (cs *Set) LoadRotted() error {
	listed, err := cs.local.Chunks.SavedRotted()
	if err != nil {
		return err
	}
	listed = append(listed, cs.readAtStart()...)
	return cs.NoteRotted(slices.DeleteFunc(listed, func(h format.Hash) bool { return !cs.local.Chunks.Has(h) }))
}

// A peer that has long been off has tips inside a spine, which only its block can tell from another branch's. While
// that has rotted, the peer counts as not having stated them: it acknowledges nothing by them, and is accused of nothing.

// LiesInRot reports whether only a rotted block could say if a tip is held.
func (cs *Set) LiesInRot(t format.Ref) bool {
	inside := func(b history.Block) bool {
		return cs.local.Chunks.IsRotted(b.Chunk) && b.Author == t.Author && b.First <= t.Seq && t.Seq < b.Last
	}
	return cs.local.Chunks.HasRot() && slices.ContainsFunc(cs.Bases(), func(k *Checkpoint) bool { return slices.ContainsFunc(k.Spine, inside) })
}

// LegibleTips returns a statement's frontier without such tips.
func (cs *Set) LegibleTips(s *format.SignedStatement) []format.Ref {
	return slices.DeleteFunc(s.Frontier(), cs.LiesInRot)
}

// rereadFrontiers follows a change to what has rotted.
func (cs *Set) rereadFrontiers() {
	for _, p := range cs.peers.All() {
		p.SetFrontier(cs.LegibleTips(p.Stated))
	}
}
