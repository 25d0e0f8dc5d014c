package servers

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Boxes is what one device remembers of all its mailboxes.
type Boxes struct {
	local    *local.Store
	peers    *peers.List
	observer Observer
	tx       *txn.Tx

	state   *StoredBoxes
	resumed uint64 // see Resumed
}

// StoredBoxes is this package's share of the stored state.
type StoredBoxes struct {
	Boxes map[wire.Name]*Box `cbor:"6,keyasint"`
	// Undeposited is a counter from which no statement has gone into a mailbox that has no such bound of its own. Zero stands for the one after Lease.
	Undeposited uint64 `cbor:"241,keyasint,omitempty"`
	// Outer is when the outer mailboxes were last visited.
	Outer OuterVisits `cbor:"450,keyasint,omitzero"`
}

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
	// Whole is not stored: parts expire, so each start looks again.
	Whole   Whole   `cbor:"-"`
	Promise Promise `cbor:"837,keyasint,omitzero"`
	// Covered is the position up to which, as of CoveredAt, a peer's deposit here held all that others lack.
	Covered   uint64 `cbor:"7,keyasint,omitempty"`
	CoveredAt int64  `cbor:"8,keyasint,omitempty"`
	// CoveredUntil is when the first of its pages expires. CoveredBy is the supplier on which it rests, if any.
	CoveredUntil int64            `cbor:"830,keyasint,omitempty"`
	CoveredBy    *format.DeviceID `cbor:"831,keyasint,omitempty"`
	// Supplier is nil unless the mailbox has shown a peer's deposit of a backlog.
	Supplier *Supplier `cbor:"832,keyasint,omitempty"`
	// KeptUntil is zero unless this device keeps a backlog here itself, and has said so.
	KeptUntil int64 `cbor:"833,keyasint,omitempty"`
	// Dates has, for each of this device's parts as of DatedAt, a time no later than its upload.
	Dates   map[wire.PartID]int64 `cbor:"834,keyasint,omitempty"`
	DatedAt int64                 `cbor:"835,keyasint,omitempty"`
	// GaveUpAt is when this device last found its link too slow to send old pages again.
	GaveUpAt int64 `cbor:"836,keyasint,omitempty"`
	// RepliedTo lists the link keys for which this device's slot holds a reply.
	RepliedTo []format.PublicKey `cbor:"9,keyasint,omitempty"`
	// WordRolls stands for the rolls that were in force when it last left word of removals there.
	WordRolls format.Digest `cbor:"280,keyasint,omitzero"`
	// Unmet has the slots of strangers.
	Unmet map[wire.SlotID]Unmet `cbor:"40,keyasint,omitempty"`
	// Undeposited is a counter from which no statement has gone into this box. Zero stands for the state's.
	Undeposited uint64 `cbor:"300,keyasint,omitempty"`
	// Withheld has the slots that were shown as expired too soon, until their heads come.
	Withheld []wire.SlotID `cbor:"520,keyasint,omitempty"`
	// Setback is nil unless it has ever gone back.
	Setback *Setback `cbor:"730,keyasint,omitempty"`
	// Restarted says that it has begun a new incarnation since this device wrote there.
	Restarted bool `cbor:"731,keyasint,omitempty"`
	// Expired has, for each peer, the counter of its last deposit that was gone before this device came.
	Expired map[format.DeviceID]uint64 `cbor:"790,keyasint,omitempty"`
	// Unowned has the slots that had expired before this device learnt whose they were.
	Unowned []wire.Mark `cbor:"793,keyasint,omitempty"`
	// Inherited says that this device's slot has a deposit which another folder wrote, and this one has yet to read.
	Inherited bool `cbor:"814,keyasint,omitempty"`
	// WordAt is when it last left word of removals there.
	WordAt int64 `cbor:"792,keyasint,omitempty"`
	// Ousters has the signs that this device is out.
	Ousters []Ouster `cbor:"941,keyasint,omitempty"`
	// Earlier releases also used the keys 30 and 791.
}

// Whole is what a mailbox has been seen to hold.
type Whole struct {
	// Pos is the position as of which it has this device's revisions, and not only word of them.
	Pos uint64
	// Until is when the first of those, or of their parents, expires. FilesUntil is that for attachments, or zero if it lacks some.
	Until, FilesUntil int64
	// OverQuota says that it has too little room for all of that.
	OverQuota bool
}

// Promise is up to which positions this device may have told its owner that revisions, and their attachments, are left in a mailbox.
type Promise struct {
	At       int64  `cbor:"1,keyasint"`
	Pos      uint64 `cbor:"2,keyasint"`
	FilesPos uint64 `cbor:"3,keyasint,omitempty"`
	// From is the position of the first of those revisions that a reader lacked.
	From uint64 `cbor:"4,keyasint,omitempty"`
}

