package letters

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// WantedChunks is what a letter asks for by hash.
func (of *Offers) WantedChunks() []format.Hash { return of.chunks.Wanted(of.wanted.MissingChunks()) }

// Lacks returns what a letter says beside WantedChunks, or nil if that is all. Its stretch differs from turn
// to turn by chance, since nothing says who will read a deposit, and a short process would lose a cursor.
func (of *Offers) Lacks(turn uint64) *format.Lacks {
	drawn := format.Sum("turn", format.Encode([]uint64{of.rollback.Counter(), turn}))
	return of.LacksIn(binary.BigEndian.Uint32(drawn[:]))
}

// LacksIn is Lacks with a given stretch.
func (of *Offers) LacksIn(stretch uint32) *format.Lacks {
	if local.ListsAllChunks(of.WantedChunks()) {
		return nil
	}
	return of.chunks.Lacks(stretch, of.wanted.ChunksThatFit() == 0)
}

// TakeWants notes what a peer's latest letter asks for, and reports whether that has changed.
func (of *Offers) TakeWants(p *peers.Peer, m *mail.Mail) (changed bool) {
	wants := of.chunks.WantsOf(m.Letter)
	changed = p.SetWants(m.Stated.Counter, wants, m.Marks, of.chunks.LackingIn(m.Letter))
	if len(m.Want)+len(m.Marks)+len(p.Copies) == 0 && m.Lacks == nil && m.Stated.Holes == nil && !p.HasGap() && !of.listShowsLack(p) {
		p.NoteUnasking()
	}
	rotted := slices.ContainsFunc(of.checkpoints.All(), func(k *checkpoint.Checkpoint) bool {
		return len(wants) > 0 && of.checkpoints.StartsFrom(p, k) && slices.ContainsFunc(k.EssentialChunks(), func(h format.Hash) bool { return slices.Contains(wants, h) })
	})
	of.local.Tx.MarkIf(p.NoteRotted(rotted), txn.State)
	// A copy of the peer may have made another statement under the same counter.
	if bytes.Equal(m.Stated.Raw, p.Stated.Raw) && p.Lacks.Whole && !slices.ContainsFunc(wants, of.wanted.HoldsChunk) && (!p.Lacks.NoRoom || of.chunks.HeldOf(p.Lacks) == nil) {
		p.NoteSupplied()
	} else {
		of.peers.Unsate(p)
	}
	return changed
}

// listShowsLack reports whether a peer's list of acts leaves out one that its tips have passed. Nothing else shows that.
func (of *Offers) listShowsLack(p *peers.Peer) bool {
	if !p.HasListed() {
		return false
	}
	passed := of.local.Graph.Under(p.Frontier)
	for a := range of.trust.All() {
		if !p.Lists(a.Hash) && passed.Has(a.Ref()) {
			return true
		}
	}
	return false
}

// MayWantUnsaid returns what a peer's statement leaves it open that it lacks, unless its latest letter is at hand and
// names all. Letters are not stored, so a bundle is seldom written with one.
func (of *Offers) MayWantUnsaid(p *peers.Peer) (chunks []format.Hash) {
	if p.Stated.Raw == nil || p.AsOf == p.Stated.Counter && p.Lacks.Whole && p.Stated.Holes == nil {
		return nil
	}
	for _, n := range of.local.Graph.Log() {
		if row := p.Stated.Row(n.Author); row != nil && n.Seq <= row.Hole && n.Kind.HasValues() {
			chunks = append(chunks, n.Hash)
		}
	}
	for _, k := range of.checkpoints.Active() {
		if !of.checkpoints.StartsFrom(p, k) {
			chunks = append(chunks, k.EssentialChunks()...)
		}
	}
	for _, k := range of.checkpoints.All() {
		if bool(p.Rotted) && of.checkpoints.StartsFrom(p, k) {
			chunks = append(chunks, k.EssentialChunks()...)
		}
	}
	erased := func(row format.Row) bool {
		return row.Gap == peers.BaseGap || row.Gap != 0 && row.Gap <= of.local.Graph.Floor(row.Device)
	}
	// A lost attachment leaves such a gap for good.
	if slices.ContainsFunc(p.Stated.Rows, erased) && !p.IsSupplied() {
		for _, k := range of.checkpoints.All() {
			chunks = append(chunks, k.Attachments()...)
		}
	}
	return chunks
}
