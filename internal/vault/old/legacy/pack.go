package legacy

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Seal is the version-1 revisions that one device has packed.
type Seal struct {
	// Revisions ascend by reference. Only edits have their bodies.
	Revisions []*format.Revision
	// Bases are those of them that are checkpoints to which the device had erased its history.
	Bases []*format.Revision
	// Signer is the revision that names the pack. Vouched says that it applies, as an edit would.
	Signer  format.Ref
	Vouched bool
}

// item is one revision in a pack.
type item struct {
	_      struct{} `cbor:",toarray"`
	Signed format.Signed
	Base   bool
}

const (
	// packChunk is small, since devices whose histories differ only at the end share all chunks but the last.
	packChunk  = 64 << 10
	lengthSize = 4
	maxItem    = format.MaxRevision + 64
)

// Pack encodes the seal as chunks. Each author's revisions start a new chunk, so that devices
// with the same history of an author make the same chunks of it.
func (s *Seal) Pack() (chunks [][]byte) {
	all := slices.Concat(s.Revisions, s.Bases)
	slices.SortFunc(all, byRef)
	all = slices.CompactFunc(all, same)
	var size int64
	for _, rev := range all {
		size += int64(rev.Raw.Size())
	}
	var stream []byte
	for i, rev := range all {
		it := item{Signed: rev.Raw, Base: slices.ContainsFunc(s.Bases, func(k *format.Revision) bool { return same(k, rev) })}
		if rev.Kind != format.Edit {
			it.Signed.Body = nil
		}
		data := format.Encode(&it)
		stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(data))), data...)
		if i == len(all)-1 || all[i+1].Author != rev.Author {
			chunks, stream = slices.AppendSeq(chunks, slices.Chunk(stream, chunkSizeFor(size))), nil
		}
	}
	return chunks
}

// chunkSizeFor keeps a large pack within what one seal can name.
func chunkSizeFor(packSize int64) int {
	if packSize > packChunk*format.MaxChunksPerCheckpoint/2 {
		return format.ChunkSize
	}
	return packChunk
}

func byRef(a, b *format.Revision) int { return a.Ref().Compare(b.Ref()) }

func same(a, b *format.Revision) bool { return a.Hash == b.Hash }

// Snapshots lists the chunks of the bases' snapshots, in the order of the pack.
func (s *Seal) Snapshots() (chunks []format.Hash) {
	for _, k := range slices.SortedFunc(slices.Values(s.Bases), byRef) {
		chunks = append(chunks, SnapshotOf(k)...)
	}
	return chunks
}

// Attachments lists, once each, the other chunks that the edits and bases name.
func (s *Seal) Attachments() (chunks []format.Hash) {
	for _, rev := range s.Revisions {
		if rev.Kind == format.Edit {
			chunks = append(chunks, rev.Chunks...)
		}
	}
	for _, k := range s.Bases {
		chunks = append(chunks, k.Chunks[k.Op.Snapshot:]...)
	}
	slices.SortFunc(chunks, format.Hash.Compare)
	return slices.Compact(chunks)
}

// Contents lists the edits and checkpoints, and the tips that the bases took as applied.
func (s *Seal) Contents() (refs []format.Ref) {
	for _, rev := range s.Revisions {
		if rev.Kind == format.Edit || rev.Kind == format.Checkpoint {
			refs = append(refs, rev.Ref())
		}
	}
	for _, k := range s.Bases {
		refs = append(refs, Applied(k)...)
	}
	return refs
}

// Size is about the size of the pack.
func (s *Seal) Size() (size int) {
	for _, rev := range s.Revisions {
		size += rev.Raw.Size()
	}
	return size
}

// SnapshotOf returns the chunks of a version-1 checkpoint's snapshot.
func SnapshotOf(k *format.Revision) []format.Hash { return k.Chunks[:k.Op.Snapshot] }

// Why a seal cannot be read.
var (
	ErrUnknownAuthor = errors.New("a seal with a revision by an unknown device")
	errPack          = errors.New("a seal that is not a list of signed version-1 revisions")
)

// Reader unpacks the seals of one vault. It checks each revision once, however many seals have it.
type Reader struct {
	Vault format.Hash
	// Identity returns a member's keys, or nil.
	Identity func(format.DeviceID) *format.Identity

	checked map[format.Hash]bool // by the hash of the item
}

// Unpack is the inverse of Pack. It checks every signature, unless this device packed the seal itself.
func (r *Reader) Unpack(chunks iter.Seq[[]byte], own bool) (*Seal, error) {
	if r.checked == nil {
		r.checked = map[format.Hash]bool{}
	}
	s := new(Seal)
	var stream []byte
	for chunk := range chunks {
		for stream = append(stream, chunk...); len(stream) >= lengthSize; {
			size := binary.BigEndian.Uint32(stream)
			if size > maxItem {
				return nil, errPack
			}
			end := lengthSize + int(size)
			if len(stream) < end {
				break
			}
			if err := r.take(s, stream[lengthSize:end], own); err != nil {
				return nil, err
			}
			stream = stream[end:]
		}
	}
	if len(stream) > 0 {
		return nil, errPack
	}
	return s, nil
}

func (r *Reader) take(s *Seal, data []byte, own bool) error {
	var it item
	if err := format.Decode(data, &it); err != nil {
		return err
	}
	sum := format.Hash(sha256.Sum256(data))
	rev, err := format.ParseRevision(r.Vault, it.Signed)
	if err == nil && !own && !r.checked[sum] {
		err = r.check(rev)
	}
	if err != nil {
		return err
	}
	r.checked[sum] = true
	// The order keeps a thief from filling memory with copies of one genuine revision.
	if n := len(s.Revisions); n > 0 && byRef(s.Revisions[n-1], rev) >= 0 || it.Base && rev.Kind != format.Checkpoint {
		return errPack
	}
	if s.Revisions = append(s.Revisions, rev); it.Base {
		s.Bases = append(s.Bases, rev)
	}
	return nil
}

func (r *Reader) check(rev *format.Revision) error {
	author := r.Identity(rev.Author)
	switch {
	case rev.Version != Version, rev.Kind == format.Edit && !rev.Whole(), rev.Kind != format.Edit && len(rev.Raw.Body) > 0:
		return errPack
	case author == nil:
		return ErrUnknownAuthor
	case !rev.SignedBy(author):
		return errPack
	}
	return nil
}
