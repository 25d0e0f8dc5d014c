package format

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// Letter is what an envelope holds, on every path. Fields that this release does
// not know are ignored. Negative keys, and 21 to 24, are in gate.go.
type Letter struct {
	// Release names the sender's program and its version.
	Release string `cbor:"40,keyasint,omitempty"`

	Statement []byte   `cbor:"1,keyasint,omitempty"`
	Gossip    [][]byte `cbor:"2,keyasint,omitempty"` // other devices' statements
	// Acts may be stored without their ancestors. Among them may be checkpoints
	// that the sender has erased its history to.
	Acts      []Signed `cbor:"3,keyasint,omitempty"`
	Revisions []Signed `cbor:"4,keyasint,omitempty"` // parents first
	// Pin is the sender's signature on the hashes of Acts and Revisions, when it
	// did not write them all.
	Pin      *Signature `cbor:"5,keyasint,omitempty"`
	Chunks   [][]byte   `cbor:"6,keyasint,omitempty"`
	Purpose  Purpose    `cbor:"7,keyasint,omitempty"`
	Serial   uint64     `cbor:"8,keyasint,omitempty"`  // of a request, and of its answer
	Marks    []Ref      `cbor:"9,keyasint,omitempty"`  // for each chain whose tips mislead, a revision held or none
	Want     []Hash     `cbor:"10,keyasint,omitempty"` // chunks that the sender lacks
	Receipts []Receipt  `cbor:"11,keyasint,omitempty"`
	// Copied says that another device has lately spoken with the sender's key.
	Copied bool `cbor:"13,keyasint,omitempty"`
	// Copy tells the sender from the other folders that have its key. It is zero unless the sender knows of one.
	Copy uint32 `cbor:"81,keyasint,omitempty"`
	// LevelWith is the Copy of another such folder, if that has said that it holds all that the statement does.
	LevelWith uint32 `cbor:"83,keyasint,omitempty"`
	// Disowned is a counter up to which no other folder stands behind the statements under the sender's key.
	Disowned uint64 `cbor:"82,keyasint,omitempty"`

	// Handovers counts the keys before the one that signed the statement's edition. Two keys may sign one serial.
	Handovers uint8 `cbor:"47,keyasint,omitempty"`

	// Short stands in for Statement on a live path. SpellOut asks the reader not to shorten its own.
	Short    *ShortStatement `cbor:"14,keyasint,omitempty"`
	SpellOut bool            `cbor:"15,keyasint,omitempty"`
	// Offer lists what the reader can fetch by ranges: from the sender, or from its mailbox slot.
	Offer []Item `cbor:"16,keyasint,omitempty"`
	// PartKey opens the parts of a deposit. Complete says that they hold every revision that a peer lacks.
	PartKey  *[32]byte `cbor:"17,keyasint,omitempty"`
	Complete bool      `cbor:"18,keyasint,omitempty"`
	// Until is when the first of its pages expires, by the sender's clock. Without Complete it is there only while the
	// sender adds to a backlog that was complete. Supplier names a peer whose deposit has the pages that this one leaves out.
	Until    int64     `cbor:"85,keyasint,omitempty"`
	Supplier *DeviceID `cbor:"86,keyasint,omitempty"`
	// EarlierParts has the keys of those parts that PartKey does not open.
	EarlierParts EarlierParts `cbor:"84,keyasint,omitempty"`
	Range        *Range       `cbor:"19,keyasint,omitempty"`
	Piece        *Piece       `cbor:"20,keyasint,omitempty"`
	// Held names acts that the sender has, so that it is not sent them again.
	Held []Digest `cbor:"25,keyasint,omitempty"`
	// Full says that the sender's link is so busy that its answers will be late.
	Full bool `cbor:"26,keyasint,omitempty"`
	// Lacks is there when Want does not list all that the sender lacks.
	Lacks *Lacks `cbor:"41,keyasint,omitempty"`
	// HeldEarlier names the acts for which Held has no room.
	HeldEarlier []Digest `cbor:"42,keyasint,omitempty"`
	// Outsiders names writers of deposits for which nobody need wait.
	Outsiders *Outsiders `cbor:"60,keyasint,omitempty"`
	// Swept is the sender's word on the slots of removed devices.
	Swept *Swept `cbor:"87,keyasint,omitempty"`
	// SlotsUnread says that the sender has not read its own slots since it started. If its disk has been put back,
	// they may have edits that its statement lacks, under a lower counter.
	SlotsUnread bool `cbor:"95,keyasint,omitempty"`
	// SlotsOwed says that it knows of such a restore, and has yet to read them.
	SlotsOwed bool `cbor:"96,keyasint,omitempty"`
	// Muster says whether the sender is waiting for its peers after an outage.
	Muster MusterStage `cbor:"62,keyasint,omitempty"`
}

