package erase

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Past reads one device's store and attic.
type Past struct{ *shared }

// addTrimmed takes an entry of a txn.AtticFile into a past, if it is such a piece.
func (pr *Past) addTrimmed(p *History, w kv.Write) {
	if len(w.Key) != len(TrimmedKey)+len(format.Hash{}) {
		return
	}
	k := format.Hash(w.Key[len(TrimmedKey):])
	if piece, err := pr.keys.Open(pr.horizon.TrimmedContext(k), w.Value); err == nil {
		if p.trimmed == nil {
			p.trimmed = map[format.Hash][][]byte{}
		}
		p.trimmed[k] = append(p.trimmed[k], piece)
	}
}

// ErrPaperKey refuses a paper key of another vault.
var ErrPaperKey = errors.New("that is not this vault's paper key")

// History is the history in the store and the attic together, but for what is final.
type History struct {
	Final       *Finality
	Checkpoints []*checkpoint.Checkpoint
	Edits       []*format.Revision
	Seals       []*format.Revision
	Pieces      map[format.Hash][]byte // those that are in the attic
	floor       [][]byte
	oldBases    []*format.Revision       // of seals that were taken apart
	trimmed     map[format.Hash][][]byte // the pieces of some checkpoints, in place of their own
}

// Vanished gathers the history in the store and in some files of the attic, from which purged records can be brought
// back. It also names the files that are damaged, of which it takes what is sound. The replica must be unlocked.
func (pr *Past) Vanished(paper *crypt.Device, files iter.Seq[txn.AtticFile]) (v *transfer.Vanished, damaged []string, err error) {
	if paper.Identity.ID() != pr.trust.Roster().Paper.ID {
		return nil, nil, ErrPaperKey
	}
	present, err := pr.replica.Records()
	if err != nil {
		return nil, nil, err
	}
	p := &History{Final: pr.horizon.Finality(), Pieces: map[format.Hash][]byte{}}
	for file := range files {
		erased, err := checkpoint.OpenAtticFile(pr.local.Vault, paper.Author, file.Data)
		if pr.AddErased(p, erased); err != nil {
			damaged = append(damaged, file.Name)
		}
	}
	pr.addStored(p)
	v = transfer.SearchPurged(present)
	v.Partial = damaged != nil || pr.checkpoints.Holes().Digest != nil
	pr.fill(v, p)
	return v, damaged, pr.tx.Err()
}

func (pr *Past) fill(v *transfer.Vanished, p *History) {
	applies, oldSnapshots := pr.pastOfSeals(p)
	read := map[format.Hash]bool{}
	v.Unseen = sync.OnceValue(func() []records.Origin { return pr.editsBut(read, p.Final) })
	for _, rev := range p.Edits {
		body, err := pr.keys.Open(pr.local.ContentContext("body", rev.Author), rev.Raw.Body)
		if err == nil && !p.Final.Has(rev.Ref()) {
			o := records.Origin{Author: rev.Author, Seq: rev.Seq, Rev: rev.Hash, Time: rev.Time}
			read[rev.Hash] = true
			foreign := rev.Version == format.Version && !pr.local.Graph.Holds(rev.Ref())
			v.AddEdit(records.Batch{Origin: o, Held: !foreign && !applies(rev.Ref()), Body: body})
		}
	}
	lifted := func(o records.Origin) bool { return applies(records.RefOf(o)) }
	final, none := func(o records.Origin) bool { return p.Final.Has(records.RefOf(o)) }, func(records.Origin) bool { return false }
	for _, base := range oldSnapshots {
		v.AddSnapshot(base, [][]byte{base.Snapshot}, final)
	}
	v.AddSnapshot(records.Base{Saw: none, Lifted: lifted}, p.floor, none)
	slices.SortStableFunc(p.Checkpoints, func(a, b *checkpoint.Checkpoint) int { return cmp.Compare(a.Stored, b.Stored) })
	for _, k := range p.Checkpoints {
		set, old, skip := pr.checkpoints.SetOf(k), checkpoint.ReadSummary(k, pr.pastChunks(p)), final
		if p.Final.below(k) {
			skip = none
		}
		saw := func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) }
		v.AddSnapshot(records.Base{Author: k.Author, Saw: saw, Lifted: lifted}, pr.PastPieces(p, k), skip)
	}
}

