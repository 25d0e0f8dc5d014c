package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/seals"
)

// A seal has its edits in its chunks, so it brings a peer nothing without them. This file lists those that a peer may lack.

// SealedChunksFor returns the packs and snapshots that a peer has asked for, and then those of the seals that it lacks.
func (r *Replica) SealedChunksFor(p *Peer) []format.Hash {
	if !r.trust.BeganOld() {
		return nil
	}
	var chunks []format.Hash
	essential, held := map[format.Hash]bool{}, r.peers.SealedAt(p)
	for _, n := range seals.Among(r.local.Graph.Log()) {
		for _, h := range r.seals.ChunksOf(n).Essential {
			essential[h] = true
		}
	}
	for _, n := range seals.Among(r.local.Graph.Lacking(p.Frontier, history.Likely)) {
		chunks = append(chunks, r.seals.ChunksOf(n).Essential...)
	}
	wanted := slices.DeleteFunc(slices.Clone(p.Wants), func(h format.Hash) bool { return !essential[h] })
	return append(wanted, slices.DeleteFunc(chunks, func(h format.Hash) bool { return held[h] })...)
}

// AttachmentsOf returns the attachments of an edit or a seal that a peer lacks.
func (r *Replica) AttachmentsOf(n *history.Node, p *Peer) []format.Hash {
	switch n.Kind {
	case format.Edit:
		return n.Chunks
	case format.Seal:
		held := r.peers.SealedAt(p)
		return slices.DeleteFunc(slices.Clone(r.seals.ChunksOf(n).Attachments), func(h format.Hash) bool { return held[h] })
	}
	return nil
}
