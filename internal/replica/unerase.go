package replica

import (
	"bytes"
	"crypto/sha256"
	"iter"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
)

// past is the history in the store and the attic together.
type past struct {
	checkpoints []*checkpoint
	edits       []*format.Revision
	seals       []*format.Revision
	pieces      map[format.Hash][]byte // those that are in the attic
}

// PastRecords yields the records as they would be without any purge, once for each point that the store and
// the attic let them be merged from: the beginning, and then each checkpoint in turn. One false checkpoint
// thus spoils only its own result. Edits that leave says to leave out are left out. The replica must be unlocked.
func (r *Replica) PastRecords(paper *crypt.Device, attic [][]byte, leave func(records.Origin) bool) (iter.Seq[*records.State], error) {
	if paper.Identity.ID() != r.roster.Paper.ID {
		return nil, ErrPaperKey
	}
	if r.author == nil {
		return nil, ErrLocked
	}
	p, err := r.gatherPast(paper.Author, attic)
	if err != nil {
		return nil, err
	}
	var batches []records.Batch
	applies, oldSnapshots := r.pastOfSeals(p)
	for _, rev := range p.edits {
		o := records.Origin{Author: rev.Author, Seq: rev.Seq, Rev: rev.Hash, Time: rev.Time}
		if body, err := r.keys.Open(r.contentContext("body", rev.Author), rev.Raw.Body); err == nil && (leave == nil || !leave(o)) {
			batches = append(batches, records.Batch{Origin: o, Held: !applies(rev.Ref()), WithoutPurges: true, Body: body})
		}
	}
	return func(yield func(*records.State) bool) {
		if state, err := records.Load(nil, batches); err == nil && !yield(state) {
			return
		}
		for _, snapshot := range oldSnapshots {
			if state, err := loadAfter(snapshot, batches); err == nil && !yield(state) {
				return
			}
		}
		for _, k := range p.checkpoints {
			set := r.setOf(k)
			later := slices.DeleteFunc(slices.Clone(batches), func(b records.Batch) bool { return set.Has(refOf(b.Origin)) })
			if state, err := loadAfter(r.pastBase(p, k), later); err == nil && !yield(state) {
				return
			}
		}
	}, r.err
}

func (r *Replica) gatherPast(paper *crypt.Author, attic [][]byte) (*past, error) {
	p := &past{pieces: map[format.Hash][]byte{}}
	for _, file := range attic {
		erased, err := openAttic(r.self.Vault, paper, file)
		if err != nil {
			return nil, err
		}
		var last format.Signed
		for _, w := range erased {
			switch w.Table {
			case kv.Log:
				var e entry
				err = format.Decode(w.Value, &e)
				last = e.Signed
			case kv.Bodies:
				last.Body = w.Value
				r.addToPast(p, last)
			case kv.Checkpoints:
				var k storedCheckpoint
				err = format.Decode(w.Value, &k)
				r.addToPast(p, k.Signed)
			case kv.Chunks:
				p.pieces[sha256.Sum256(w.Value)] = w.Value
			default:
			}
			if err != nil {
				return nil, err
			}
		}
	}
	for _, n := range r.graph.Log() {
		if n.Kind == format.Edit {
			p.edits = append(p.edits, &format.Revision{Header: format.Header{Author: n.Author, Seq: n.Seq, Time: n.Time}, Hash: n.Hash, Raw: r.signed(n)})
		}
	}
	p.checkpoints = append(p.checkpoints, r.checkpoints...)
	return p, nil
}

// addToPast takes only what the history names, since anyone can seal a file to the paper key.
func (r *Replica) addToPast(p *past, signed format.Signed) {
	rev, err := format.ParseRevision(r.self.Vault, signed)
	if err != nil || !rev.Whole() || !r.graph.Holds(rev.Ref()) {
		return
	}
	if rev.Kind == format.Edit {
		p.edits = append(p.edits, rev)
	}
	if rev.Kind == format.Seal {
		p.seals = append(p.seals, rev)
	}
	known := func(k *checkpoint) bool { return k.Hash == rev.Hash }
	if rev.Kind == format.Checkpoint && !slices.ContainsFunc(p.checkpoints, known) {
		p.checkpoints = append(p.checkpoints, &checkpoint{act: &act{Revision: rev}})
	}
}

// pastSnapshot returns nil if a piece is missing or does not open.
func (r *Replica) pastSnapshot(p *past, k *checkpoint) []byte {
	var pieces [][]byte
	for _, h := range k.pieces() {
		sealed := p.pieces[h]
		if r.hasChunk(h) {
			sealed = r.readChunk(h)
		}
		piece, err := r.keys.Open(r.snapshotContext(), sealed)
		if err != nil {
			return nil
		}
		pieces = append(pieces, piece)
	}
	return bytes.Join(pieces, nil)
}
