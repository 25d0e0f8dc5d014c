package peers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/trust"
)

// SealedAt returns the chunks of the seals that a peer holds whole. The seals of one vault share most of theirs.
func (pl *List) SealedAt(p *Peer) map[format.Hash]bool {
	held := map[format.Hash]bool{}
	if p.Stated.Bases != nil {
		return held // It may have erased them.
	}
	for _, n := range trust.SealsAmong(pl.local.Graph.Log()) {
		if pl.local.Graph.Covers(p.Frontier, n, history.Likely) && statesWhole(p, n) {
			for _, h := range n.Chunks {
				held[h] = true
			}
		}
	}
	return held
}

// statesWhole reports whether a peer's statement shows no chunk missing in an author's chain, up to a revision.
func statesWhole(p *Peer, n *history.Node) bool {
	row := p.Stated.Row(n.Author)
	return row != nil && (row.Gap == 0 || row.Gap > n.Seq)
}

// AwaitsSeal reports whether a seal's revisions have yet to arrive, and some peer may have them.
func (pl *List) AwaitsSeal(n *history.Node) bool {
	mayHave := func(p *Peer) bool { return p.ID == n.Author || statesWhole(p, n) }
	return !pl.local.Chunks.HasAll(pl.seals.ChunksOf(n).Essential) && slices.ContainsFunc(pl.all, mayHave)
}

// Versions is the part of a peer's state that concerns other versions than this one.
type Versions struct {
	// OldEdits is how many of the store's it had acknowledged.
	OldEdits int `cbor:"60,keyasint,omitempty"`
	// OldActs is the position up to which it has the acts of version 1. After a start it is taken to lack them, until its roster is ours.
	OldActs uint64 `cbor:"-"`
	// Wrote is the latest version that it has written, if this release could not read that.
	// WroteBody is the same for the plaintext of its edits.
	Wrote     uint8 `cbor:"62,keyasint,omitempty"`
	WroteBody uint8 `cbor:"63,keyasint,omitempty"`
}

// NotUpgraded reports whether a peer has run version 1, and nothing shows that it has been upgraded.
// Such a device reads nothing that this one writes, removals included.
func (pl *List) NotUpgraded(p *Peer) bool {
	return p.Statement == nil && pl.seals.AdmittedOld(p.ID) && pl.local.Graph.Top(p.ID) == 0 && p.Wrote == 0
}

// RunsEarlierRelease reports whether all that a peer has said shows a release which this one does not sync with.
// If this device heard the present protocol from it before its own upgrade, it only awaits the peer's next statement.
func (pl *List) RunsEarlierRelease(p *Peer) bool {
	return pl.NotUpgraded(p) || p.Stated.Outdated() && p.Wrote < format.Protocol
}

func WroteLater(p *Peer) bool { return SentLater(p) || p.WroteBody > codec.Version }

// SentLater reports whether a peer has sent something that could not even be stored.
func SentLater(p *Peer) bool { return p.Wrote > format.Protocol }

// Outdated reports whether a peer has written what this release cannot read. Anything may then be
// out of date here, so the device is current with nobody, erases nothing and writes no checkpoint.
func (pl *List) Outdated() bool { return slices.ContainsFunc(pl.all, WroteLater) }
