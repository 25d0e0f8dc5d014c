package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/txn"
)

// Earlier releases took a record out of the trash without all of its reserves, so a purge that crosses such an edit would
// take values with it. Only an unlocked device can find those edits and write the reserves. Until it has, it erases nothing.

// unreserved is what the store held at its upgrade, if a peer may not have seen all of this folder's edits.
type unreserved struct {
	Pos uint64 `cbor:"1,keyasint"`
	// Seen is, for each of the folder's identities, the number up to which no purge can cross its edits.
	Seen map[format.DeviceID]uint64 `cbor:"2,keyasint"`
}

// noteUnreserved runs once, when the store of an earlier release is opened.
func (r *Replica) noteUnreserved() {
	seen := map[format.DeviceID]uint64{}
	for _, id := range r.trust.OwnIdentities() {
		seq := r.local.Graph.Top(id)
		for _, p := range r.peers.All() {
			if seq = min(seq, history.TopOf(p.Frontier, id)); !r.local.Graph.HoldsAll(p.Frontier) {
				seq = 0 // What it has yet to send may be from before it saw any.
			}
		}
		unseen := func(n *history.Node) bool { return n.Kind == format.Edit && n.Seq > seq }
		if r.local.Graph.Floor(id) > seq || slices.ContainsFunc(r.local.Graph.Chain(id), unseen) {
			seen[id] = seq
		}
	}
	if len(seen) > 0 {
		r.state.Unreserved = &unreserved{Pos: r.state.Pos, Seen: seen}
	}
}

// reserveOldRestores takes the values from the records as they were at the upgrade, since the purge may have come meanwhile.
func (r *Replica) reserveOldRestores() error {
	u := r.state.Unreserved
	if u == nil || r.writable() != nil || r.IsRestored() || r.lineage.StartsFromRot(r.checkpoints.Active()) {
		return nil
	}
	now, err := r.Records()
	if err != nil {
		return err
	}
	ids := edit.Unreserved(now, func(o records.Origin) bool {
		seen, own := u.Seen[o.Author]
		return own && o.Seq > seen
	})
	r.tx.Mark(txn.State)
	if r.state.Unreserved = nil; len(ids) == 0 {
		return nil
	}
	checkpoints := r.checkpoints.Latest(slices.DeleteFunc(slices.Clone(r.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return k.Pos > u.Pos && !k.Base }))
	nodes := slices.DeleteFunc(r.lineage.Outside(checkpoints), func(n *history.Node) bool { return n.Pos > u.Pos })
	then, _, err := r.replay(checkpoints, nodes, r.checkpoints.Applier())
	if err != nil {
		return err
	}
	then.SetStore(r.HoldsChunk)
	draft, err := edit.Reserve(then, r.local.Wall, r.cfg.Rand, ids)
	if err == nil {
		_, err = r.Save(draft)
	}
	return err
}
