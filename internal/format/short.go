package format

import (
	"bytes"
	"errors"
	"slices"
)

// ErrUnexpanded says that a short statement leaves out something that its reader does not know.
var ErrUnexpanded = errors.New("a short statement that cannot be expanded")

// shortID is how much of a device's ID names a member that the reader knows.
const shortID = 3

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
	_      struct{} `cbor:",toarray"`
	Device []byte   // the ID, or its start
	// Known is the number of the row's only tip, if its hash is left out. Otherwise Tips lists them.
	Known           uint64
	Tips            []Tip
	Gap, Hole, Echo uint64
	EchoAge         int64 // the statement's time less the echo's; sums wrap
	EchoStamp       uint32
	Diverged        uint64
}

// Shorten leaves out the hash of each tip that known accepts, and with sameMembers most of each device's ID.
func (s *SignedStatement) Shorten(sameMembers bool, known func(Ref) bool) *ShortStatement {
	short := &ShortStatement{Rest: s.Statement, Check: [4]byte(s.Hash[:]), Sig: Signature(s.Raw[len(s.Raw)-sigSize:])}
	short.Rest.Rows = nil
	for _, r := range s.Rows {
		row := shortRow{Device: r.Device[:], Tips: r.Tips, Gap: r.Gap, Hole: r.Hole, Echo: r.Echo, EchoStamp: r.EchoStamp, Diverged: r.Diverged}
		if sameMembers {
			row.Device = row.Device[:shortID]
		}
		if len(r.Tips) == 1 && known(Ref{Author: r.Device, Seq: r.Tips[0].Seq, Hash: r.Tips[0].Hash}) {
			row.Known, row.Tips = r.Tips[0].Seq, nil
		}
		if r.Echo != 0 {
			row.EchoAge = s.Time - r.EchoTime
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
		row := Row{Tips: r.Tips, Gap: r.Gap, Hole: r.Hole, Echo: r.Echo, EchoStamp: r.EchoStamp, Diverged: r.Diverged}
		copy(row.Device[:], r.Device)
		i, _ := slices.BinarySearchFunc(members, row.Device, DeviceID.Compare)
		if i < len(members) && bytes.HasPrefix(members[i][:], r.Device) {
			row.Device = members[i]
		}
		if r.Known != 0 {
			row.Tips = []Tip{{Seq: r.Known, Hash: hashOf(row.Device, r.Known)}}
		}
		if r.Echo != 0 {
			row.EchoTime = s.Time - r.EchoAge
		}
		s.Rows = append(s.Rows, row)
	}
	full := NewStatement(vault, s, func(Hash) Signature { return short.Sig })
	if [4]byte(full.Hash[:]) != short.Check {
		return nil, ErrUnexpanded
	}
	return ParseStatement(vault, full.Raw)
}
