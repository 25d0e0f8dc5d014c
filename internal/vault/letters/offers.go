package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Offers chooses from what one device holds.
type Offers struct{ *shared }

// NewSnapshotsFor returns the chunks that a peer will ask for once it has this device's latest checkpoint. They go
// with it unasked, since this device may be absent by then, and peers that are locked could write no other.
func (of *Offers) NewSnapshotsFor(p *peers.Peer) (chunks []format.Hash) {
	held := map[format.Hash]bool{}
	for _, k := range of.checkpoints.All() {
		if slices.Contains(p.Stated.Uses, k.Hash.Short()) {
			for _, h := range k.SnapshotChunks() {
				held[h] = true
			}
		}
	}
	for _, k := range of.checkpoints.Active() {
		if n := of.local.Graph.Get(k.Hash); n != nil && n.Local && !k.Base && history.TopOf(p.Frontier, k.Author) < k.Seq {
			chunks = append(chunks, k.SnapshotChunks()...)
		}
	}
	return slices.DeleteFunc(chunks, func(h format.Hash) bool { return held[h] })
}

// Unsent returns this device's revisions that no peer holds, if they are few.
func (of *Offers) Unsent() []*history.Node {
	if len(of.peers.All()) == 0 {
		return nil
	}
	if of.local.Restored != 0 {
		// Peers' tips are ahead of ours, but on the branch that was lost.
		return Whole(slices.DeleteFunc(slices.Clone(of.local.Graph.Chain(of.local.ID)), func(n *history.Node) bool { return !n.Local || n.Pos <= of.local.Acked }), InlineLimit)
	}
	return Whole(of.local.Graph.Outside(of.local.ID, of.PeerTips(), history.Likely), InlineLimit)
}

func (of *Offers) PeerTips() (tips []format.Ref) {
	for _, p := range of.peers.All() {
		tips = append(tips, p.Frontier...)
	}
	return tips
}

// actsFor returns the acts and checkpoints that a peer may lack and cannot, or
// should not, wait to receive in the order of history.
func (of *Offers) actsFor(p *peers.Peer) []*trust.Act {
	var acts []*trust.Act
	if p.Stated.Roster != of.trust.Roster().Digest {
		// It may need keys and keeps to check a base that the rest of the history rests on.
		all := len(of.basesFor(p)) > 0
		for a := range of.trust.All() {
			if p.Lists(a.Hash) {
				continue
			}
			n := of.local.Graph.Get(a.Hash)
			passed := n != nil && of.local.Graph.Covers(p.Frontier, n, history.Proved)
			// Its tips may have passed an act by links alone. Only its list shows that, and no history will bring it.
			if n == nil || passed && p.HasListed() || !passed && (all || a.Kind.IsMembership()) {
				acts = append(acts, a)
			}
		}
	}
	for _, k := range of.basesFor(p) {
		acts = append(acts, k.Act)
	}
	return trust.InSendingOrder(acts)
}

// basesFor returns the checkpoints that a peer needs in place of history that is not stored here.
func (of *Offers) basesFor(p *peers.Peer) []*checkpoint.Checkpoint {
	return of.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return k.Base && !slices.Contains(p.Stated.Bases, k.Hash.Short()) && !of.local.Graph.Under(p.Frontier).Has(k.Ref())
	})
}

// RevisionsFor returns the revisions that a peer lacks, parents first. Where it has marked a
// chain as branched, a tip that is unknown here vouches for nothing.
func (of *Offers) RevisionsFor(p *peers.Peer) []*history.Node {
	misleads := func(t format.Ref) bool {
		return !of.local.Graph.Holds(t) && slices.ContainsFunc(p.Hints, func(m format.Ref) bool { return m.Author == t.Author })
	}
	return of.local.Graph.Lacking(slices.DeleteFunc(slices.Concat(p.Frontier, p.Hints), misleads), history.Likely)
}

// RevisionsForCopyOf returns what a peer's clone may lack. The two share a slot and a counter, so
// the latest statement speaks for only one of them.
func (of *Offers) RevisionsForCopyOf(p *peers.Peer) []*history.Node {
	if p.TwinAt == 0 || of.local.Since(p.TwinAt) > wire.Retention {
		return nil
	}
	return of.local.Graph.Lacking(slices.Concat(p.Twin, format.TipsOf(p.Stated.Implied)), history.Likely)
}

// ActsFor returns the acts and checkpoints that some peers may lack and cannot, or should not, wait to
// receive in the order of history. Each follows the admission of its author.
func (of *Offers) ActsFor(some ...*peers.Peer) []*format.Revision {
	var all []*trust.Act
	for _, p := range some {
		all = append(all, of.actsFor(p)...)
	}
	return trust.RevisionsOf(trust.InSendingOrder(all))
}

// CheckpointChunksFor returns the chunks of the checkpoints that ActsFor gives a peer: first those without
// which the rest of the history is of no use to it, and then the attachments.
func (of *Offers) CheckpointChunksFor(p *peers.Peer) (essential, attachments []format.Hash) {
	for _, k := range of.basesFor(p) {
		essential, attachments = append(essential, k.EssentialChunks()...), append(attachments, k.Attachments()...)
	}
	return essential, attachments
}

// MayWant reports whether a peer's letter may ask for more than its statement shows.
func (of *Offers) MayWant(p *peers.Peer) bool {
	if p.HasGap() || p.Stated.Holes != nil || p.Stated.Roster != of.trust.Roster().Digest || !slices.Equal(p.Stated.Uses, content.DigestsOf(of.checkpoints.Active())) {
		return true
	}
	hasAttachments := func(k *checkpoint.Checkpoint) bool { return k.Base && len(k.Attachments()) > 0 }
	return of.local.Since(p.Known) < peers.CheckpointGrace && slices.ContainsFunc(of.checkpoints.All(), hasAttachments)
}

// HasRevisionsFor reports whether this device holds revisions that the peer lacks.
func (of *Offers) HasRevisionsFor(p *peers.Peer) bool {
	return of.contact.Compare(p).Excess || of.peers.HasActsFor(p) || p.Hints != nil && of.RevisionsFor(p) != nil
}

// HasAnythingFor reports whether the peer lacks revisions or chunks that this device may have.
func (of *Offers) HasAnythingFor(p *peers.Peer) bool {
	return of.HasRevisionsFor(p) || slices.ContainsFunc(p.Wants, of.wanted.HoldsChunk) ||
		slices.ContainsFunc(p.Stated.Rows, func(row format.Row) bool { return row.Gap != 0 && row.Gap != of.wanted.Gap(row.Device) })
}
