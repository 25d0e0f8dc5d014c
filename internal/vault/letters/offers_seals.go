package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// A seal has its edits in its chunks, so it brings a peer nothing without them. This file lists those that a peer may lack.

// SealedChunksFor returns the packs and snapshots that a peer has asked for, and then those of the seals that it lacks.
func (of *Offers) SealedChunksFor(p *peers.Peer) []format.Hash {
	if !of.trust.BeganOld() {
		return nil
	}
	var chunks []format.Hash
	essential, held := map[format.Hash]bool{}, of.peers.SealedAt(p)
	for _, n := range trust.SealsAmong(of.local.Graph.Log()) {
		for _, h := range of.seals.ChunksOf(n).Essential {
			essential[h] = true
		}
	}
	for _, n := range trust.SealsAmong(of.local.Graph.Lacking(p.Frontier, history.Likely)) {
		chunks = append(chunks, of.seals.ChunksOf(n).Essential...)
	}
	wanted := slices.DeleteFunc(slices.Clone(p.Wants), func(h format.Hash) bool { return !essential[h] })
	return append(wanted, slices.DeleteFunc(chunks, func(h format.Hash) bool { return held[h] })...)
}

// AttachmentsOf returns the attachments of an edit or a seal that a peer lacks.
func (of *Offers) AttachmentsOf(n *history.Node, p *peers.Peer) []format.Hash {
	switch n.Kind {
	case format.Edit:
		return n.Chunks
	case format.Seal:
		held := of.peers.SealedAt(p)
		return slices.DeleteFunc(slices.Clone(of.seals.ChunksOf(n).Attachments), func(h format.Hash) bool { return held[h] })
	}
	return nil
}