// MusterStage decides only when answers are sent.
type MusterStage uint8

// The stages.
const (
	NoMuster      MusterStage = iota
	Mustering                 // the sender needs no answer until the reader's own wait is over
	MusterClosing             // this statement ends the sender's wait
)

// Outsiders names link keys that are in no stored admission, and have shown that they are not paired.
type Outsiders struct {
	Seen []Digest `cbor:"1,keyasint,omitempty"` // by the sender
	Told []Digest `cbor:"2,keyasint,omitempty"` // by its peers
}

// Lacks names briefly the chunks that a device lacks.
type Lacks struct {
	Names []Digest `cbor:"1,keyasint,omitempty"`
	// Sum is the hash of all the names, in order. It is there only if Names leaves some out.
	Sum *Hash `cbor:"2,keyasint,omitempty"`
	// NoRoom says that no attachment would fit, so that only Letter.Want is asked for.
	NoRoom bool `cbor:"3,keyasint,omitempty"`
}

const (
	// MaxOutsiders bounds each list of Outsiders.
	MaxOutsiders = wire.MaxSlots
	// MaxListed bounds Letter.Held.
	MaxListed = 512
	// MaxListedEarlier bounds Letter.HeldEarlier. It is nine acts for each of MaxMembers, and as long as a list may be.
	MaxListedEarlier = 2 * MaxChunksPerCheckpoint
	// MaxLacks bounds Lacks.Names. It covers the largest edit.
	MaxLacks = MaxChunksPerEdit
)

// Purpose says what the reader of a letter should do.
type Purpose uint8

// The purposes.
const (
	Tell       Purpose = iota // nothing
	Ask                       // answer with a statement
	Pull                      // answer with what the sender's statement lacks, or an offer of it
	PullChunks                // answer with an offer of the wanted chunks
	PullRange                 // answer with a piece
	Answer                    // to a Pull or PullChunks with the same serial
	Dismissal                 // the reader is no longer paired; see Acts
)

// ParseLetter decodes an opened envelope.
func ParseLetter(data []byte) (*Letter, error) {
	var sent anyLetter
	if err := Decode(data, &sent); err != nil {
		return nil, err
	}
	l := sent.opened()
	if err := l.checkLimits(); err != nil {
		return nil, err
	}
	return l, nil
}

// Marshal encodes a letter. The error says why ParseLetter or ParseStatement would find it too large.
func (l *Letter) Marshal() ([]byte, error) {
	data := Encode(l.gated())
	if len(l.Statement) > MaxStatement || decoder.Wellformed(data) != nil {
		return data, errOversized
	}
	return data, l.checkLimits()
}

var errOversized = malformed("oversized letter")

func (l *Letter) checkLimits() error {
	if len(l.Gossip) > 2*MaxPaired || len(l.Want) > MaxWant || len(l.Marks) > MaxMembers ||
		len(l.Receipts) > wire.MaxSlots || len(l.Offer) > wire.MaxParts || len(l.Held) > MaxListed ||
		l.Lacks != nil && len(l.Lacks.Names) > MaxLacks || l.Swept != nil && len(l.Swept.Writers) > MaxSwept ||
		l.Outsiders != nil && max(len(l.Outsiders.Seen), len(l.Outsiders.Told)) > MaxOutsiders {
		return errOversized
	}
	if slices.ContainsFunc(l.Offer, func(i Item) bool { return i.Size == 0 || i.Size > MaxItem }) {
		return malformed("offer")
	}
	return nil
}

// PinHash is what Letter.Pin signs.
func PinHash(vault Hash, revisions []Hash) Hash {
	all := make([]byte, 0, len(revisions)*len(Hash{}))
	for _, h := range revisions {
		all = append(all, h[:]...)
	}
	return Sum("pin", vault[:], all)
}
