package replica

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/unpurge"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// past is the history in the store and the attic together, but for what is final.
type past struct {
	final       *finality
	checkpoints []*checkpoint.Checkpoint
	edits       []*format.Revision
	seals       []*format.Revision
	pieces      map[format.Hash][]byte // those that are in the attic
	floor       [][]byte
	oldBases    []*format.Revision       // of seals that were taken apart
	trimmed     map[format.Hash][][]byte // the pieces of some checkpoints, in place of their own
}

// Vanished gathers the history in the store and in some files of the attic, from which purged records can be brought
// back. It also names the files that are damaged, of which it takes what is sound. The replica must be unlocked.
func (r *Replica) Vanished(paper *crypt.Device, files iter.Seq[txn.AtticFile]) (v *unpurge.Vanished, damaged []string, err error) {
	if paper.Identity.ID() != r.trust.Roster().Paper.ID {
		return nil, nil, ErrPaperKey
	}
	present, err := r.Records()
	if err != nil {
		return nil, nil, err
	}
	p := &past{final: r.finality(), pieces: map[format.Hash][]byte{}}
	for file := range files {
		erased, err := attic.Open(r.self.Vault, paper.Author, file.Data)
		if r.addErased(p, erased); err != nil {
			damaged = append(damaged, file.Name)
		}
	}
	r.addStored(p)
	v = unpurge.Search(present)
	v.Partial = damaged != nil || r.checkpoints.Holes().Digest != nil
	r.fill(v, p)
	return v, damaged, r.tx.Err()
}

func (r *Replica) fill(v *unpurge.Vanished, p *past) {
	applies, oldSnapshots := r.pastOfSeals(p)
	read := map[format.Hash]bool{}
	v.Unseen = sync.OnceValue(func() []records.Origin { return r.editsBut(read, p.final) })
	for _, rev := range p.edits {
		body, err := r.keys.Open(r.local.ContentContext("body", rev.Author), rev.Raw.Body)
		if err == nil && !p.final.has(rev.Ref()) {
			o := records.Origin{Author: rev.Author, Seq: rev.Seq, Rev: rev.Hash, Time: rev.Time}
			read[rev.Hash] = true
			foreign := rev.Version == format.Version && !r.local.Graph.Holds(rev.Ref())
			v.AddEdit(records.Batch{Origin: o, Held: !foreign && !applies(rev.Ref()), Body: body})
		}
	}
	lifted := func(o records.Origin) bool { return applies(records.RefOf(o)) }
	final, none := func(o records.Origin) bool { return p.final.has(records.RefOf(o)) }, func(records.Origin) bool { return false }
	for _, base := range oldSnapshots {
		v.AddSnapshot(base, [][]byte{base.Snapshot}, final)
	}
	v.AddSnapshot(records.Base{Saw: none, Lifted: lifted}, p.floor, none)
	slices.SortStableFunc(p.checkpoints, func(a, b *checkpoint.Checkpoint) int { return cmp.Compare(a.Stored, b.Stored) })
	for _, k := range p.checkpoints {
		set, old, skip := r.checkpoints.SetOf(k), checkpoint.ReadSummary(k, r.pastChunks(p)), final
		if p.final.below(k) {
			skip = none
		}
		saw := func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) }
		v.AddSnapshot(records.Base{Author: k.Author, Saw: saw, Lifted: lifted}, r.pastPieces(p, k), skip)
	}
}

// editsBut returns the edits above the line that this device holds, if only as links, and has not read.
func (r *Replica) editsBut(read map[format.Hash]bool, final *finality) (unseen []records.Origin) {
	for _, author := range r.local.Graph.Authors() {
		for l := range r.local.Graph.Between(author, nil, r.local.Graph.Tips(author)) {
			if l.Imprint.Kind() == format.Edit && !read[l.Hash] && !final.has(l.Ref) {
				unseen = append(unseen, records.Origin{Author: author, Seq: l.Seq, Rev: l.Hash})
			}
		}
	}
	return unseen
}

// addErased passes over what is malformed, which no device wrote.
func (r *Replica) addErased(p *past, erased []kv.Write) {
	var last local.Entry
	for _, w := range erased {
		switch w.Table {
		case kv.Log:
			last = local.Entry{}
			_ = format.DecodeStored(w.Value, &last)
		case kv.Bodies:
			last.Signed.Body = w.Value
			r.addToPast(p, last.Signed, last.Stored)
		case kv.Checkpoints:
			var k checkpoint.Stored
			if format.DecodeStored(w.Value, &k) == nil && !k.Shed {
				r.addToPast(p, k.Signed, k.Stored)
			}
		case kv.Chunks:
			p.pieces[sha256.Sum256(w.Value)] = w.Value
		case kv.Meta:
			if piece, err := r.keys.Open(r.floorContext(), w.Value); err == nil {
				p.floor = append(p.floor, piece)
			}
			r.addTrimmed(p, w)
			r.addOldBase(p, w)
		default:
		}
	}
}

func (r *Replica) addStored(p *past) {
	for _, n := range r.local.Graph.Log() {
		if n.Kind == format.Edit {
			p.edits = append(p.edits, &format.Revision{Header: format.Header{Author: n.Author, Seq: n.Seq, Time: n.Time}, Hash: n.Hash, Raw: r.trust.Signed(n)})
		}
	}
	p.checkpoints = append(p.checkpoints, r.checkpoints.Unshed()...)
}

// addToPast takes only what the history names or a member has signed, since anyone can seal a file to the paper key.
// A folder that was paired again can have erased what a vault that was recovered from a backup never had.
func (r *Replica) addToPast(p *past, signed format.Signed, stored int64) {
	rev, err := format.ParseRevision(r.self.Vault, signed)
	if err != nil || !rev.Whole() || !r.local.Graph.Holds(rev.Ref()) && r.authentic(r.trust.Roster(), rev) != nil {
		return
	}
	if rev.Kind == format.Edit {
		p.edits = append(p.edits, rev)
	}
	if rev.Kind == format.Seal {
		p.seals = append(p.seals, rev)
	}
	known := func(k *checkpoint.Checkpoint) bool { return k.Hash == rev.Hash }
	if rev.Kind == format.Checkpoint && r.checkpoints.Get(rev.Hash) == nil && !slices.ContainsFunc(p.checkpoints, known) {
		p.checkpoints = append(p.checkpoints, &checkpoint.Checkpoint{Act: &trust.Act{Revision: rev, Stored: stored}})
	}
}

// pastPieces cuts a snapshot where a piece is sure to end, so that a missing chunk spoils little else.
func (r *Replica) pastPieces(p *past, k *checkpoint.Checkpoint) (pieces [][]byte) {
	if trimmed, ok := p.trimmed[k.Hash]; ok {
		return trimmed
	}
	var piece []byte
	chunk := r.pastChunks(p)
	for _, h := range k.Pieces() {
		part, err := r.keys.Open(r.snapshotContext(), chunk(h))
		if piece = append(piece, part...); err != nil || len(part) < format.ChunkSize {
			pieces, piece = append(pieces, piece), nil
		}
	}
	return append(pieces, piece)
}
