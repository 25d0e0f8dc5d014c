// Package wire is the protocol between a device and one server. A server sees
// only what is in this package: opaque names, counters and sealed bytes.
package wire

import (
	"net/netip"
	"time"
)

// Version is the version of the server protocol.
const Version = 2

// Limits of the server protocol.
const (
	// MaxData bounds one envelope: relayed, as a slot's head, or as a part.
	MaxData = 1 << 20
	// MaxFrame bounds one encoded message.
	MaxFrame = 2<<20 + 64<<10
	// SmallPacket is the most data in a Packet that overtakes larger ones.
	SmallPacket = 6 << 10
	// MaxHead bounds a slot's head, which every reader downloads.
	MaxHead = 128 << 10
	// MaxBoxHeads bounds the heads of one box together, so that a reply that carries them all fits MaxFrame.
	MaxBoxHeads = 2 << 20
	// MaxBacklog bounds the parts that come unasked in a CheckedIn, and MaxBacklogPart each of them.
	MaxBacklog, MaxBacklogPart = 32 << 10, 16 << 10
	// MaxSlots bounds the slots of a box and the connections of a channel.
	MaxSlots = 64
	// MaxParts bounds the parts of one slot.
	MaxParts = 256
	// MaxOutline bounds the outline in an AskEdition.
	MaxOutline = 16 << 10
	// Retention is how long a mailbox keeps a slot's head and each part.
	Retention = 7 * 24 * time.Hour
)

// Name is the opaque name of a relay channel or a mailbox box.
type Name [32]byte

// Key is an Ed25519 public key: a server's, or a slot's.
type Key [32]byte

// SlotID is the first eight bytes of a slot's key. A box refuses a second key
// with the same SlotID.
type SlotID [8]byte

// PartID names a part within its slot. The writer chooses it.
type PartID [8]byte

// Incarnation identifies one life of one box. It is unpredictable, and changes
// with each start of the mailbox process and each time the box is made anew.
type Incarnation [16]byte

// Message is one frame of the protocol. All messages are passed as pointers.
type Message interface{ message() }

// Hello opens a connection and joins its one channel. On a mailbox the channel
// is also the box, and joining it is watching it.
type Hello struct {
	Version uint8
	Channel Name
	Token   string // for a private server
}

// Welcome answers Hello.
type Welcome struct {
	Version  uint8
	Observed netip.AddrPort // the client's address as the server sees it
	Quota    uint32         // bytes of parts that one slot may hold; 0 on a relay
	Ticket   string         // for datagrams, and only if the handshake agreed on those
	// Alone says that nobody else is in the channel, likewise only by agreement. It gives a liar nothing, since he could as well drop Packets.
	Alone bool
	// NearCap says that the server is about to reach its monthly cap, likewise only by agreement. Devices treat it as one that
	// is failing, and go on using it. So a liar gains less than by a Refusal.
	NearCap bool
}

// Packet carries an envelope through a channel, on relays and mailboxes alike.
// From a client, Peer is the connection to deliver to, or 0 for all others.
// From a server, Peer is the connection that sent it. Delivery is best effort.
type Packet struct {
	Peer uint32
	Data []byte
}

// Ping asks for a Pong.
type Ping struct{}

// Pong answers Ping.
type Pong struct{}

// Slot is one device's deposit. Sig is by Key, over the box, Counter and Digest.
type Slot struct {
	Key     Key
	Counter uint64
	Digest  [32]byte // SHA-256 of Head
	Sig     [64]byte
	Head    []byte // empty when expired, or when the reader has it already
}

// Part is a bulk envelope that readers fetch only if they need it.
type Part struct {
	ID   PartID
	Data []byte
}

// Position is a slot's counter as a reader knows it.
type Position struct {
	Slot    SlotID
	Counter uint64
}

// CheckIn writes the sender's slot and reads all others in one round trip.
// A mailbox answers each CheckIn, in order, with a CheckedIn or a Refusal.
type CheckIn struct {
	Slot    Slot
	Keep    []PartID    // the slot's parts from now on; all others are dropped
	Upload  []Part      // contents for some of Keep, at most MaxData in all
	Have    []Position  // slots at or below these counters are left out of the reply
	Follows Incarnation // echoed in the receipt
	Nonce   Nonce       // likewise
	Backlog uint32      // as in ReadBox
	Notify  bool        // tell watchers
}

// ReadBox asks for the box's slots and a receipt, and writes nothing. A mailbox
// answers with a CheckedIn, which shows only what is durable.
type ReadBox struct {
	Own     SlotID      // the slot whose parts to list
	Have    []Position  // slots at or below these counters are left out of the reply
	Follows Incarnation // echoed in the receipt
	Nonce   Nonce       // likewise
	Backlog uint32      // room in the reply for small parts that are newer than Have
}

// Read returns the half of the check-in that only reads.
func (c *CheckIn) Read() *ReadBox {
	return &ReadBox{Own: c.Slot.ID(), Have: c.Have, Follows: c.Follows, Nonce: c.Nonce, Backlog: c.Backlog}
}

// Had returns the counter that Have gives for a slot, and whether it gives one.
func (r *ReadBox) Had(slot SlotID) (counter uint64, listed bool) {
	for _, p := range r.Have {
		if p.Slot == slot {
			counter, listed = max(counter, p.Counter), true
		}
	}
	return counter, listed
}

// Has reports whether Have rules out a slot with this counter.
func (r *ReadBox) Has(slot SlotID, counter uint64) bool {
	had, listed := r.Had(slot)
	return listed && had >= counter
}

// CheckedIn answers ReadBox, or CheckIn once the write is durable. If the slot already
// held an equal or higher counter nothing is written, and Slots has that slot too.
type CheckedIn struct {
	Receipt Receipt
	Slots   []Slot // every other slot not ruled out by Have, expired ones too
	// Backlog has, for some of Slots, every small part that a check-in has brought since
	// the counter in Have. It saves a round trip, and promises nothing.
	Backlog  []Backlog
	Held     []Extent // the parts of the sender's slot
	Missing  []PartID // those of Keep that the mailbox does not hold
	ReadOnly bool     // it answers a ReadBox
	Limit    Limit    // why some of Upload was not taken
}

// Backlog is the small parts that are new in one slot, oldest first.
type Backlog struct {
	Slot  SlotID
	Parts []Part
}

// Changed is a notice: it tells a watcher of another connection's CheckIn that asked
// for that. It is unsigned, and so only a reason to read the box.
type Changed struct{ Position }

// AskEdition asks any server, once on a connection, for the latest edition of the list that it is on.
// Outline stands for the edition that the client has; see package serverlist.
type AskEdition struct{ Outline []byte }

// Edition answers AskEdition. Data is empty if the server has none to hand on.
type Edition struct{ Data []byte }

func (*AskEdition) message() {}
func (*Edition) message()    {}
func (*Hello) message()      {}
func (*Welcome) message()    {}
func (*Refusal) message()    {}
func (*Packet) message()     {}
func (*Ping) message()       {}
func (*Pong) message()       {}
func (*CheckIn) message()    {}
func (*CheckedIn) message()  {}
func (*ReadBox) message()    {}
func (*Upload) message()     {}
func (*Uploaded) message()   {}
func (*FetchRange) message() {}
func (*Range) message()      {}
func (*Changed) message()    {}
