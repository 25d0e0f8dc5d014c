package format

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Imprint is what is kept of a revision for ever: its kind, then 20 bytes of the hash of its header.
type Imprint [21]byte

// Kind returns the kind of the revision.
func (i Imprint) Kind() Kind { return Kind(i[0]) }

func imprint(vault Hash, kind Kind, header []byte) (i Imprint) {
	sum := Sum("header", vault[:], header)
	i[0] = byte(kind)
	copy(i[1:], sum[:])
	return i
}

// Link is a revision's place in its author's chain. Its hash follows from its imprint and from the
// author's previous hashes alone, so one signature vouches for all the links that lead up to it.
type Link struct {
	Ref
	Imprint Imprint
	// Previous lists the parents that are by the same author, ascending.
	Previous []Ref
}

// NewLink works out a link's number and hash.
func NewLink(author DeviceID, imprint Imprint, previous []Ref) Link {
	l := Link{Ref: Ref{Author: author, Seq: 1}, Imprint: imprint, Previous: previous}
	parents := make([]byte, 0, 40)
	for _, p := range previous {
		l.Seq = max(l.Seq, p.Seq+1)
		parents = append(binary.BigEndian.AppendUint64(parents, p.Seq), p.Hash[:]...)
	}
	l.Hash = Sum("revision 2", author[:], imprint[:], parents)
	return l
}

// Follows reports whether r is the link's only previous revision.
func (l *Link) Follows(r Ref) bool { return len(l.Previous) == 1 && l.Previous[0] == r }

// packedLinks is some links of one author. Each follows the one before, unless a turn says otherwise.
type packedLinks struct {
	_        struct{} `cbor:",toarray"`
	Author   DeviceID
	Imprints []byte
	Turns    []turn
}

// turn gives the previous revisions of the link at Index: the one that is Back links earlier, or else Tips.
type turn struct {
	_           struct{} `cbor:",toarray"`
	Index, Back int
	Tips        []Tip
}

// PackedSize bounds what a link adds to the result of PackLinks, if it comes after before.
func (l *Link) PackedSize(before Ref) int {
	const turnSize, tipSize = 16, 44
	if l.Follows(before) {
		return len(Imprint{})
	}
	return len(Imprint{}) + turnSize + tipSize*len(l.Previous)
}

// PackLinks encodes one or more links of one author, which must ascend.
func PackLinks(links []Link) []byte {
	packed := packedLinks{Author: links[0].Author, Imprints: make([]byte, 0, len(links)*len(Imprint{}))}
	for i, l := range links {
		packed.Imprints = append(packed.Imprints, l.Imprint[:]...)
		if i > 0 && l.Follows(links[i-1].Ref) {
			continue
		}
		t := turn{Index: i}
		for _, p := range l.Previous {
			at, earlier := slices.BinarySearchFunc(links[:i], p, func(l Link, r Ref) int { return l.Compare(r) })
			if earlier && len(l.Previous) == 1 {
				t.Back = i - at
			} else {
				t.Tips = append(t.Tips, Tip{Seq: p.Seq, Hash: p.Hash})
			}
		}
		packed.Turns = append(packed.Turns, t)
	}
	return Encode(&packed)
}

var errLinks = malformed("links")

// UnpackLinks is the inverse of PackLinks, and refuses any other encoding of the same links.
func UnpackLinks(data []byte) ([]Link, error) {
	var packed packedLinks
	if err := Decode(data, &packed); err != nil {
		return nil, err
	}
	const size = len(Imprint{})
	if len(packed.Imprints) == 0 || len(packed.Imprints)%size != 0 {
		return nil, errLinks
	}
	links, turns := make([]Link, len(packed.Imprints)/size), packed.Turns
	for i := range links {
		t := turn{Back: 1}
		if len(turns) > 0 && turns[0].Index == i {
			t, turns = turns[0], turns[1:]
		}
		previous, ok := t.previous(packed.Author, links[:i])
		links[i] = NewLink(packed.Author, Imprint(packed.Imprints[i*size:]), previous)
		if !ok || i > 0 && links[i-1].Compare(links[i].Ref) >= 0 {
			return nil, errLinks
		}
	}
	if !bytes.Equal(PackLinks(links), data) {
		return nil, errLinks
	}
	return links, nil
}

func (t turn) previous(author DeviceID, earlier []Link) (refs []Ref, ok bool) {
	if t.Back < 0 || t.Back > len(earlier) || len(t.Tips) > MaxTips {
		return nil, false
	}
	if t.Back > 0 {
		return []Ref{earlier[len(earlier)-t.Back].Ref}, true
	}
	for _, tip := range t.Tips {
		if tip.Seq == 0 || tip.Seq > MaxCount {
			return nil, false
		}
		refs = append(refs, Ref{Author: author, Seq: tip.Seq, Hash: tip.Hash})
	}
	return refs, ascending(refs, Ref.Compare)
}
