package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// AloneUnder reports whether a checkpoint includes an edit of this device's that no peer holds. Its attachments
// do not matter here, since the checkpoint keeps those.
func (ak *Acks) AloneUnder(k *checkpoint.Checkpoint) bool {
	return ak.local.Graph.EditBetween(ak.local.ID, ak.vouchingTips(ak.local.ID, func(*peers.Peer) bool { return true }), k.Parents)
}

// AloneWithSealUnder reports whether a checkpoint includes a seal that it has missed, or one of this device's
// that no peer has fetched yet. Unlike an edit, a seal has its values in its chunks, and those go when it is erased.
func (ak *Acks) AloneWithSealUnder(k *checkpoint.Checkpoint) bool {
	return ak.lineage.MissedSeals(k) != nil || slices.ContainsFunc(trust.SealsAmong(ak.local.Graph.Chain(ak.local.ID)), func(n *history.Node) bool {
		return ak.checkpoints.SetOf(k).Has(n.Ref) && ak.chunks.HasAll(n.Chunks) && !ak.acknowledger(ak.local.ID)(n)
	})
}

// AloneWithOthersUnder reports whether a checkpoint includes a stored edit that no peer holds, and that this
// folder wrote under an earlier identity or has handed over.
func (ak *Acks) AloneWithOthersUnder(k *checkpoint.Checkpoint) bool {
	var tips []format.Ref
	for _, p := range ak.peers.All() {
		tips = append(tips, ak.peers.Acknowledged(p)...)
	}
	brought, _ := ak.carried.HandedOver(ak.local.ID)
	ours := func(n *history.Node) bool {
		return n.Local || slices.ContainsFunc(brought, func(b format.Brought) bool { return b.Author == n.Author })
	}
	set, vouched := ak.checkpoints.SetOf(k), ak.local.Graph.Under(tips)
	return slices.ContainsFunc(ak.local.Graph.Log(), func(n *history.Node) bool {
		return n.Author != ak.local.ID && n.Kind.HasValues() && ours(n) && set.Has(n.Ref) && !vouched.Has(n.Ref)
	})
}
