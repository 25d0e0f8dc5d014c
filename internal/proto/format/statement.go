package format

import (
	"cmp"
	"slices"
)

// Statement is a device's signed word on what it holds and what it has heard.
type Statement struct {
	_        struct{} `cbor:",toarray"`
	Device   DeviceID
	Counter  uint64
	Time     int64  // Unix milliseconds; only its signer relies on it
	Stamp    uint32 // lets its signer, and nobody else, check an echo of Counter and Time
	Restored bool   // it was rolled back, or its store is not final, so it acknowledges nothing yet
	Beacon   uint32 // minutes between its promised statements, or 0
	Reach    uint8  // how deep it has had to go: relays in the high four bits, mailboxes in the low
	Rows     []Row  // ascending by device
	// Retired is empty, or a digest of the rows that are left out because removals imply them.
	Retired []byte
	Acts    uint32 // how many acts it holds, and their digest
	Roster  Digest
	Bases   []Digest // the checkpoints that stand in for history which it does not store
	Uses    []Digest // the checkpoints that its records start from
	// Holes is empty, or a digest of the edits that it holds only as links and no usable checkpoint includes.
	Holes []byte
	// Edition is the serial of its server list, if the vault follows a publisher.
	Edition uint64
	Reads   uint8 // the highest protocol that it reads, and perhaps Persistent
}

// Row is what a statement says about one device.
type Row struct {
	_      struct{} `cbor:",toarray"`
	Device DeviceID
	Tips   []Tip
	// Gap is the lowest sequence number with an attachment not yet held, or 0.
	Gap uint64
	// Hole is the highest sequence number among the statement's Holes, or 0.
	Hole uint64
	// Echo, EchoTime and EchoStamp repeat the latest statement heard from that device.
	Echo      uint64
	EchoTime  int64
	EchoStamp uint32
	// Diverged is the counter of that device's statement with which this one's
	// history diverged, until that device has heard of it. Otherwise 0.
	Diverged uint64
}

// Tip is the end of one branch of a chain.
type Tip struct {
	_    struct{} `cbor:",toarray"`
	Seq  uint64
	Hash Hash
}

// Row returns the row for a device, or nil.
func (s *Statement) Row(d DeviceID) *Row { return findRow(s.Rows, d) }

func findRow(rows []Row, d DeviceID) *Row {
	i, ok := slices.BinarySearchFunc(rows, d, func(r Row, d DeviceID) int { return r.Device.Compare(d) })
	if !ok {
		return nil
	}
	return &rows[i]
}

// Frontier returns the tips that the statement gives.
func (s *Statement) Frontier() []Ref { return TipsOf(s.Rows) }

// TipsOf returns the tips in some rows.
func TipsOf(rows []Row) []Ref {
	refs := make([]Ref, 0, len(rows))
	for _, r := range rows {
		for _, t := range r.Tips {
			refs = append(refs, Ref{Author: r.Device, Seq: t.Seq, Hash: t.Hash})
		}
	}
	return refs
}

// SignedStatement is a decoded statement. Its signature is not yet checked.
type SignedStatement struct {
	Statement
	Hash Hash
	Raw  []byte // the encoding, then the signature
	// Implied is what its reader has worked out of the rows that it leaves out, ascending by device.
	Implied []Row
}

// Row returns the row for a device, given or implied, or nil.
func (s *SignedStatement) Row(d DeviceID) *Row {
	return cmp.Or(s.Statement.Row(d), findRow(s.Implied, d))
}

// Frontier returns every tip, given or implied.
func (s *SignedStatement) Frontier() []Ref {
	if len(s.Implied) == 0 {
		return s.Statement.Frontier()
	}
	tips := TipsOf(slices.Concat(s.Rows, s.Implied))
	slices.SortStableFunc(tips, func(a, b Ref) int { return a.Author.Compare(b.Author) })
	return tips
}

const sigSize = len(Signature{})

// flipEchoTimes turns each echo's time into its age, which is shorter to encode, or back. Sums wrap.
func (s *Statement) flipEchoTimes() {
	for i := range s.Rows {
		if row := &s.Rows[i]; row.Echo != 0 {
			row.EchoTime = s.Time - row.EchoTime
		}
	}
}

// NewStatement signs s.
func NewStatement(vault Hash, s Statement, sign func(Hash) Signature) *SignedStatement {
	return newStatement(Protocol, vault, s, sign)
}

func newStatement(protocol byte, vault Hash, s Statement, sign func(Hash) Signature) *SignedStatement {
	sent := s
	sent.Rows = slices.Clone(s.Rows)
	sent.flipEchoTimes()
	raw := append([]byte{protocol}, Encode(&sent)...)
	h := Sum("statement", vault[:], raw)
	sig := sign(h)
	return &SignedStatement{Statement: s, Hash: h, Raw: append(raw, sig[:]...)}
}

// ParseStatement decodes raw and checks its shape.
func ParseStatement(vault Hash, raw []byte) (*SignedStatement, error) {
	if len(raw) <= sigSize || len(raw) > MaxStatement {
		return nil, malformed("statement of impossible size")
	}
	text := raw[:len(raw)-sigSize]
	s := &SignedStatement{Hash: Sum("statement", vault[:], text), Raw: raw}
	if text[0] < oldestProtocol || text[0] > Protocol {
		return nil, VersionError{int(text[0])}
	}
	if err := Decode(text[1:], &s.Statement); err != nil {
		return nil, err
	}
	s.flipEchoTimes()
	return s.checkShape()
}

func (s *SignedStatement) checkShape() (*SignedStatement, error) {
	badRow := func(r Row) bool {
		return len(r.Tips) > MaxTips || r.Echo > MaxCount || slices.ContainsFunc(r.Tips, func(t Tip) bool { return t.Seq == 0 || t.Seq > MaxCount })
	}
	oversized := len(s.Raw) > MaxStatement || max(len(s.Bases), len(s.Uses)) > MaxBases ||
		max(len(s.Holes), len(s.Retired)) > len(Digest{})
	if s.Counter == 0 || s.Counter > MaxCount || oversized || slices.ContainsFunc(s.Rows, badRow) ||
		!ascending(s.Rows, func(a, b Row) int { return a.Device.Compare(b.Device) }) {
		return nil, malformed("statement")
	}
	return s, nil
}

// SignedBy reports whether device signed the statement.
func (s *SignedStatement) SignedBy(device *Identity) bool {
	return device.LinkSign.Signed(s.Hash, Signature(s.Raw[len(s.Raw)-sigSize:]))
}
