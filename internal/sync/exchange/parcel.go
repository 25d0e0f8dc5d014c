package exchange

import (
	"encoding/binary"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/trust"
)

// A page is
//
//	length (4 bytes) | a letter with acts and revisions | zeros | the sender's pin, or zeros
//
// Its size follows from its revisions' sizes, so it can be offered without being read. All but the pin is
// the same whoever sends it, so a transfer can go on from another source.
const (
	pageLength  = 4
	pageFraming = 28 // covers the letter's own encoding
	pinSize     = len(format.Signature{})
	// sealSize is what sealing adds to a segment.
	sealSize = 24 + 16
)

var errPageShape = errors.New("a page of impossible shape")

// Parcel is an item that this device can send.
type Parcel struct {
	format.Item
	acts   []*format.Revision
	nodes  []*history.Node
	chunks []format.Hash // of a pack
	parked []*format.Revision
	// mentioned holds the acts among the nodes that its reader has, or gets from an earlier page.
	mentioned mentions
}

type mentions map[format.Hash]bool

// size returns what a revision takes in a page.
func (m mentions) size(n *history.Node) int {
	if m[n.Hash] {
		return new(format.Mention(n.Hash)).Size()
	}
	return n.Size
}

// encodedItem is the item that was sent last. It is usually asked for again, for its next range.
type encodedItem struct {
	id   format.Hash
	data []byte
}

func sizeOf(acts []*format.Revision, nodes []*history.Node) (size int) {
	for _, a := range acts {
		size += trust.ActSize(a)
	}
	for _, n := range nodes {
		size += n.Size
	}
	return size
}

func newPage(acts []*format.Revision, nodes []*history.Node) *Parcel {
	return mentions(nil).page(acts, nodes)
}

func (m mentions) page(acts []*format.Revision, nodes []*history.Node) *Parcel {
	hashes, size := make([]format.Hash, len(nodes)), pageLength+pageFraming+sizeOf(acts, nil)+pinSize
	for i, n := range nodes {
		if hashes[i], size = n.Hash, size+m.size(n); m[n.Hash] {
			hashes[i] = format.MentionID(n.Hash)
		}
	}
	item := format.Item{ID: format.PageID(acts, hashes), Kind: format.RevisionsItem, Size: uint32(size)}
	if len(acts) > 0 {
		item.Kind = format.ActsItem
	}
	return &Parcel{Item: item, acts: acts, nodes: nodes, mentioned: m}
}

func actPages(acts []*format.Revision, limit int) (pages []*Parcel) {
	for len(acts) > 0 {
		page := letters.Page(acts, trust.ActSize, limit)
		pages, acts = append(pages, newPage(page, nil)), acts[len(page):]
	}
	return pages
}

func (x *Exchange) newChunk(h format.Hash) *Parcel {
	return &Parcel{Item: format.Item{ID: h, Kind: format.ChunkItem, Size: uint32(x.replica.Readback.ChunkSize(h))}}
}

// encode returns an item's bytes, or nil if what it held has been erased.
func (x *Exchange) encode(p *Parcel) []byte {
	if x.encoded.id == p.ID {
		return x.encoded.data
	}
	var data []byte
	switch erased := func(n *history.Node) bool { return x.replica.Graph().Get(n.Hash) == nil }; {
	case p.Kind == format.PackItem:
		data = x.encodePack(p.chunks)
	case p.Kind == format.ChunkItem:
		if x.replica.Wanted.HoldsChunk(p.ID) {
			data = x.replica.Readback.ChunkData(p.ID)
		}
	case p.parked != nil:
		data = encodePage(x.replica.EncloseParked(new(format.Letter), p.parked), int(p.Size))
	case !slices.ContainsFunc(p.nodes, erased):
		letter := x.replica.Enclose(new(format.Letter), p.acts, p.nodes)
		for i, n := range p.nodes {
			if p.mentioned[n.Hash] {
				letter.Revisions[i] = format.Mention(n.Hash)
			}
		}
		data = encodePage(letter, int(p.Size))
	}
	if data != nil {
		x.encoded = encodedItem{p.ID, data}
	}
	return data
}

// Rest lets go of what only a transfer under way needs.
func (x *Exchange) Rest() { x.encoded = encodedItem{} }

func encodePage(letter *format.Letter, size int) []byte {
	page := make([]byte, size)
	if letter.Pin != nil {
		copy(page[size-pinSize:], letter.Pin[:])
	}
	text := format.Encode(&format.Letter{Acts: letter.Acts, Revisions: letter.Revisions})
	binary.BigEndian.PutUint32(page, uint32(len(text)))
	copy(page[pageLength:size-pinSize], text)
	return page
}

// ReadPage turns a whole page into mail from the peer that offered it.
func (x *Exchange) ReadPage(from *replica.Peer, id format.Hash, page []byte) (*replica.Mail, error) {
	room := len(page) - pageLength - pinSize
	if room < 0 || uint64(binary.BigEndian.Uint32(page)) > uint64(room) {
		return nil, errPageShape
	}
	letter, err := format.ParseLetter(page[pageLength:][:binary.BigEndian.Uint32(page)])
	if err != nil {
		return nil, err
	}
	if pin := format.Signature(page[len(page)-pinSize:]); pin != (format.Signature{}) {
		letter.Pin = &pin
	}
	return x.replica.Gate.OpenPage(from, id, letter)
}

// In a mailbox an item is a part: a run of segments that are sealed apart. Any prefix of it can be checked and
// kept, and an upload can go on after a restart without the earlier bytes.

// sealedSize returns where an offset of an item lies in its part. It must end a segment.
func sealedSize(size int) int { return size + (size+Segment-1)/Segment*sealSize }

// plainSize returns how much of an item is in the whole segments of a prefix of its part.
func plainSize(sealed int, item format.Item) int {
	if sealed == sealedSize(int(item.Size)) {
		return int(item.Size)
	}
	return sealed / (Segment + sealSize) * Segment
}

func partID(key crypt.Secret, id format.Hash) wire.PartID {
	name := key.Derive("part", id[:])
	return wire.PartID(name[:8])
}

func segmentContext(id format.Hash, offset int) []byte {
	return binary.BigEndian.AppendUint32(id[:], uint32(offset))
}

func (x *Exchange) sealSegments(key crypt.Secret, id format.Hash, offset int, data []byte) []byte {
	sealed := make([]byte, 0, sealedSize(len(data)))
	for segment := range slices.Chunk(data, Segment) {
		sealed = key.Seal(x.rand, sealed, segment, segmentContext(id, offset))
		offset += len(segment)
	}
	return sealed
}

func openSegments(key crypt.Secret, id format.Hash, offset int, sealed []byte) (data []byte, err error) {
	for segment := range slices.Chunk(sealed, Segment+sealSize) {
		plain, err := key.Open(segment, segmentContext(id, offset+len(data)))
		if err != nil {
			return nil, err
		}
		data = append(data, plain...)
	}
	return data, nil
}
