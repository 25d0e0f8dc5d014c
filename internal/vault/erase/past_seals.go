package erase

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/trust"
)

// addOldBase takes an entry of a txn.AtticFile into a past, if it is such a header.
func (pr *Past) addOldBase(p *History, w kv.Write) {
	var signed format.Signed
	if string(w.Key) != oldBaseKey || format.DecodeStored(w.Value, &signed) != nil {
		return
	}
	k, err := format.ParseRevision(pr.local.Vault, signed)
	if err == nil && k.Version == legacy.Version && k.Kind == format.Checkpoint && pr.gate.Authentic(pr.trust.Roster(), k) == nil {
		p.oldBases = append(p.oldBases, k)
		delete(p.trimmed, k.Hash) // Several seals can have one snapshot, and its pieces follow each header.
	}
}

// oldSnapshots returns the snapshots of some seals' bases, and the trimmed ones of a past, oldest first.
func (pr *Past) oldSnapshots(p *History, seals []*legacy.Seal) (snapshots []records.Base) {
	bases := legacy.BasesIn(append(slices.Clip(seals), &legacy.Seal{Bases: p.oldBases}))
	slices.SortStableFunc(bases, func(a, b *format.Revision) int { return cmp.Compare(a.Time, b.Time) })
	for _, k := range bases {
		snapshot, _ := pr.reader.OpenOld(pr.keys.Opener(), k, pr.pastChunks(p))
		if snapshot == nil {
			snapshot = slices.Concat(p.trimmed[k.Hash]...)
		}
		if len(snapshot) > 0 {
			snapshots = append(snapshots, records.Base{Snapshot: snapshot, Saw: legacy.Summarize(k).Names})
		}
	}
	return snapshots
}

// pastOfSeals adds the edits of the seals to a past. It returns the test of whether an edit of either
// version applies, and the snapshots of the seals, oldest first.
func (pr *Past) pastOfSeals(p *History) (applies func(format.Ref) bool, snapshots []records.Base) {
	chunk := pr.pastChunks(p)
	var packs [][]format.Hash
	for _, rev := range p.Seals {
		packs = append(packs, rev.Chunks[:rev.Op.Packed])
	}
	for _, n := range trust.SealsAmong(pr.local.Graph.Log()) {
		packs = append(packs, pr.seals.ChunksOf(n).Pack)
	}
	var seals []*legacy.Seal
	for _, pack := range packs {
		if seal, err := pr.seals.SealReader().Unpack(checkpoint.ContentsOf(pack, chunk), false); err == nil {
			seals = append(seals, seal)
		}
	}
	p.Edits = append(p.Edits, legacy.EditsIn(seals)...)
	newApplies, oldApplies := pr.checkpoints.Applier(), pr.lineage.OldShown()
	return func(ref format.Ref) bool { return oldApplies(ref) || pr.local.Graph.Holds(ref) && newApplies(ref) }, pr.oldSnapshots(p, seals)
}

func (pr *Past) pastChunks(p *History) func(format.Hash) []byte {
	return func(h format.Hash) []byte {
		if pr.chunks.Has(h) {
			return pr.local.ReadChunk(h)
		}
		return p.Pieces[h]
	}
}
