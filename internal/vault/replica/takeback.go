// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// TakeBack stores again from the attic the edits that the records have to do without, because this device
// erased them in favour of a checkpoint that turned out to be invalidated. No snapshot has what a thief purged or replaced.
// Their hashes are in the history, so the attic needs no trust. It returns how many edits are back.
func (r *Replica) TakeBack(paper *crypt.Device, files iter.Seq[txn.AtticFile]) (taken int, err error) {
	if paper.Identity.ID() != r.trust.Roster().Paper.ID {
		return 0, ErrPaperKey
	}
	state, err := r.Records()
	if err != nil || state.Lacks() == nil {
		return 0, err
	}
	p := &past{final: r.finality(), pieces: map[format.Hash][]byte{}}
	judged := map[format.Hash]checkpoint.State{}
	for file := range files {
		erased, _ := attic.Open(r.self.Vault, paper.Author, file.Data) // What is sound of a damaged file will do.
		r.addErased(p, erased)
		r.noteJudged(judged, erased)
	}
	applies, lacked := r.checkpoints.Applier(), map[format.Ref]bool{}
	for _, ref := range state.Lacks() {
		lacked[ref] = r.local.Graph.Get(ref.Hash) == nil && !p.final.has(ref)
	}
	for _, rev := range p.edits {
		if lacked[rev.Ref()] {
			r.tx.Fail(r.attach(rev, false))
			lacked[rev.Ref()], taken = false, taken+1
		}
	}
	for _, seal := range p.seals {
		if lacked[seal.Ref()] && r.takeBackChunks(p, seal.Chunks[:seal.Op.Packed+seal.Op.Snapshot]) {
			r.tx.Fail(r.attach(seal, false))
			lacked[seal.Ref()], taken = false, taken+1
		}
	}
	// Earlier ones may survive only in a checkpoint that was sound.
	for _, k := range slices.Backward(p.checkpoints) {
		if !r.local.Graph.Holds(k.Ref()) || !r.checkpointApplies(k, applies) || p.final.has(k.Ref()) {
			continue
		}
		set := r.checkpoints.SetOf(k)
		has := func(ref format.Ref) bool {
			return set.Has(ref) && !checkpoint.Numbers(k.Op.Lacks, checkpoint.RunOf(ref))
		}
		needed := slices.DeleteFunc(slices.Collect(maps.Keys(lacked)), func(ref format.Ref) bool { return !lacked[ref] || !has(ref) })
		if len(needed) == 0 || !r.takeBackChunks(p, k.SnapshotChunks()) {
			continue
		}
		for _, ref := range needed {
			lacked[ref], taken = false, taken+1
		}
		r.tx.Fail(r.attach(k.Revision, false))
	}
	r.review()
	taken += r.copyFromInvalidated(p, judged)
	r.searchGivenUp()
	r.WriteCheckpoint()
	if taken > 0 && r.checkpoints.Holes().Digest == nil {
		r.findings.ResolveErased()
	}
	return taken, r.tx.Err()
}

// noteJudged notes what this device had made of the checkpoints among some erased data.
func (r *Replica) noteJudged(judged map[format.Hash]checkpoint.State, erased []kv.Write) {
	for _, w := range erased {
		var k checkpoint.Stored
		if w.Table != kv.Checkpoints || format.DecodeStored(w.Value, &k) != nil {
			continue
		}
		if rev, err := format.ParseRevision(r.self.Vault, k.Signed); err == nil {
			judged[rev.Hash] = k.State
		}
	}
}

// copyFromInvalidated copies the genuine values of the attic's invalidated snapshots, and counts their edits. An edit leaves
// the attic 30 days after it was erased, which may be long before a thief purged its value.
func (r *Replica) copyFromInvalidated(p *past, judged map[format.Hash]checkpoint.State) (count int) {
	applies := r.checkpoints.Applier()
	read := func(k *checkpoint.Checkpoint) (*records.State, error) {
		set := r.checkpoints.SetOf(k)
		return records.Load([]records.Base{{
			Snapshot: bytes.Join(r.pastPieces(p, k), nil),
			Saw:      func(o records.Origin) bool { return set.Has(records.RefOf(o)) },
			Lifted:   func(o records.Origin) bool { return applies(records.RefOf(o)) },
		}}, nil)
	}
	for _, k := range slices.Backward(p.checkpoints) {
		was := judged[k.Hash]
		if !was.Provenance.Merged || was.Verdict == checkpoint.Refuted || !r.local.Graph.Holds(k.Ref()) || p.final.has(k.Ref()) || r.checkpointApplies(k, applies) {
			continue
		}
		state, err := r.Records()
		if err != nil || !r.canCopy() || len(r.checkpoints.Provisional()) > 0 {
			break
		}
		// The edits that have just come back may have replaced or purged those values.
		if found := r.findGivenUp(); found.any() {
			s := r.scopeWith(found)
			if s == nil {
				break
			}
			state = s.state
		}
		k.Provenance, k.Judged = was.Provenance, was.Judged
		count += r.copyFinds(state, r.genuineValues(state, []*checkpoint.Checkpoint{k}, read))
	}
	return count
}

// takeBackChunks stores some chunks again, if the attic has all that are missing.
func (r *Replica) takeBackChunks(p *past, chunks []format.Hash) bool {
	if slices.ContainsFunc(chunks, func(h format.Hash) bool { return !r.chunks.Has(h) && p.pieces[h] == nil }) {
		return false
	}
	for _, h := range chunks {
		if !r.chunks.Has(h) {
			r.checkpoints.StoreChunk(h, p.pieces[h])
		}
	}
	return true
}
