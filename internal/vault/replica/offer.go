package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// This file works out what a peer lacks. It says nothing of when, or by which path, that is sent.

// Unsent returns this device's revisions that no peer holds, if they are few.
func (r *Replica) Unsent() []*history.Node {
	if len(r.peers.All()) == 0 {
		return nil
	}
	if r.state.Restored != 0 {
		// Peers' tips are ahead of ours, but on the branch that was lost.
		return Whole(slices.DeleteFunc(slices.Clone(r.local.Graph.Chain(r.local.ID)), func(n *history.Node) bool { return !n.Local || n.Pos <= r.state.Acked }), InlineLimit)
	}
	return Whole(r.local.Graph.Outside(r.local.ID, r.PeerTips(), history.Likely), InlineLimit)
}

func (r *Replica) PeerTips() (tips []format.Ref) {
	for _, p := range r.peers.All() {
		tips = append(tips, p.Frontier...)
	}
	return tips
}

// actsFor returns the acts and checkpoints that a peer may lack and cannot, or
// should not, wait to receive in the order of history.
func (r *Replica) actsFor(p *Peer) []*trust.Act {
	var acts []*trust.Act
	if p.Stated.Roster != r.trust.Roster().Digest {
		// It may need keys and keeps to check a base that the rest of the history rests on.
		all := len(r.basesFor(p)) > 0
		for a := range r.trust.All() {
			if p.Lists(a.Hash) {
				continue
			}
			n := r.local.Graph.Get(a.Hash)
			passed := n != nil && r.local.Graph.Covers(p.Frontier, n, history.Proved)
			// Its tips may have passed an act by links alone. Only its list shows that, and no history will bring it.
			if n == nil || passed && p.HasListed() || !passed && (all || a.Kind.IsMembership()) {
				acts = append(acts, a)
			}
		}
	}
	for _, k := range r.basesFor(p) {
		acts = append(acts, k.Act)
	}
	return trust.InSendingOrder(acts)
}

// basesFor returns the checkpoints that a peer needs in place of history that is not stored here.
func (r *Replica) basesFor(p *Peer) []*checkpoint.Checkpoint {
	return r.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return k.Base && !slices.Contains(p.Stated.Bases, k.Hash.Short()) && !r.local.Graph.Under(p.Frontier).Has(k.Ref())
	})
}

// RevisionsFor returns the revisions that a peer lacks, parents first. Where it has marked a
// chain as branched, a tip that is unknown here vouches for nothing.
func (r *Replica) RevisionsFor(p *Peer) []*history.Node {
	misleads := func(t format.Ref) bool {
		return !r.local.Graph.Holds(t) && slices.ContainsFunc(p.Hints, func(m format.Ref) bool { return m.Author == t.Author })
	}
	return r.local.Graph.Lacking(slices.DeleteFunc(slices.Concat(p.Frontier, p.Hints), misleads), history.Likely)
}

// RevisionsForCopyOf returns what a peer's clone may lack. The two share a slot and a counter, so
// the latest statement speaks for only one of them.
func (r *Replica) RevisionsForCopyOf(p *Peer) []*history.Node {
	if p.TwinAt == 0 || r.local.Since(p.TwinAt) > wire.Retention {
		return nil
	}
	return r.local.Graph.Lacking(slices.Concat(p.Twin, format.TipsOf(p.Stated.Implied)), history.Likely)
}

// ActsFor returns the acts and checkpoints that some peers may lack and cannot, or should not, wait to
// receive in the order of history. Each follows the admission of its author.
func (r *Replica) ActsFor(peers ...*Peer) []*format.Revision {
	var all []*trust.Act
	for _, p := range peers {
		all = append(all, r.actsFor(p)...)
	}
	return trust.RevisionsOf(trust.InSendingOrder(all))
}

// CheckpointChunksFor returns the chunks of the checkpoints that ActsFor gives a peer: first those without
// which the rest of the history is of no use to it, and then the attachments.
func (r *Replica) CheckpointChunksFor(p *Peer) (essential, attachments []format.Hash) {
	for _, k := range r.basesFor(p) {
		essential, attachments = append(essential, k.EssentialChunks()...), append(attachments, k.Attachments()...)
	}
	return essential, attachments
}

// MayWant reports whether a peer's letter may ask for more than its statement shows.
func (r *Replica) MayWant(p *Peer) bool {
	if p.HasGap() || p.Stated.Holes != nil || p.Stated.Roster != r.trust.Roster().Digest || !slices.Equal(p.Stated.Uses, digestsOf(r.checkpoints.Active())) {
		return true
	}
	hasAttachments := func(k *checkpoint.Checkpoint) bool { return k.Base && len(k.Attachments()) > 0 }
	return r.local.Since(p.Known) < peers.CheckpointGrace && slices.ContainsFunc(r.checkpoints.All(), hasAttachments)
}
