package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// Box is what a device remembers of one mailbox.
type Box struct {
	Receipt format.Receipt `cbor:"1,keyasint"`
	At      int64          `cbor:"2,keyasint"`
	// Owners says whose each slot is; the zero ID marks one that held nothing for us.
	Owners map[wire.SlotID]format.DeviceID `cbor:"3,keyasint,omitempty"`
	Resets int                             `cbor:"4,keyasint,omitempty"`
	// Foreign has at most two receipts from each peer, of our incarnation and of another, and as many again during a check-in.
	Foreign []ForeignReceipt `cbor:"5,keyasint,omitempty"`
	// WroteAt is when this device last wrote its slot.
	WroteAt int64 `cbor:"6,keyasint,omitempty"`
	// WrotePos is the position of its log then.
	WrotePos uint64 `cbor:"20,keyasint,omitempty"`
	// Covered is the position up to which, as of CoveredAt, a peer's deposit here held all that others lack.
	Covered   uint64 `cbor:"7,keyasint,omitempty"`
	CoveredAt int64  `cbor:"8,keyasint,omitempty"`
	// RepliedTo lists the link keys for which this device's slot holds a reply.
	RepliedTo []format.PublicKey `cbor:"9,keyasint,omitempty"`
	// WordRolls stands for the rolls that were in force when it last left word of removals there.
	WordRolls format.Digest `cbor:"280,keyasint,omitzero"`
	// Unmet has the slots of strangers.
	Unmet map[wire.SlotID]Unmet `cbor:"40,keyasint,omitempty"`
	// Undeposited is a counter from which no statement has gone into this box. Zero stands for the state's.
	Undeposited uint64 `cbor:"300,keyasint,omitempty"`
	// Earlier releases also used the key 30.
}

// ForeignReceipt is a peer's receipt that shows more than ours. Our next one must cover it.
type ForeignReceipt struct {
	Receipt format.Receipt  `cbor:"1,keyasint"`
	From    format.DeviceID `cbor:"2,keyasint"`
	At      int64           `cbor:"3,keyasint"`
}

// Box returns what is remembered of a mailbox. The caller may change it, and then calls Touch.
func (r *Replica) Box(name wire.Name) *Box {
	if r.state.Boxes[name] == nil {
		r.state.Boxes[name] = new(Box)
	}
	s := r.state.Boxes[name]
	if s.Owners == nil {
		s.Owners = map[wire.SlotID]format.DeviceID{}
	}
	return s
}

// LastReceipt returns this device's latest receipt from a mailbox, if it has one.
func (r *Replica) LastReceipt(name wire.Name) (format.Receipt, bool) {
	if s := r.state.Boxes[name]; s != nil && s.At != 0 {
		return s.Receipt, true
	}
	return format.Receipt{}, false
}

// KeepBoxes forgets the mailboxes that are not in use.
func (r *Replica) KeepBoxes(inUse map[wire.Name]bool) {
	for name, b := range r.state.Boxes {
		if !inUse[name] {
			r.forgetDeposits(b)
			delete(r.state.Boxes, name)
		}
	}
}

// NoteLooked says that this device has just read the mailboxes in which its peers would have left news.
func (r *Replica) NoteLooked() {
	r.state.Looked = r.local.Wall
	r.trustPairings()
	r.Touch()
}

// Swept returns when this device last tried every rank of server, or 0.
func (r *Replica) Swept() int64 { return r.state.Swept }

// SetSwept changes what Swept returns.
func (r *Replica) SetSwept(wall int64) { r.state.Swept = wall }

// OuterVisits is when this device last read and wrote the mailboxes after the first six, and the position of its log when it wrote.
type OuterVisits struct {
	ReadAt   int64  `cbor:"1,keyasint,omitempty"`
	WroteAt  int64  `cbor:"2,keyasint,omitempty"`
	WrotePos uint64 `cbor:"3,keyasint,omitempty"`
}

// OuterVisits returns what SetOuterVisits was last given.
func (r *Replica) OuterVisits() OuterVisits { return r.state.Outer }

// SetOuterVisits notes a visit. If a crash loses that, the visit is made again.
func (r *Replica) SetOuterVisits(visits OuterVisits) {
	r.state.Outer = visits
	r.Touch()
}
