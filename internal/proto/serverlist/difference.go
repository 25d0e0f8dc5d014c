package serverlist

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"keystead.example/keystead/internal/proto/wire"
)

// An edition travels as its difference from the one that a device has. Both sides cut their text after each "}", which is once for
// each server. The device sends a short hash of each piece, and gets the pieces that it lacks. So whoever hands an edition on needs
// no history, and need not understand it. The signature shows whether the result is right.

const pieceHashSize = 6

type pieceHash [pieceHashSize]byte

var errDifference = errors.New("server list: the difference is malformed")

func piecesOf(text []byte) [][]byte { return bytes.SplitAfter(text, []byte("}")) }

func hashOf(piece []byte) pieceHash {
	sum := sha256.Sum256(piece)
	return pieceHash(sum[:])
}

// Outline returns what a device that has l sends, to be told of a later edition.
func (l *List) Outline() (outline []byte) {
	pieces := piecesOf(l.Marshal())
	for _, piece := range pieces[:min(len(pieces), wire.MaxOutline/pieceHashSize)] {
		hash := hashOf(piece)
		outline = append(outline, hash[:]...)
	}
	return outline
}

// Tag is the ETag under which a publisher may serve an edition. A device that got it elsewhere can then present that too.
func (l *List) Tag() string { return fmt.Sprintf(`"%x"`, hashOf(l.Signature[:])) }

// Offer is an edition that is ready to be handed on.
type Offer struct {
	pieces [][]byte
	hashes []pieceHash
	packed []byte
}

// Offer does the work that all answers share.
func (l *List) Offer() *Offer {
	text := l.Marshal()
	o := &Offer{pieces: piecesOf(text), packed: pack(text)}
	for _, piece := range o.pieces {
		o.hashes = append(o.hashes, hashOf(piece))
	}
	return o
}

// Answer returns the difference from an outline, or the packed edition if that is shorter. The caller must not change it.
//
// A difference is a zero, and then steps: the first of a run of the asker's pieces, their count, and some text with its length.
func (o *Offer) Answer(outline []byte) []byte {
	had := make(map[pieceHash]int, len(outline)/pieceHashSize)
	for i := range len(outline) / pieceHashSize {
		had[pieceHash(outline[i*pieceHashSize:])] = i
	}
	answer := []byte{0}
	for i := 0; i < len(o.pieces); {
		first, count := had[o.hashes[i]], 0
		for ; i < len(o.pieces); i, count = i+1, count+1 {
			if at, ok := had[o.hashes[i]]; !ok || at != first+count {
				break
			}
		}
		var text []byte
		for ; i < len(o.pieces) && len(text) < len(o.packed); i++ {
			if _, ok := had[o.hashes[i]]; ok {
				break
			}
			text = append(text, o.pieces[i]...)
		}
		for _, n := range [...]int{first, count, len(text)} {
			answer = binary.AppendUvarint(answer, uint64(n))
		}
		if answer = append(answer, text...); len(answer) >= len(o.packed) {
			return o.packed
		}
	}
	return answer
}

// Apply returns the edition that an answer to l's outline stands for, as ParseEdition would.
func (l *List) Apply(answer []byte) (*List, error) {
	if IsPacked(answer) {
		text, err := unpack(answer, MaxSize)
		if err != nil {
			return nil, fmt.Errorf("server list: %w", err)
		}
		return ParseEdition(text)
	}
	steps, ok := bytes.CutPrefix(answer, []byte{0})
	number := func(most int) int {
		n, size := binary.Uvarint(steps)
		if ok = ok && size > 0 && n <= uint64(most); !ok {
			return 0
		}
		steps = steps[size:]
		return int(n)
	}
	var text []byte
	own := l.Marshal()
	for pieces := piecesOf(own); ok && len(steps) > 0 && len(text) <= MaxSize; {
		first := number(len(pieces))
		for _, piece := range pieces[first:][:number(len(pieces)-first)] {
			text = append(text, piece...)
		}
		if size := number(len(steps)); size <= len(steps) {
			text, steps = append(text, steps[:size]...), steps[size:]
		} else {
			ok = false
		}
	}
	if !ok {
		return nil, errDifference
	}
	if bytes.Equal(text, own) {
		return l, nil
	}
	return ParseEdition(text)
}
