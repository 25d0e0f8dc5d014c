package format

import (
	"cmp"
	"errors"
	"slices"
)

// ErrUnexpanded says that a short statement leaves out something that its reader does not know.
var ErrUnexpanded = errors.New("a short statement that cannot be expanded")

// ShortStatement is a signed statement without the hashes and IDs that its reader can fill in.
// The signature is that of the full statement, so nothing in it counts until it has been expanded.
type ShortStatement struct {
	_    struct{}  `cbor:",toarray"`
	Rest Statement // without its rows
	Rows []shortRow
	// Check is the start of the statement's hash. It tells a wrong expansion from a forgery.
	Check [4]byte
	Sig   Signature
}

type shortRow struct {
	_ struct{} `cbor:",toarray"`
	// Skip counts the members between the last row's and this one's.
	Skip uint64
	// Known is the number of the row's only tip, if its hash is left out.
	Known     uint64
	Echo      uint64
	EchoAge   int64 // the statement's time less the echo's; sums wrap
	EchoStamp uint32
	Rest      *rowRest // nil if empty
}

type rowRest struct {
	Device   *DeviceID `cbor:"1,keyasint,omitempty"` // in place of Skip
	Tips     []Tip     `cbor:"2,keyasint,omitempty"`
	Gap      uint64    `cbor:"3,keyasint,omitempty"`
	Hole     uint64    `cbor:"4,keyasint,omitempty"`
	Diverged uint64    `cbor:"5,keyasint,omitempty"`
}

// Shorten leaves out the hash of each tip that known accepts, and the ID of each of members, which ascend.
// Its reader must have the same members, unless they are nil.
func (s *SignedStatement) Shorten(members []DeviceID, known func(Ref) bool) *ShortStatement {
	short := &ShortStatement{Rest: s.Statement, Check: [4]byte(s.Hash[:]), Sig: Signature(s.Raw[len(s.Raw)-sigSize:])}
	short.Rest.Rows = nil
	for _, r := range s.Rows {
		row := shortRow{Echo: r.Echo, EchoStamp: r.EchoStamp}
		rest := rowRest{Tips: r.Tips, Gap: r.Gap, Hole: r.Hole, Diverged: r.Diverged}
		if i := slices.Index(members, r.Device); i >= 0 {
			row.Skip, members = uint64(i), members[i+1:]
		} else {
			rest.Device = &r.Device
		}
		if len(r.Tips) == 1 && known(Ref{Author: r.Device, Seq: r.Tips[0].Seq, Hash: r.Tips[0].Hash}) {
			row.Known, rest.Tips = r.Tips[0].Seq, nil
		}
		if r.Echo != 0 {
			row.EchoAge = s.Time - r.EchoTime
		}
		if rest.Device != nil || rest.Tips != nil || rest.Gap|rest.Hole|rest.Diverged != 0 {
			row.Rest = &rest
		}
		short.Rows = append(short.Rows, row)
	}
	return short
}

// Expand rebuilds the statement from the reader's members, ascending, and its hashes by author and number.
// The signature is not yet checked.
func (short *ShortStatement) Expand(vault Hash, members []DeviceID, hashOf func(DeviceID, uint64) Hash) (*SignedStatement, error) {
	if len(short.Rows) > MaxMembers {
		return nil, malformed("short statement")
	}
	s := short.Rest
	s.Rows = nil
	for _, r := range short.Rows {
		rest := cmp.Or(r.Rest, &rowRest{})
		row := Row{Tips: rest.Tips, Gap: rest.Gap, Hole: rest.Hole, Diverged: rest.Diverged, Echo: r.Echo, EchoStamp: r.EchoStamp}
		switch {
		case rest.Device != nil:
			row.Device = *rest.Device
		case r.Skip < uint64(len(members)):
			row.Device, members = members[r.Skip], members[r.Skip+1:]
		default:
			return nil, ErrUnexpanded
		}
		if r.Known != 0 {
			row.Tips = []Tip{{Seq: r.Known, Hash: hashOf(row.Device, r.Known)}}
		}
		if r.Echo != 0 {
			row.EchoTime = s.Time - r.EchoAge
		}
		s.Rows = append(s.Rows, row)
	}
	// The short form leaves out the first byte too.
	for protocol := byte(Protocol); protocol >= oldestProtocol; protocol-- {
		if full := newStatement(protocol, vault, s, func(Hash) Signature { return short.Sig }); [4]byte(full.Hash[:]) == short.Check {
			return full.checkShape()
		}
	}
	return nil, ErrUnexpanded
}
