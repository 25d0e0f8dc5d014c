package checkpoint

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Outside returns the stored revisions that some checkpoints have not merged.
func (oc *Lineage) Outside(checkpoints []*Checkpoint) []*history.Node {
	return append(oc.local.Graph.Lacking(ParentsOf(checkpoints), history.Proved), oc.MissedSeals(checkpoints...)...)
}

func (oc *Lineage) SealsOutside(checkpoints []*Checkpoint) []*history.Node {
	return trust.SealsAmong(oc.Outside(checkpoints))
}

// Unpack returns the contents of those seals that are whole and genuine, and counts those that may yet be.
func (oc *Lineage) Unpack(nodes []*history.Node, applies func(format.Ref) bool) (seals []*legacy.Seal, awaited int) {
	for _, n := range nodes {
		chunks := oc.seals.ChunksOf(n)
		if !oc.local.Chunks.HasAll(chunks.Essential) {
			if oc.peers.AwaitsSeal(n) {
				awaited++
			}
			continue
		}
		seal, err := oc.seals.SealReader().Unpack(ContentsOf(chunks.Pack, oc.local.ReadChunk), n.Local && !oc.local.Backup)
		otherActs := func(p *peers.Peer) bool { return p.Statement != nil && p.Stated.Roster != oc.trust.Roster().Digest }
		switch {
		case errors.Is(err, legacy.ErrUnknownAuthor) && oc.peers.Any(otherActs):
			awaited++
		case err == nil && slices.Equal(seal.Snapshots(), chunks.Essential[len(chunks.Pack):]):
			seal.Signer, seal.Vouched = n.Ref, applies(n.Ref)
			seals = append(seals, seal)
		}
	}
	return seals, awaited
}

// OverdueSeals returns the seals outside the checkpoints that have kept a new one waiting for too long.
func (oc *Lineage) OverdueSeals() []*history.Node {
	return slices.DeleteFunc(oc.SealsOutside(oc.checkpoints.Active()), func(n *history.Node) bool {
		if oc.local.Since(n.Stored) < trust.SealPatience {
			return true
		}
		_, awaited := oc.Unpack([]*history.Node{n}, oc.checkpoints.Applier())
		return awaited == 0 && (oc.local.Chunks.HasAll(n.Chunks) || !oc.checkpoints.Awaited(n))
	})
}

// MissedSeals returns the seals that can be read here, and that some checkpoints have in their sets but have not
// merged. A checkpoint does not wait for a seal that no peer is known to have, and one may have it all the same.
func (oc *Lineage) MissedSeals(checkpoints ...*Checkpoint) (missed []*history.Node) {
	if len(checkpoints) == 0 || !oc.trust.BeganOld() {
		return nil
	}
	for _, n := range trust.SealsAmong(oc.local.Graph.Log()) {
		if oc.checkpoints.SetOf(checkpoints...).Has(n.Ref) && oc.addsTo(n, checkpoints) {
			missed = append(missed, n)
		}
	}
	return missed
}

// MayBeMissedByPeers reports whether a checkpoint has missed a seal, and no peer uses one that has merged it.
// Peers that have erased to the first say that they hold the seal, and that they lack none of its chunks.
func (oc *Lineage) MayBeMissedByPeers(seal *history.Node) (missed bool) {
	for _, k := range oc.checkpoints.Usable() {
		switch {
		case !oc.checkpoints.SetOf(k).Has(seal.Ref):
		case oc.addsTo(seal, []*Checkpoint{k}):
			missed = true
		case oc.peers.Any(func(p *peers.Peer) bool { return oc.checkpoints.Uses(p, k) }):
			return false
		}
	}
	return missed
}

// addsTo reports whether a seal can be read, and has a revision that the summaries of some checkpoints do not name.
func (oc *Lineage) addsTo(seal *history.Node, checkpoints []*Checkpoint) bool {
	t := oc.Trace()
	return slices.ContainsFunc(t.Brought[seal.Hash], func(ref format.Ref) bool {
		return !slices.ContainsFunc(checkpoints, func(k *Checkpoint) bool { return t.Summaries[k.Hash].Knows(ref) })
	})
}

// SealsAsReadBy changes the inputs for checking a checkpoint, so that they have the seals which its author has merged.
func (oc *Lineage) SealsAsReadBy(k *Checkpoint, inputs []*Checkpoint, nodes []*history.Node) []*history.Node {
	missed := oc.MissedSeals(k)
	return slices.DeleteFunc(append(nodes, oc.MissedSeals(inputs...)...), func(n *history.Node) bool { return slices.Contains(missed, n) })
}
