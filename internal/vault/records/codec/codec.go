// Package codec is the bytes of an edit: its bodies, their changes, the writes in those, and attachments.
// Whatever it parses is valid, so the packages above check nothing again. It knows nothing of what a vault holds.
// docs/spec/records.md specifies the encoding.
package codec

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"keystead.example/keystead/internal/proto/format"
)

const (
	// Version is the latest format of bodies and snapshots that this release reads.
	Version   = 1
	SaltSize  = 16
	IDSize    = 20
	HashSize  = len(format.Hash{})
	BodyStart = 2 + SaltSize
	// MaxWrites bounds the writes of one change, so that one word says which are dead.
	MaxWrites = 64
	// MaxClock leaves room to count on from any clock that a peer may send.
	MaxClock = 1 << 62
	// Times run from the year 1 to the year 9999, which every export format can write.
	minTime, MaxTime = -62135510400000, 253402214400000
)

// How a body came to be, in its second byte.
const (
	BodyOriginal = iota
	bodyReissued
	BodyQuarantined
	// A bare body copies changes out of a snapshot. That has no salts, so each change states its ID.
	BodyBare
	bodyBareQuarantined
)

// A change's flags. Unknown ones are kept and ignored.
const (
	ChangeImported   = 1 // it came from an imported file
	ChangeAccepted   = 2 // its one write repeats that of its last parent, which was held
	ChangeAfterPurge = 4 // what it replaces had outlived a purge; see records/survivors.go

	ChangeEndsAncestors = 8 // it is a purge whose author lacked edits; see records/purge_ancestors.go

	ChangeExact = 16 // it is a purge that erases by name, and not by its clock; see records/erased.go
	ChangeMoved = 32 // it repeats writes of a vault that the owner has left
	ChangeKept  = 64 // its one write repeats that of its last parent, which a purge of the history or an import had to end

	ChangeSweeps = 128 // it is a purge of void copies, and erases nothing that those replaced
)

// A write's flags. Unknown ones are kept and ignored.
const (
	writeUnset   = 1
	WriteChunks  = 2
	WriteRedate  = 4    // it dates a record that has outlived a purge, and is no creation
	WriteRival   = 4    // under any other key: an import sets it beside the record's own value, which stays the one shown
	WriteFiller  = 8    // a move made it up, to end old values or to keep a record as it was shown; a reserve with it is held
	WriteRevives = 16   // it copies a purged write, or up to release 0.7.0 a reserve, so the owner wants the value in spite of a purge
	WriteInLine  = 32   // it is of a move, and its author had seen the parent's write that it replaces
	WriteWasHeld = 64   // it is the past reserve of a value that was never accepted
	WriteBlank   = 0x80 // in a snapshot, the place of a forgotten write
)

// The first byte of a key says what it is. Unknown tags merge like the rest, unseen.
const (
	TagField    = 'f' // followed by the field's name
	TagFile     = 'a' // followed by the attachment's name
	TagDiscard  = 'd' // followed by a held write's change ID and index
	TagTie      = 'j' // followed by the ID of a twin that is one record with this
	KeyPath     = "p"
	KeyState    = "s"
	KeyArchived = "r"
	KeyCreated  = "c"
	KeyImported = "i" // the fingerprint of the entry that the record was made from
	KeySource   = "v" // which item of another product it is; see transfer/source.go
	KeyPurge    = "x"
	KeySight    = "b" // what the authors of some copied changes had seen; see records/sight.go
	KeyCrossed  = "q" // which secrets and addresses had crossed before the parents were forgotten; see records/crossed.go

	// The values of these are lists of Mention.
	KeyErased  = "g" // the changes that a purge of the history has seen, and the writes of those that it erases
	KeyPurged  = "k" // changes that went with the record, and that another device may copy or bring
	KeyPutBack = "u" // the writes whose values the edit, an undo, has written again

	KeyStubs = "z" // a list of Stub

	// These are followed by the name of a field or of an attachment; see records/reserve.go. They sort before all others.
	TagFileReserve  = 'A'
	TagFieldReserve = 'F'
	TagPastReserve  = 'H'
)

// The first byte of a KeyState value. The record's path may follow, so that an edit
// that outlives a purge still has a name.
const (
	StateEdited   = 'e'
	StateRestored = 'r'
	StateTrashed  = 't'
)

// The first byte of a KeySource value.
const (
	SourceImported = 'i'
	SourceSeen     = 's' // the item or its record was in the trash, so its values were not brought
	SourceUndone   = 'u' // the record went to the trash with its import, so another import may bring the item again
)

// SourceItemAt is where a value of KeySource names its item: after that byte, a number for the file, and a date.
const SourceItemAt = 1 + 4 + 8

// ChangeID names a change.
type ChangeID [IDSize]byte

// Bytes returns a copy.
func (id ChangeID) Bytes() []byte { return id[:] }

// HashChange names a change. The salt never enters a snapshot, so the name of a change
// is of no use in guessing a value that has been erased from it.
func HashChange(scratch *[]byte, salt, raw []byte) ChangeID {
	*scratch = append(append(append((*scratch)[:0], "keystead change 1"...), salt...), raw...)
	sum := sha256.Sum256(*scratch)
	return ChangeID(sum[:IDSize])
}

// Derive hashes a label and data to 64 bits.
func Derive(label string, data []byte) uint64 {
	sum := sha256.Sum256(append([]byte(label), data...))
	return binary.BigEndian.Uint64(sum[:])
}

// Reader consumes bytes. After an error it returns zeros and stays bad.
type Reader struct {
	Rest []byte
	Bad  bool
}

func (r *Reader) Fail() { r.Rest, r.Bad = nil, true }

