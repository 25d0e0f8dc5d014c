package records

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"keystead.example/keystead/internal/proto/format"
)

const (
	version   = 1
	saltSize  = 16
	idSize    = 20
	hashSize  = len(format.Hash{})
	bodyStart = 2 + saltSize
	// maxWrites bounds the writes of one change, so that one word says which are dead.
	maxWrites = 64
	// maxClock leaves room to count on from any clock that a peer may send.
	maxClock = 1 << 62
	// Times run from the year 1 to the year 9999, which every export format can write.
	minTime, maxTime = -62135510400000, 253402214400000
)

// How a body came to be, in its second byte.
const (
	bodyOriginal = iota
	bodyReissued
	bodyQuarantined
	// A bare body copies changes out of a snapshot. That has no salts, so each change states its ID.
	bodyBare
	bodyBareQuarantined
)

// A change's flags. Unknown ones are kept and ignored.
const (
	changeImported   = 1 // it came from an imported file
	changeAccepted   = 2 // its one write repeats that of its last parent, which was held
	changeAfterPurge = 4 // what it replaces had outlived a purge; see survivors.go

	changeEndsAncestors = 8 // it is a purge whose author lacked edits; see purge_ancestors.go
)

// A write's flags. Unknown ones are kept and ignored.
const (
	writeUnset  = 1
	writeChunks = 2
	writeRedate = 4    // it dates a record that has outlived a purge, and is no creation
	writeBlank  = 0x80 // in a snapshot, the place of a forgotten write
)

// The first byte of a key says what it is. Unknown tags merge like the rest, unseen.
const (
	tagField    = 'f' // followed by the field's name
	tagFile     = 'a' // followed by the attachment's name
	tagDiscard  = 'd' // followed by a held write's change ID and index
	tagTie      = 'j' // followed by the ID of a twin that is one record with this
	keyPath     = "p"
	keyState    = "s"
	keyArchived = "r"
	keyCreated  = "c"
	keyImported = "i" // the fingerprint of the entry that the record was made from
	keyPurge    = "x"

	// These are followed by the name of a field or of an attachment; see reserve.go. They sort before all others.
	tagFileReserve  = 'A'
	tagFieldReserve = 'F'
	tagPastReserve  = 'H'
)

// The first byte of a keyState value. The record's path may follow, so that an edit
// that outlives a purge still has a name.
const (
	stateEdited   = 'e'
	stateRestored = 'r'
	stateTrashed  = 't'
)

type changeID [idSize]byte

// hashChange names a change. The salt never enters a snapshot, so the name of a change
// is of no use in guessing a value that has been erased from it.
func hashChange(scratch *[]byte, salt, raw []byte) changeID {
	*scratch = append(append(append((*scratch)[:0], "keystead change 1"...), salt...), raw...)
	sum := sha256.Sum256(*scratch)
	return changeID(sum[:idSize])
}

// derive hashes a label and data to 64 bits.
func derive(label string, data []byte) uint64 {
	sum := sha256.Sum256(append([]byte(label), data...))
	return binary.BigEndian.Uint64(sum[:])
}

// reader consumes bytes. After an error it returns zeros and stays bad.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) fail() { r.rest, r.bad = nil, true }

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.fail()
		return make([]byte, n)
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte     { return r.take(1)[0] }
func (r *reader) uint64() uint64 { return binary.BigEndian.Uint64(r.take(8)) }

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// varint undoes the zigzag of binary.AppendVarint.
func (r *reader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// count reads the length of a list whose items take at least size bytes each.
func (r *reader) count(size int) int {
	n := r.uvarint()
	if n > uint64(len(r.rest)) || n*uint64(size) > uint64(len(r.rest)) {
		r.fail()
		return 0
	}
	return int(n)
}

// list reads a count and that many items of one size.
func (r *reader) list(size int) []byte { return r.take(r.count(size) * size) }

// text reads counted bytes without copying them. The string must not leave the
// package uncloned, or it would keep a whole body in memory.
func (r *reader) text() string {
	var b []byte
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		b, r.rest = rest[1:1+rest[0]], rest[1+rest[0]:] // most are short, and this is most of Load
	} else {
		b = r.list(1)
	}
	return unsafe.String(unsafe.SliceData(b), len(b)) //nolint:gosec // bodies and snapshots are never written to
}