// editsBut returns the edits above the line that this device holds, if only as links, and has not read.
func (pr *Past) editsBut(read map[format.Hash]bool, final *Finality) (unseen []records.Origin) {
	for _, author := range pr.local.Graph.Authors() {
		for l := range pr.local.Graph.Between(author, nil, pr.local.Graph.Tips(author)) {
			if l.Imprint.Kind() == format.Edit && !read[l.Hash] && !final.Has(l.Ref) {
				unseen = append(unseen, records.Origin{Author: author, Seq: l.Seq, Rev: l.Hash})
			}
		}
	}
	return unseen
}

// AddErased passes over what is malformed, which no device wrote.
func (pr *Past) AddErased(p *History, erased []kv.Write) {
	var last local.Entry
	for _, w := range erased {
		switch w.Table {
		case kv.Log:
			last = local.Entry{}
			_ = format.DecodeStored(w.Value, &last)
		case kv.Bodies:
			last.Signed.Body = w.Value
			pr.addToPast(p, last.Signed, last.Stored)
		case kv.Checkpoints:
			var k checkpoint.Stored
			if format.DecodeStored(w.Value, &k) == nil && !k.Shed {
				pr.addToPast(p, k.Signed, k.Stored)
			}
		case kv.Chunks:
			p.Pieces[sha256.Sum256(w.Value)] = w.Value
		case kv.Meta:
			if piece, err := pr.keys.Open(pr.horizon.FloorContext(), w.Value); err == nil {
				p.floor = append(p.floor, piece)
			}
			pr.addTrimmed(p, w)
			pr.addOldBase(p, w)
		default:
		}
	}
}

func (pr *Past) addStored(p *History) {
	for _, n := range pr.local.Graph.Log() {
		if n.Kind == format.Edit {
			p.Edits = append(p.Edits, &format.Revision{Header: format.Header{Author: n.Author, Seq: n.Seq, Time: n.Time}, Hash: n.Hash, Raw: pr.trust.Signed(n)})
		}
	}
	p.Checkpoints = append(p.Checkpoints, pr.checkpoints.Unshed()...)
}

// addToPast takes only what the history names or a member has signed, since anyone can seal a file to the paper key.
// A folder that was paired again can have erased what a vault that was recovered from a backup never had.
func (pr *Past) addToPast(p *History, signed format.Signed, stored int64) {
	rev, err := format.ParseRevision(pr.local.Vault, signed)
	if err != nil || !rev.Whole() || !pr.local.Graph.Holds(rev.Ref()) && pr.gate.Authentic(pr.trust.Roster(), rev) != nil {
		return
	}
	if rev.Kind == format.Edit {
		p.Edits = append(p.Edits, rev)
	}
	if rev.Kind == format.Seal {
		p.Seals = append(p.Seals, rev)
	}
	known := func(k *checkpoint.Checkpoint) bool { return k.Hash == rev.Hash }
	if rev.Kind == format.Checkpoint && pr.checkpoints.Get(rev.Hash) == nil && !slices.ContainsFunc(p.Checkpoints, known) {
		p.Checkpoints = append(p.Checkpoints, &checkpoint.Checkpoint{Act: &trust.Act{Revision: rev, Stored: stored}})
	}
}

// PastPieces cuts a snapshot where a piece is sure to end, so that a missing chunk spoils little else.
func (pr *Past) PastPieces(p *History, k *checkpoint.Checkpoint) (pieces [][]byte) {
	if trimmed, ok := p.trimmed[k.Hash]; ok {
		return trimmed
	}
	var piece []byte
	chunk := pr.pastChunks(p)
	for _, h := range k.Pieces() {
		part, err := pr.keys.Open(pr.reader.SnapshotContext(), chunk(h))
		if piece = append(piece, part...); err != nil || len(part) < format.ChunkSize {
			pieces, piece = append(pieces, piece), nil
		}
	}
	return append(pieces, piece)
}