func (r *Reader) Take(n int) []byte {
	if n > len(r.Rest) {
		r.Fail()
		return make([]byte, n)
	}
	b := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return b
}

func (r *Reader) Byte() byte     { return r.Take(1)[0] }
func (r *Reader) Uint64() uint64 { return binary.BigEndian.Uint64(r.Take(8)) }

func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Varint undoes the zigzag of binary.AppendVarint.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads the length of a list whose items take at least size bytes each.
func (r *Reader) Count(size int) int {
	n := r.Uvarint()
	if n > uint64(len(r.Rest)) || n*uint64(size) > uint64(len(r.Rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// List reads a count and that many items of one size.
func (r *Reader) List(size int) []byte { return r.Take(r.Count(size) * size) }

// text reads counted bytes without copying them. The string must not leave the
// package uncloned, or it would keep a whole body in memory.
func (r *Reader) text() string {
	var b []byte
	if rest := r.Rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		b, r.Rest = rest[1:1+rest[0]], rest[1+rest[0]:] // most are short, and this is most of Load
	} else {
		b = r.List(1)
	}
	return unsafe.String(unsafe.SliceData(b), len(b)) //nolint:gosec // bodies and snapshots are never written to
}

// AppendList appends a count, and that many items of one size.
func AppendList[T string | []byte](b []byte, items T, size int) []byte {
	return append(binary.AppendUvarint(b, uint64(len(items)/size)), items...)
}

// Header is the part of a change that comes before its writes.
type Header struct {
	Record  uint64
	Flags   byte
	Clock   uint64 // above that of every applied change its author had seen
	Time    int64
	Parents []byte // change IDs; each write replaces their writes to the same key
	Count   int
}

func (r *Reader) Header() Header {
	return Header{r.Uint64(), r.Byte(), r.Uvarint(), r.Varint(), r.List(IDSize), int(r.Byte())}
}

func (h Header) Append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(b, h.Record), h.Flags)
	b = binary.AppendVarint(binary.AppendUvarint(b, h.Clock), h.Time)
	return append(AppendList(b, h.Parents, IDSize), byte(h.Count))
}

// All is the mask of all the change's writes.
func (h Header) All() uint64 { return ^uint64(0) >> (64 - h.Count) }

func (h Header) ParentIDs() iter.Seq[ChangeID] { return ChangeIDs(h.Parents) }

func ChangeIDs(b []byte) iter.Seq[ChangeID] {
	return func(yield func(ChangeID) bool) {
		for rest := b; len(rest) > 0 && yield(ChangeID(rest)); rest = rest[IDSize:] {
		}
	}
}

// CheckChange validates an encoded change and returns the mask of its blank writes.
func CheckChange(raw []byte) (blank uint64, ok bool) {
	r := Reader{Rest: raw}
	h := r.Header()
	if h.Count == 0 || h.Count > MaxWrites || h.Clock > MaxClock || h.Time != ClampTime(h.Time) {
		return 0, false
	}
	last, chunks := "", 0
	for i := range h.Count {
		c := r.Cell()
		if c.Flags == WriteBlank {
			blank |= 1 << i
			continue
		}
		if !c.Valid() || c.Key <= last || c.Key == KeyPurge && h.Count > 1 || c.Prior > uint64(len(h.Parents)/IDSize) {
			return 0, false
		}
		last, chunks = c.Key, chunks+len(c.Chunks)/HashSize
	}
	return blank, !r.Bad && len(r.Rest) == 0 && chunks <= format.MaxChunksPerEdit
}

func ClampTime(t int64) int64 { return min(max(t, minTime), MaxTime) }

// Number decodes a value of eight bytes.
func Number(value string) uint64  { return binary.BigEndian.Uint64([]byte(value)) }
func NumberValue(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

const (
	// ChangeRoom is the size at which a change is closed; the rest of a body is for parents.
	ChangeRoom = MaxValue + 8<<10
	// MaxParents is how many parents fit in that rest.
	MaxParents = (format.MaxBody - ChangeRoom - 1<<10) / IDSize
	// PathProbes is how many families are derived from one path before one is drawn at random.
	PathProbes = 16
)

func AppendRef(b []byte, ref format.Ref) []byte {
	return append(binary.AppendUvarint(append(b, ref.Author[:]...), ref.Seq), ref.Hash[:]...)
}

func (r *Reader) Ref() format.Ref {
	author := format.DeviceID(r.Take(len(format.DeviceID{})))
	return format.Ref{Author: author, Seq: r.Uvarint(), Hash: format.Hash(r.Take(HashSize))}
}

func BoolByte(b bool) byte {
	if b {
		return 1
	}
	return 0
}

// WithMoreParents returns a change's bytes with parents after its own.
func WithMoreParents(raw []byte, ids []ChangeID) []byte {
	r := Reader{Rest: raw}
	h := r.Header()
	own := slices.Collect(h.ParentIDs())
	h.Parents = slices.Clone(h.Parents)
	for _, id := range ids {
		if !slices.Contains(own, id) {
			h.Parents = append(h.Parents, id[:]...)
		}
	}
	return append(h.Append(nil), r.Rest...)
}

// Family is the half of a record ID that follows from the record's first path.
type Family uint32

// FamilyOf returns the family of a record's ID.
func FamilyOf(id uint64) Family { return Family(id >> 32) }

// WithoutParents returns a change's bytes with no parents. Its writes' priors then mean nothing.
func WithoutParents(raw []byte) []byte {
	r := Reader{Rest: raw}
	h := r.Header()
	h.Parents = nil
	return append(h.Append(nil), r.Rest...)
}