func appendList[T string | []byte](b []byte, items T, size int) []byte {
	return append(binary.AppendUvarint(b, uint64(len(items)/size)), items...)
}

// header is the part of a change that comes before its writes.
type header struct {
	record  uint64
	flags   byte
	clock   uint64 // above that of every applied change its author had seen
	time    int64
	parents []byte // change IDs; each write replaces their writes to the same key
	count   int
}

func (r *reader) header() header {
	return header{r.uint64(), r.byte(), r.uvarint(), r.varint(), r.list(idSize), int(r.byte())}
}

func (h header) append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(b, h.record), h.flags)
	b = binary.AppendVarint(binary.AppendUvarint(b, h.clock), h.time)
	return append(appendList(b, h.parents, idSize), byte(h.count))
}

// all is the mask of all the change's writes.
func (h header) all() uint64 { return ^uint64(0) >> (64 - h.count) }

func (h header) parentIDs() iter.Seq[changeID] { return changeIDs(h.parents) }

func changeIDs(b []byte) iter.Seq[changeID] {
	return func(yield func(changeID) bool) {
		for rest := b; len(rest) > 0 && yield(changeID(rest)); rest = rest[idSize:] {
		}
	}
}

// cell is what one write says.
type cell struct {
	flags      byte
	prior      uint64 // which parent, from 1, had the value that its author saw; 0 if none
	key, value string
	chunks     []byte
}

func (c cell) unset() bool { return c.flags&writeUnset != 0 }

func (c cell) appendChunks(ids []format.Hash) []format.Hash {
	for rest := c.chunks; len(rest) > 0; rest = rest[hashSize:] {
		ids = append(ids, format.Hash(rest))
	}
	return ids
}

func (r *reader) cell() (c cell) {
	if c.flags = r.byte(); c.flags == writeBlank {
		return c
	}
	c.prior, c.key, c.value = r.uvarint(), r.text(), r.text()
	if c.flags&writeChunks != 0 {
		c.chunks = r.list(hashSize)
	}
	return c
}

func (c cell) append(b []byte) []byte {
	if b = append(b, c.flags); c.flags == writeBlank {
		return b
	}
	b = appendList(appendList(binary.AppendUvarint(b, c.prior), c.key, 1), c.value, 1)
	if c.flags&writeChunks != 0 {
		b = appendList(b, c.chunks, hashSize)
	}
	return b
}

// valid checks all that the rest of the package assumes of a write.
func (c cell) valid() bool {
	if c.key == "" || len(c.key) > 1+MaxName || len(c.value) > MaxValue ||
		len(c.chunks) > format.MaxChunksPerEdit*hashSize || c.unset() && len(c.value)+len(c.chunks) > 0 {
		return false
	}
	switch c.key {
	case keyPath:
		return validName(c.value, MaxPath)
	case keyState:
		return len(c.value) == 1 || len(c.value) > 1 && validName(c.value[1:], MaxPath)
	case keyCreated:
		return len(c.value) == 8 && int64(number(c.value)) == clampTime(int64(number(c.value)))
	case keyPurge:
		return len(c.value) == 8
	}
	switch c.key[0] {
	case tagField:
		return validName(c.key[1:], MaxName)
	case tagFile:
		return validName(c.key[1:], MaxName) && (c.unset() || validFile(c))
	}
	return true
}

// checkChange validates an encoded change and returns the mask of its blank writes.
func checkChange(raw []byte) (blank uint64, ok bool) {
	r := reader{rest: raw}
	h := r.header()
	if h.count == 0 || h.count > maxWrites || h.clock > maxClock || h.time != clampTime(h.time) {
		return 0, false
	}
	last, chunks := "", 0
	for i := range h.count {
		c := r.cell()
		if c.flags == writeBlank {
			blank |= 1 << i
			continue
		}
		if !c.valid() || c.key <= last || c.key == keyPurge && h.count > 1 || c.prior > uint64(len(h.parents)/idSize) {
			return 0, false
		}
		last, chunks = c.key, chunks+len(c.chunks)/hashSize
	}
	return blank, !r.bad && len(r.rest) == 0 && chunks <= format.MaxChunksPerEdit
}

// body is a decoded Body.
type body struct {
	kind    byte
	salt    []byte
	changes [][]byte // in a bare body, each starts with its ID
}

