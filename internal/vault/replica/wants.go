package replica

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/peers"
)

// WantedChunks is what a letter asks for by hash.
func (r *Replica) WantedChunks() []format.Hash { return r.chunks.Wanted(r.MissingChunks()) }

// Lacks returns what a letter says beside WantedChunks, or nil if that is all. It may differ from turn to turn.
func (r *Replica) Lacks(turn uint64) *format.Lacks {
	if chunks.ListsAll(r.WantedChunks()) {
		return nil
	}
	return r.chunks.Lacks(r.Counter(), turn, r.chunksThatFit() == 0)
}

// TakeWants notes what a peer's latest letter asks for, and reports whether that has changed.
func (r *Replica) TakeWants(p *Peer, m *Mail) (changed bool) {
	wants := r.chunks.WantsOf(m.Letter)
	changed = !slices.Equal(p.Wants, wants) || !slices.Equal(p.Hints, m.Marks)
	if p.AsOf, p.Lacks = m.Stated.Counter, r.chunks.LackingIn(m.Letter); changed {
		p.Wants, p.Hints = wants, m.Marks
	}
	// A copy of the peer may have made another statement under the same counter.
	if bytes.Equal(m.Stated.Raw, p.Stated.Raw) && p.Lacks.Whole && !slices.ContainsFunc(wants, r.HoldsChunk) && (!p.Lacks.NoRoom || r.chunks.HeldOf(p.Lacks) == nil) {
		p.Supplied = m.Stated.Counter
	} else {
		r.peers.Unsate(p)
	}
	return changed
}

func sameGaps(a, b *format.SignedStatement) bool {
	gaps := func(s *format.SignedStatement) (rows []format.Row) {
		return slices.DeleteFunc(slices.Clone(s.Rows), func(row format.Row) bool { return row.Gap == 0 })
	}
	return slices.EqualFunc(gaps(a), gaps(b), func(x, y format.Row) bool { return x.Device == y.Device && x.Gap == y.Gap })
}

// MayWantUnsaid returns what a peer's statement leaves it open that it lacks, unless its latest letter is at hand and
// names all. Letters are not stored, so a bundle is seldom written with one.
func (r *Replica) MayWantUnsaid(p *Peer) (chunks []format.Hash) {
	if p.Stated.Raw == nil || p.AsOf == p.Stated.Counter && p.Lacks.Whole && p.Stated.Holes == nil {
		return nil
	}
	for _, n := range r.local.Graph.Log() {
		if row := p.Stated.Row(n.Author); row != nil && n.Seq <= row.Hole && n.Kind.HasValues() {
			chunks = append(chunks, n.Hash)
		}
	}
	for _, k := range r.checkpoints.Active() {
		if !r.checkpoints.StartsFrom(p, k) {
			chunks = append(chunks, k.EssentialChunks()...)
		}
	}
	erased := func(row format.Row) bool {
		return row.Gap == peers.BaseGap || row.Gap != 0 && row.Gap <= r.local.Graph.Floor(row.Device)
	}
	// A lost attachment leaves such a gap for good.
	if slices.ContainsFunc(p.Stated.Rows, erased) && !p.IsSupplied() {
		for _, k := range r.checkpoints.All() {
			chunks = append(chunks, k.Attachments()...)
		}
	}
	return chunks
}
