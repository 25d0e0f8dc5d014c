package legacy

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// Letter is what version 2 still takes from a letter of version 1. It asks for nothing and states nothing.
type Letter struct {
	*format.Letter
	// Parts are those of a mailbox deposit, in the order to read them. Each is an envelope.
	Parts []wire.PartID
	// Frontier is what the sender says that it holds. It is not checked.
	Frontier []format.Ref
}

type letterMap struct {
	Statement []byte            `cbor:"1,keyasint"`
	Acts      []format.Signed   `cbor:"3,keyasint"`
	Revisions []format.Signed   `cbor:"4,keyasint"`
	Pin       *format.Signature `cbor:"5,keyasint"`
	Chunks    [][]byte          `cbor:"6,keyasint"`
	Purpose   uint8             `cbor:"7,keyasint"`
	Manifest  []part            `cbor:"12,keyasint"`
}

type part struct {
	_    struct{} `cbor:",toarray"`
	ID   wire.PartID
	Kind uint8
	Last []uint64
}

const dismissal = 6

var errLetter = fmt.Errorf("%w: a letter in an envelope of version 1", format.ErrMalformed)

// ParseLetter decodes an opened envelope of version 1.
func ParseLetter(data []byte) (Letter, error) {
	var in letterMap
	if err := format.Decode(data, &in); err != nil {
		return Letter{}, err
	}
	// An envelope's version byte is not authenticated.
	notOld := func(encoded []byte) bool { return len(encoded) == 0 || encoded[0] != Version }
	if len(in.Manifest) > wire.MaxParts || in.Statement != nil && notOld(in.Statement) ||
		slices.ContainsFunc(slices.Concat(in.Acts, in.Revisions), func(s format.Signed) bool { return notOld(s.Header) }) {
		return Letter{}, errLetter
	}
	out := Letter{Letter: &format.Letter{Acts: in.Acts, Revisions: in.Revisions, Pin: in.Pin, Chunks: in.Chunks}}
	if in.Purpose == dismissal {
		out.Purpose = format.Dismissal
	}
	for _, p := range in.Manifest {
		out.Parts = append(out.Parts, p.ID)
	}
	for _, r := range ParseStatement(in.Statement).Rows {
		out.Frontier = append(out.Frontier, r.tips()...)
	}
	return out, nil
}
