package codec

import (
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Parsed is a decoded Body.
type Parsed struct {
	Kind    byte
	Salt    []byte
	Changes [][]byte // in a bare body, each starts with its ID
}

// IsBare reports whether a body of this kind copies changes out of a snapshot.
func IsBare(kind byte) bool { return kind >= BodyBare }

// IsQuarantined reports whether a body of this kind is held for good.
func IsQuarantined(kind byte) bool { return kind == BodyQuarantined || kind == bodyBareQuarantined }

// valid checks one of the body's changes. Only a bare one may have blank writes.
func (b Parsed) valid(item []byte) bool {
	if IsBare(b.Kind) {
		_, ok := CheckChange(item[min(len(item), IDSize):])
		return ok
	}
	blank, ok := CheckChange(item)
	return ok && blank == 0
}

// ParseBody accepts a body whole or not at all.
func ParseBody(data []byte) (b Parsed, ok bool) {
	if len(data) < BodyStart || len(data) > format.MaxBody || data[0] != Version || data[1] > bodyBareQuarantined {
		return Parsed{}, false
	}
	count := 0
	for r := (Reader{Rest: data[BodyStart:]}); len(r.Rest) > 0 && len(r.List(1)) > 0; {
		count++
	}
	b = Parsed{data[1], data[2:BodyStart], make([][]byte, 0, count)}
	for r := (Reader{Rest: data[BodyStart:]}); len(r.Rest) > 0; {
		raw := r.List(1)
		if !b.valid(raw) {
			return Parsed{}, false
		}
		b.Changes = append(b.Changes, raw)
	}
	return b, true
}

// Packer fills bodies with encoded changes.
type Packer struct {
	Draft
	Start [BodyStart]byte
	run   run
}

// run is the changes to one family of records with which the last body ends.
type run struct {
	family       Family
	data, chunks int // where they begin
}

// Begin sets the kind and the salt of the bodies that follow.
func (p *Packer) Begin(kind byte, salt []byte) {
	p.Start[0], p.Start[1] = Version, kind
	copy(p.Start[2:], salt)
}

// Add appends a change, which in a bare body starts with its ID. A device may get only the first bodies of an edit, and
// some of a record's changes can give it an old value, so those that follow each other share a body if they fit one.
func (p *Packer) Add(raw []byte) {
	var chunks []format.Hash
	r := Reader{Rest: raw}
	if IsBare(p.Start[1]) {
		r.Rest = raw[IDSize:]
	}
	h := r.Header()
	for range h.Count {
		w := r.Cell()
		chunks = w.AppendChunks(chunks)
		p.Purges = p.Purges || w.Key == KeyPurge && !IsQuarantined(p.Start[1])
	}
	if len(p.Bodies) == 0 || [BodyStart]byte(p.last().Data) != p.Start {
		p.open(nil, nil)
	}
	b := p.last()
	if f := FamilyOf(h.Record); f != p.run.family {
		p.run = run{f, len(b.Data), len(b.Chunks)}
	}
	fits := func(size, named int) bool {
		return size+binary.MaxVarintLen32+len(raw) <= format.MaxBody && named+len(chunks) <= format.MaxChunksPerEdit
	}
	if len(b.Data) > BodyStart && !fits(len(b.Data), len(b.Chunks)) {
		data, named := b.Data[p.run.data:], b.Chunks[p.run.chunks:]
		if !fits(BodyStart+len(data), len(named)) {
			data, named = nil, nil
		}
		b.Data, b.Chunks = b.Data[:len(b.Data)-len(data)], b.Chunks[:len(b.Chunks)-len(named)]
		p.open(data, named)
		b = p.last()
	}
	b.Data, b.Chunks = AppendList(b.Data, raw, 1), append(b.Chunks, chunks...)
}

func (p *Packer) last() *Body { return &p.Bodies[len(p.Bodies)-1] }

// open begins a body with some changes of the present run.
func (p *Packer) open(data []byte, chunks []format.Hash) {
	p.Bodies = append(p.Bodies, Body{Data: slices.Concat(p.Start[:], data), Chunks: slices.Concat(chunks)})
	p.run.data, p.run.chunks = BodyStart, 0
}

// CopyKind returns the kind of a body that copies another.
func CopyKind(bare, hold bool) byte {
	switch {
	case bare && hold:
		return bodyBareQuarantined
	case bare:
		return BodyBare
	case hold:
		return BodyQuarantined
	}
	return bodyReissued
}

// IsNewer reports whether a body is in a later format than this release reads.
func IsNewer(data []byte) bool { return len(data) > 0 && data[0] > Version }

// Naming drafts bodies that change nothing, and name the chunks of attachments that earlier changes have. Devices
// then keep and fetch those like any edit's.
func Naming(chunks []format.Hash) (draft Draft) {
	var p Packer
	p.Begin(bodyReissued, nil)
	for some := range slices.Chunk(chunks, format.MaxChunksPerEdit) {
		draft.Bodies = append(draft.Bodies, Body{Data: slices.Clone(p.Start[:]), Chunks: some})
	}
	return draft
}

// Quarantine makes the body of a copy that of a held copy, in place.
func Quarantine(body []byte) {
	if b, ok := ParseBody(body); ok {
		body[1] = CopyKind(IsBare(b.Kind), true)
	}
}

// IsHeldCopy reports whether a body was signed as a held copy.
func IsHeldCopy(body []byte) bool {
	b, ok := ParseBody(body)
	return ok && IsQuarantined(b.Kind)
}

// Body is the plaintext for one new revision and the chunks that it refers to.
type Body struct {
	Data   []byte
	Chunks []format.Hash
}

// Draft is one edit. Its bodies must be saved together, in order, or not at all.
// A Draft with no bodies means that there is nothing to change.
type Draft struct {
	Bodies []Body
	// Purges says that older bodies now hold values that should be erased.
	Purges bool
	// Leaves says that it tells of a move to a new vault, and Stays that it takes that back.
	Leaves, Stays bool
	// Holds counts the values that it brings as held from a vault that the owner has left.
	Holds int
	// GivesUp has the chunks of an attachment that it removes.
	GivesUp []format.Hash
}
