package repair

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/txn"
)

// Earlier releases took a record out of the trash without all of its reserves, so a purge that crosses such an edit would
// take values with it. Only an unlocked device can find those edits and write the reserves. Until it has, it erases nothing.

// NoteUnreserved runs once, when the store of an earlier release is opened.
func (rp *Repairer) NoteUnreserved() {
	seen := map[format.DeviceID]uint64{}
	for _, id := range rp.trust.OwnIdentities() {
		seq := rp.local.Graph.Top(id)
		for _, p := range rp.peers.All() {
			if seq = min(seq, history.TopOf(p.Frontier, id)); !rp.local.Graph.HoldsAll(p.Frontier) {
				seq = 0 // What it has yet to send may be from before it saw any.
			}
		}
		unseen := func(n *history.Node) bool { return n.Kind == format.Edit && n.Seq > seq }
		if rp.local.Graph.Floor(id) > seq || slices.ContainsFunc(rp.local.Graph.Chain(id), unseen) {
			seen[id] = seq
		}
	}
	if len(seen) > 0 {
		rp.basis.OweReserves(&content.Unreserved{Pos: rp.local.Pos, Seen: seen})
	}
}

// ReserveOldRestores takes the values from the records as they were at the upgrade, since the purge may have come meanwhile.
func (rp *Repairer) ReserveOldRestores() error {
	u := rp.basis.Unreserved()
	if u == nil || rp.replica.Writable() != nil || rp.local.IsRestored() || rp.lineage.StartsFromRot(rp.checkpoints.Active()) {
		return nil
	}
	now, err := rp.replica.Records()
	if err != nil {
		return err
	}
	ids := edit.Unreserved(now, func(o records.Origin) bool {
		seen, own := u.Seen[o.Author]
		return own && o.Seq > seen
	})
	rp.tx.Mark(txn.State)
	if rp.basis.OweReserves(nil); len(ids) == 0 {
		return nil
	}
	checkpoints := rp.checkpoints.Latest(slices.DeleteFunc(slices.Clone(rp.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return k.Pos > u.Pos && !k.Base }))
	nodes := slices.DeleteFunc(rp.lineage.Outside(checkpoints), func(n *history.Node) bool { return n.Pos > u.Pos })
	then, _, err := rp.reader.Replay(checkpoints, nodes, rp.checkpoints.Applier())
	if err != nil {
		return err
	}
	then.SetStore(rp.wanted.HoldsChunk)
	draft, err := edit.Reserve(then, rp.local.Wall, rp.rand, ids)
	if err == nil {
		_, err = rp.replica.Save(draft)
	}
	return err
}
