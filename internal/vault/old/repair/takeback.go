// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package repair

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// TakeBack stores again from the attic the edits that the records have to do without, because this device
// erased them in favour of a checkpoint that turned out to be invalidated. No snapshot has what a thief purged or replaced.
// Their hashes are in the history, so the attic needs no trust. It returns how many edits are back.
func (rp *Repairer) TakeBack(paper *crypt.Device, files iter.Seq[txn.AtticFile]) (taken int, err error) {
	if paper.Identity.ID() != rp.trust.Roster().Paper.ID {
		return 0, erase.ErrPaperKey
	}
	state, err := rp.replica.Records()
	if err != nil || state.Lacks() == nil {
		return 0, err
	}
	p := &erase.History{Final: rp.horizon.Finality(), Pieces: map[format.Hash][]byte{}}
	judged := map[format.Hash]checkpoint.State{}
	for file := range files {
		erased, _ := checkpoint.OpenAtticFile(rp.local.Vault, paper.Author, file.Data) // What is sound of a damaged file will do.
		rp.past.AddErased(p, erased)
		rp.noteJudged(judged, erased)
	}
	applies, lacked := rp.checkpoints.Applier(), map[format.Ref]bool{}
	for _, ref := range state.Lacks() {
		lacked[ref] = rp.local.Graph.Get(ref.Hash) == nil && !p.Final.Has(ref)
	}
	for _, rev := range p.Edits {
		if lacked[rev.Ref()] {
			rp.tx.Fail(rp.replica.Attach(rev, false))
			lacked[rev.Ref()], taken = false, taken+1
		}
	}
	for _, seal := range p.Seals {
		if lacked[seal.Ref()] && rp.takeBackChunks(p, seal.Chunks[:seal.Op.Packed+seal.Op.Snapshot]) {
			rp.tx.Fail(rp.replica.Attach(seal, false))
			lacked[seal.Ref()], taken = false, taken+1
		}
	}
	// Earlier ones may survive only in a checkpoint that was sound.
	for _, k := range slices.Backward(p.Checkpoints) {
		if !rp.local.Graph.Holds(k.Ref()) || !rp.basis.Applies(k, applies) || p.Final.Has(k.Ref()) {
			continue
		}
		set := rp.checkpoints.SetOf(k)
		has := func(ref format.Ref) bool {
			return set.Has(ref) && !checkpoint.Numbers(k.Op.Lacks, checkpoint.RunOf(ref))
		}
		needed := slices.DeleteFunc(slices.Collect(maps.Keys(lacked)), func(ref format.Ref) bool { return !lacked[ref] || !has(ref) })
		if len(needed) == 0 || !rp.takeBackChunks(p, k.SnapshotChunks()) {
			continue
		}
		for _, ref := range needed {
			lacked[ref], taken = false, taken+1
		}
		rp.tx.Fail(rp.replica.Attach(k.Revision, false))
	}
	rp.replica.Review()
	taken += rp.copyFromInvalidated(p, judged)
	rp.SearchGivenUp()
	rp.replica.WriteCheckpoint()
	if taken > 0 && rp.checkpoints.Holes().Digest == nil {
		rp.findings.ResolveErased()
	}
	return taken, rp.tx.Err()
}

// noteJudged notes what this device had made of the checkpoints among some erased data.
func (rp *Repairer) noteJudged(judged map[format.Hash]checkpoint.State, erased []kv.Write) {
	for _, w := range erased {
		var k checkpoint.Stored
		if w.Table != kv.Checkpoints || format.DecodeStored(w.Value, &k) != nil {
			continue
		}
		if rev, err := format.ParseRevision(rp.local.Vault, k.Signed); err == nil {
			judged[rev.Hash] = k.State
		}
	}
}

// copyFromInvalidated copies the genuine values of the attic's invalidated snapshots, and counts their edits. An edit leaves
// the attic 30 days after it was erased, which may be long before a thief purged its value.
func (rp *Repairer) copyFromInvalidated(p *erase.History, judged map[format.Hash]checkpoint.State) (count int) {
	applies := rp.checkpoints.Applier()
	read := func(k *checkpoint.Checkpoint) (*records.State, error) {
		set := rp.checkpoints.SetOf(k)
		return records.Load([]records.Base{{
			Snapshot: bytes.Join(rp.past.PastPieces(p, k), nil),
			Saw:      func(o records.Origin) bool { return set.Has(records.RefOf(o)) },
			Lifted:   func(o records.Origin) bool { return applies(records.RefOf(o)) },
		}}, nil)
	}
	for _, k := range slices.Backward(p.Checkpoints) {
		was := judged[k.Hash]
		if !was.Provenance.Merged || was.Verdict == checkpoint.Refuted || !rp.local.Graph.Holds(k.Ref()) || p.Final.Has(k.Ref()) || rp.basis.Applies(k, applies) {
			continue
		}
		state, err := rp.replica.Records()
		if err != nil || !rp.canCopy() || len(rp.checkpoints.Provisional()) > 0 {
			break
		}
		// The edits that have just come back may have replaced or purged those values.
		if found := rp.FindGivenUp(); found.Any() {
			s := rp.RecordsWith(found)
			if s == nil {
				break
			}
			state = s.State
		}
		k.Provenance, k.Judged = was.Provenance, was.Judged
		count += rp.copyFinds(state, rp.genuineValues(state, []*checkpoint.Checkpoint{k}, read))
	}
	return count
}

// takeBackChunks stores some chunks again, if the attic has all that are missing.
func (rp *Repairer) takeBackChunks(p *erase.History, chunks []format.Hash) bool {
	if slices.ContainsFunc(chunks, func(h format.Hash) bool { return !rp.chunks.Has(h) && p.Pieces[h] == nil }) {
		return false
	}
	for _, h := range chunks {
		if !rp.chunks.Has(h) {
			rp.checkpoints.StoreChunk(h, p.Pieces[h])
		}
	}
	return true
}