// Unmet is a slot whose head a stranger had sealed to others.
type Unmet struct {
	Key     format.PublicKey `cbor:"1,keyasint"`
	Counter uint64           `cbor:"2,keyasint"`
	At      int64            `cbor:"3,keyasint"` // when that counter was first seen
	Place   format.Hash      `cbor:"4,keyasint"`
}

// NoteWithheld reports whether a slot has come without a head that is owed. It then has
// no owner, so it passes for no peer's word, and each read asks for it again.
func (b *Box) NoteWithheld(s *wire.Slot, expiredEarly bool) bool {
	withheld := len(s.Head) == 0 && (expiredEarly || slices.Contains(b.Withheld, s.ID()))
	b.Withheld = slices.DeleteFunc(b.Withheld, func(slot wire.SlotID) bool { return slot == s.ID() || b.Receipt.Find(slot).Counter == 0 })
	if withheld {
		b.Withheld = append(b.Withheld, s.ID())
		delete(b.Owners, s.ID())
	}
	return withheld
}

// Ouster is a slot which suggests that this device is out.
type Ouster struct {
	_    struct{} `cbor:",toarray"`
	Mark wire.Mark
	// Device is one from which this device descends, and for which the slot has word. If Counter is not zero, it is the peer
	// that has written the slot for others only, with a statement of that counter.
	Device  format.DeviceID
	Counter uint64
}

// NoteOuster adds one, until its slot is written again.
func (b *Box) NoteOuster(slot wire.SlotID, device format.DeviceID, counter uint64) {
	one := Ouster{Mark: b.Receipt.Find(slot), Device: device, Counter: counter}
	b.Ousters = append(slices.DeleteFunc(b.Ousters, func(o Ouster) bool { return o == one || b.Receipt.Find(o.Mark.Slot) != o.Mark }), one)
}

// ForeignReceipt is a peer's receipt that shows more than ours. Our next one must cover it.
type ForeignReceipt struct {
	Receipt format.Receipt  `cbor:"1,keyasint"`
	From    format.DeviceID `cbor:"2,keyasint"`
	At      int64           `cbor:"3,keyasint"`
}

// Box returns what is remembered of a mailbox. The caller may change it, and then calls Touch.
func (bx *Boxes) Box(name wire.Name) *Box {
	if bx.state.Boxes[name] == nil {
		bx.state.Boxes[name] = new(Box)
	}
	s := bx.state.Boxes[name]
	if s.Owners == nil {
		s.Owners = map[wire.SlotID]format.DeviceID{}
	}
	return s
}

// LastReceipt returns this device's latest receipt from a mailbox, if it has one.
func (bx *Boxes) LastReceipt(name wire.Name) (format.Receipt, bool) {
	if s := bx.state.Boxes[name]; s != nil && s.At != 0 {
		return s.Receipt, true
	}
	return format.Receipt{}, false
}

// KeepBoxes forgets the mailboxes that are not in use.
func (bx *Boxes) KeepBoxes(inUse map[wire.Name]bool) {
	for name, b := range bx.state.Boxes {
		if !inUse[name] {
			bx.forgetDeposits(b)
			delete(bx.state.Boxes, name)
		}
	}
}

// OuterVisits is when this device last read and wrote the mailboxes after the first six, and the position of its log when it wrote.
type OuterVisits struct {
	ReadAt   int64  `cbor:"1,keyasint,omitempty"`
	WroteAt  int64  `cbor:"2,keyasint,omitempty"`
	WrotePos uint64 `cbor:"3,keyasint,omitempty"`
}

// OuterVisits returns what SetOuterVisits was last given.
func (bx *Boxes) OuterVisits() OuterVisits { return bx.state.Outer }

// SetOuterVisits notes a visit. If a crash loses that, the visit is made again.
func (bx *Boxes) SetOuterVisits(visits OuterVisits) {
	bx.state.Outer = visits
	bx.observer.Unsaved(false)
}

// NoteUpgrade has the mailboxes show again what the earlier release saw of upgraded peers, and could not read.
// The device's own slots are written again, since their statements no longer count. They are shown first: if this disk has
// been put back, they may have what this release had left there, and the earlier one has passed over.
func (bx *Boxes) NoteUpgrade() {
	for _, b := range bx.state.Boxes {
		b.WroteAt, b.Inherited = 0, true
		maps.DeleteFunc(b.Owners, func(_ wire.SlotID, owner format.DeviceID) bool {
			p := bx.peers.Get(owner)
			return p != nil && p.Wrote != 0
		})
	}
}

// ForgetUnownedSlots has the mailboxes show again the slots that may be a new peer's.
func (bx *Boxes) ForgetUnownedSlots() {
	for _, b := range bx.state.Boxes {
		maps.DeleteFunc(b.Owners, func(_ wire.SlotID, owner format.DeviceID) bool { return owner == format.DeviceID{} })
	}
}

// ForgetBoxes follows new keys, which have written no slot.
func (bx *Boxes) ForgetBoxes() {
	clear(bx.state.Boxes)
	bx.state.Undeposited = 0
}