func isBare(kind byte) bool        { return kind >= bodyBare }
func isQuarantined(kind byte) bool { return kind == bodyQuarantined || kind == bodyBareQuarantined }

// valid checks one of the body's changes. Only a bare one may have blank writes.
func (b body) valid(item []byte) bool {
	if isBare(b.kind) {
		_, ok := checkChange(item[min(len(item), idSize):])
		return ok
	}
	blank, ok := checkChange(item)
	return ok && blank == 0
}

// change decodes one of the body's changes.
func (b body) change(scratch *[]byte, item []byte) change {
	if !isBare(b.kind) {
		return change{id: hashChange(scratch, b.salt, item), copied: b.kind != bodyOriginal, raw: item}
	}
	blank, _ := checkChange(item[idSize:])
	return change{id: changeID(item), copied: true, unproven: true, dead: blank, unknown: blank, raw: item[idSize:]}
}

// parseBody accepts a body whole or not at all.
func parseBody(data []byte) (b body, ok bool) {
	if len(data) < bodyStart || len(data) > format.MaxBody || data[0] != version || data[1] > bodyBareQuarantined {
		return body{}, false
	}
	count := 0
	for r := (reader{rest: data[bodyStart:]}); len(r.rest) > 0 && len(r.list(1)) > 0; {
		count++
	}
	b = body{data[1], data[2:bodyStart], make([][]byte, 0, count)}
	for r := (reader{rest: data[bodyStart:]}); len(r.rest) > 0; {
		raw := r.list(1)
		if !b.valid(raw) {
			return body{}, false
		}
		b.changes = append(b.changes, raw)
	}
	return b, true
}

// packer fills bodies with encoded changes.
type packer struct {
	Draft
	start [bodyStart]byte
	run   run
}

// run is the changes to one family of records with which the last body ends.
type run struct {
	family       family
	data, chunks int // where they begin
}

func (p *packer) begin(kind byte, salt []byte) {
	p.start[0], p.start[1] = version, kind
	copy(p.start[2:], salt)
}

// add appends a change, which in a bare body starts with its ID. A device may get only the first bodies of an edit, and
// some of a record's changes can give it an old value, so those that follow each other share a body if they fit one.
func (p *packer) add(raw []byte) {
	var chunks []format.Hash
	c := change{raw: raw}
	if isBare(p.start[1]) {
		c.raw = raw[idSize:]
	}
	for w := range c.writes() {
		chunks = w.appendChunks(chunks)
		p.Purges = p.Purges || w.key == keyPurge && !isQuarantined(p.start[1])
	}
	if len(p.Bodies) == 0 || [bodyStart]byte(p.last().Data) != p.start {
		p.open(nil, nil)
	}
	b := p.last()
	if f := familyOf(c.header().record); f != p.run.family {
		p.run = run{f, len(b.Data), len(b.Chunks)}
	}
	fits := func(size, named int) bool {
		return size+binary.MaxVarintLen32+len(raw) <= format.MaxBody && named+len(chunks) <= format.MaxChunksPerEdit
	}
	if len(b.Data) > bodyStart && !fits(len(b.Data), len(b.Chunks)) {
		data, named := b.Data[p.run.data:], b.Chunks[p.run.chunks:]
		if !fits(bodyStart+len(data), len(named)) {
			data, named = nil, nil
		}
		b.Data, b.Chunks = b.Data[:len(b.Data)-len(data)], b.Chunks[:len(b.Chunks)-len(named)]
		p.open(data, named)
		b = p.last()
	}
	b.Data, b.Chunks = appendList(b.Data, raw, 1), append(b.Chunks, chunks...)
}

func (p *packer) last() *Body { return &p.Bodies[len(p.Bodies)-1] }

// open begins a body with some changes of the present run.
func (p *packer) open(data []byte, chunks []format.Hash) {
	p.Bodies = append(p.Bodies, Body{Data: slices.Concat(p.start[:], data), Chunks: slices.Concat(chunks)})
	p.run.data, p.run.chunks = bodyStart, 0
}

func clampTime(t int64) int64 { return min(max(t, minTime), maxTime) }

func number(value string) uint64  { return binary.BigEndian.Uint64([]byte(value)) }
func numberValue(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }
