package peers

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
)

// BaseGap stands for a gap in erased history, where no sequence number is left to name.
const BaseGap = format.MaxCount

// actList is the acts that a peer has listed. It says nothing once that peer's act digest is another.
type actList struct {
	roster format.Digest
	acts   map[format.Digest]bool
}

// TakeList notes the acts that a peer's letter lists. That is only a reason not to send them.
func (p *Peer) TakeList(m *format.Letter, stated *format.SignedStatement) {
	if m.Held == nil || stated == nil {
		return
	}
	p.listed = actList{stated.Roster, map[format.Digest]bool{}}
	for _, name := range slices.Concat(m.Held, m.HeldEarlier) {
		p.listed.acts[name] = true
	}
}

// HasListed reports whether the peer has listed the acts that its statement stands for.
func (p *Peer) HasListed() bool { return p.listed.acts != nil && p.listed.roster == p.Stated.Roster }

// Lists reports whether the peer has listed an act.
func (p *Peer) Lists(act format.Hash) bool { return p.HasListed() && p.listed.acts[act.Short()] }

// AsAsker stands for the peer as of an earlier statement, which may be another copy's.
func (p *Peer) AsAsker(s *format.SignedStatement, hints []format.Ref) *Peer {
	asker := Asker(s, hints)
	asker.listed = p.listed
	return asker
}

// Peer is another paired device. What it holds comes from its latest statement,
// never from memory of what was sent to it.
type Peer struct {
	*membership.Member
	*Kept
	Stated   *format.SignedStatement // never nil; zero until one arrives
	Frontier []format.Ref

	// Wants are the chunks that it asks for: see WantsOf. Hints name, for each chain whose tips mislead, a revision
	// that it holds or none. Both came in the letter whose counter is AsOf.
	Wants []format.Hash
	Hints []format.Ref
	AsOf  uint64
	// Stranger says that it has shown that it does not know this device.
	Stranger bool

	// Confessed holds its own tips from an earlier statement that showed a second branch, until that is reported.
	Confessed []format.Ref

	// Deferred holds what its statements could not be compared with, for lack of the rows that they leave out.
	Deferred []Comparison

	Lacks      local.LackingChunks
	listed     actList
	Shortened  storedStatement
	Compared   Compared
	Apart      bool // its last statement diverged from this device's history
	Refills    bool // it had heard from this restored device before a copy overtook it
	Incomplete bool // its statement leaves out rows that cannot be filled in yet
	OwesSlots  bool // it has been restored, and has yet to read what it had left in mailboxes
	FalseEcho  bool // it has echoed a statement that this device's key never made
}

// Asker stands for whoever made a statement, which may be one of several copies of a peer.
func Asker(s *format.SignedStatement, hints []format.Ref) *Peer {
	return &Peer{Kept: new(Kept), Stated: s, Frontier: s.Frontier(), Hints: hints}
}

// Compared is how a peer's history compares with this device's, as of a statement and a change here.
type Compared struct {
	Stated        *format.SignedStatement
	Changes       uint64
	Lacks, Excess bool
}

func (p *Peer) HasGap() bool {
	return slices.ContainsFunc(p.Stated.Rows, func(r format.Row) bool { return r.Gap != 0 })
}

func (p *Peer) LacksBaseChunks() bool {
	return slices.ContainsFunc(p.Stated.Rows, func(r format.Row) bool { return r.Gap == BaseGap })
}

// Comparison is a statement that was ahead, and this device's tips at the time of the authors that it leaves out.
// Only the removals can show whether the statement's signer had those tips.
type Comparison struct {
	Stated *format.SignedStatement
	Tips   []format.Ref
}

// KnownBeforeRestore reports whether this device knew a restored peer before that: it has seen it go back, or deposit
// without the mark. Any other unmarked statement proves less, since a restored disk may pair a device before it notices.
func (p *Peer) KnownBeforeRestore() bool { return p.TwinAt != 0 || p.Deposited }

// MayLackUs reports whether the peer must be shown this device's admission, whatever it has once confirmed. A restored one that has
// forgotten this device shows that only once, by a head for others, so the sign must outlast the process that met it.
func (p *Peer) MayLackUs() bool {
	return p.Stranger || p.Forgetful > p.Stated.Counter && p.Echoed < p.ForgetfulAt
}

// AnswersFor returns the counter up to which the peer's deposits have nothing that its latest statement lacks. A disk that is
// put back unnoticed counts past deposits that it has forgotten.
func (p *Peer) AnswersFor() uint64 {
	if p.UnsureFrom != 0 {
		return p.UnsureFrom - 1
	}
	return p.Stated.Counter
}

type Kept struct {
	// Release is the program that it last said it runs.
	Release string `cbor:"70,keyasint,omitempty"`
	// Handovers is as in its latest letter.
	Handovers uint8 `cbor:"77,keyasint,omitempty"`
	// KnownEdition is the last edition of the server list that it had stated before its latest statement, and that was known here.
	KnownEdition uint64 `cbor:"78,keyasint,omitempty"`

	Statement []byte `cbor:"1,keyasint,omitempty"`
	// Arrived is when that statement came, or else when the peer became known.
	Arrived int64 `cbor:"2,keyasint"`
	Known   int64 `cbor:"3,keyasint"`
	// Echoed is the latest of our counters that the peer has echoed, and Heard when we issued it.
	Echoed uint64 `cbor:"4,keyasint,omitempty"`
	Heard  int64  `cbor:"5,keyasint,omitempty"`
	// EchoedEarlier says that it had echoed this folder's earlier keys.
	EchoedEarlier bool `cbor:"212,keyasint,omitempty"`
	// News is the counter from which its statement is worth passing on, as of NewsAt.
	News   uint64 `cbor:"6,keyasint,omitempty"`
	NewsAt int64  `cbor:"7,keyasint,omitempty"`
	// Diverged is told to the peer until it echoes DivergedAt. Told is the last that it told us.
	Diverged   uint64 `cbor:"8,keyasint,omitempty"`
	DivergedAt uint64 `cbor:"9,keyasint,omitempty"`
	Told       uint64 `cbor:"10,keyasint,omitempty"`
	Route      string `cbor:"11,keyasint,omitempty"`
	Skew       int64  `cbor:"12,keyasint,omitempty"`
	// Measured tells a Skew of zero from none. Earlier releases did not set it.
	Measured bool `cbor:"211,keyasint,omitempty"`
	// Twin is what two of its statements had in common, of which the later lacked something. A clone may have no more.
	Twin   []format.Ref `cbor:"13,keyasint,omitempty"`
	TwinAt int64        `cbor:"14,keyasint,omitempty"`
	// Overtaken are tips of its own that are lacking here, from statements that do not count. The last was met at OvertakenAt.
	Overtaken   []format.Ref `cbor:"472,keyasint,omitempty"`
	OvertakenAt int64        `cbor:"473,keyasint,omitempty"`
	// OvertakenIn is the highest counter among those statements.
	OvertakenIn uint64 `cbor:"813,keyasint,omitempty"`
	// Copies has the latest word of each folder that runs under its keys, if they have said that there are several.
	Copies []Copy `cbor:"811,keyasint,omitempty"`
	// Disowned is the highest that its letters have had.
	Disowned uint64 `cbor:"812,keyasint,omitempty"`
	// Forgot says that a bundle of its was not for this device, so it may hold less than its statement says.
	Forgot bool `cbor:"815,keyasint,omitempty"`
	// Supplied is the counter of its last letter that asked for no chunk held here.
	Supplied uint64 `cbor:"15,keyasint,omitempty"`
	// Unasking is the counter of its latest letter, if that asked for nothing beyond its statement. A start need not read it again.
	Unasking uint64 `cbor:"837,keyasint,omitempty"`
	// Asks says that it has erased nothing that this device has not used, and will not.
	Asks bool `cbor:"16,keyasint,omitempty"`
	// Rotted says that its last letter asked for part of a checkpoint that it uses, which no statement shows.
	Rotted flag `cbor:"61,keyasint,omitempty"`
	Versions
	// Spared is the position up to which authors have said that it holds their edits. That is only a
	// reason not to send them again.
	Spared uint64 `cbor:"30,keyasint,omitempty"`
	// WaitsFor is the first of our counters with news that it waits to hear, or 0.
	WaitsFor uint64 `cbor:"31,keyasint,omitempty"`
	// Unopened is the counter of a deposit of its that was not for this device's keys, and UnopenedAt when that was met.
	Unopened   uint64 `cbor:"80,keyasint,omitempty"`
	UnopenedAt int64  `cbor:"81,keyasint,omitempty"`
	// Forgetful is the counter of such a deposit that it left after a restore, and ForgetfulAt our first counter after that was met.
	Forgetful   uint64 `cbor:"82,keyasint,omitempty"`
	ForgetfulAt uint64 `cbor:"83,keyasint,omitempty"`
	// ForgetfulWall is the time of day then.
	ForgetfulWall int64 `cbor:"79,keyasint,omitempty"`
	// Deposited says that it has left a statement for this folder in a mailbox, and so had read one without finding itself restored.
	Deposited bool `cbor:"300,keyasint,omitempty"`
	// Outsiders is as in its latest letter.
	Outsiders format.Outsiders `cbor:"370,keyasint,omitzero"`
	// UnsureFrom is zero unless it had not read its own slots when it made its latest statements. It is then a counter no higher than the first of those.
	UnsureFrom uint64 `cbor:"911,keyasint,omitempty"`
	// Short stands in for Statement on disk.
	Short []byte `cbor:"32,keyasint,omitempty"`
}

// flag is a bool under a key that releases 0.4.0 to 0.6.0 gave to a number, OldActs. That is read as false.
type flag bool

func (f *flag) UnmarshalCBOR(data []byte) error {
	*f = flag(bytes.Equal(data, format.Encode(true)))
	return nil
}
