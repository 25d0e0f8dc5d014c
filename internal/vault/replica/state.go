package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

var stateKey = []byte("state")

// state is the anti-rollback state. Its size follows the number of devices and
// mailboxes, never the number of edits.
type state struct {
	Head   format.Hash                    `cbor:"1,keyasint"`
	Pos    uint64                         `cbor:"2,keyasint"` // the last position used in the Log and Acts tables
	Lease  uint64                         `cbor:"3,keyasint"` // no statement has a higher counter
	Issued []Issued                       `cbor:"4,keyasint"` // this device's latest statements
	Peers  map[format.DeviceID]*peerState `cbor:"5,keyasint"`
	Boxes  map[wire.Name]*Box             `cbor:"6,keyasint"`
	// Restored is the first counter after a rollback, until a peer has refilled the device.
	Restored uint64 `cbor:"8,keyasint,omitempty"`
	// Newcomers are the devices that it has paired since.
	Newcomers []format.DeviceID `cbor:"163,keyasint,omitempty"`
	// Trusted is the position up to which its pairings did not follow a rollback that it had yet to notice.
	Trusted uint64 `cbor:"164,keyasint,omitempty"`
	// Joining is the sponsor's frontier, until the device has reached it.
	Joining []format.Ref `cbor:"9,keyasint,omitempty"`
	// Acked is the position of the newest local edit that a peer is known to have stored.
	Acked uint64 `cbor:"10,keyasint,omitempty"`
	// Purge is the position of a purge, or of something else, that calls for a checkpoint.
	Purge uint64 `cbor:"11,keyasint,omitempty"`
	Swept int64  `cbor:"13,keyasint,omitempty"`
	// The last counts seen unlocked.
	Conflicts int  `cbor:"14,keyasint,omitempty"`
	Held      int  `cbor:"15,keyasint,omitempty"`
	Uncounted bool `cbor:"17,keyasint,omitempty"` // they may have changed since
	Newer     int  `cbor:"30,keyasint,omitempty"` // edits in a later format
	// Age is the store's as of the time of day AgedAt.
	Age    int64 `cbor:"23,keyasint,omitempty"`
	AgedAt int64 `cbor:"24,keyasint,omitempty"`
	// Slips are the latest times that the clock has stepped back.
	Slips []slip `cbor:"125,keyasint,omitempty"`
	// Introduced says that the store has an introduction.
	Introduced bool `cbor:"51,keyasint,omitempty"`
	// Copy is what the device has met of another copy of itself.
	Copy copySigns `cbor:"50,keyasint,omitzero"`
	// OwnSeal is the seal with which the store was upgraded. OldEdits counts the edits in it that a peer must acknowledge.
	OwnSeal  *format.Ref `cbor:"60,keyasint,omitempty"`
	OldEdits int         `cbor:"61,keyasint,omitempty"`
	// Looked is when the device last read its mailboxes.
	Looked int64 `cbor:"33,keyasint,omitempty"`
	// VisitedHome is when it last read all the usual mailboxes at home.
	VisitedHome int64 `cbor:"70,keyasint,omitempty"`
	// ChainEnd is the last admission of the latest page of a stranger's chain.
	ChainEnd *format.Hash `cbor:"71,keyasint,omitempty"`
	Twin     twinState    `cbor:"72,keyasint,omitzero"`
	// Rejudged is false in a store of an earlier release, until it has signed for what that applied.
	Rejudged bool `cbor:"86,keyasint,omitempty"`
	// HolesAge is the store's age when it came to have holes, plus one. It is zero while there are none.
	HolesAge int64 `cbor:"90,keyasint,omitempty"`
	// Strangers are the link keys of the latest writers of bundles that neither knew this device nor were known to it.
	Strangers []format.PublicKey `cbor:"91,keyasint,omitempty"`
	// Doubted is when the latest week began in which strangers' deposits at an earlier address count.
	Doubted int64 `cbor:"140,keyasint,omitempty"`
	// FormerKeys are the link keys that the folder had before it was last paired again. The roster may not have them.
	FormerKeys []format.PublicKey `cbor:"197,keyasint,omitempty"`
	// FormerLeases are the counters up to which the folder holds all that its identities had before it was paired again.
	FormerLeases map[format.DeviceID]uint64 `cbor:"231,keyasint,omitempty"`
	// Undeposited is a counter from which no statement has gone into a mailbox that has no such bound of its own. Zero stands for the one after Lease.
	Undeposited uint64 `cbor:"241,keyasint,omitempty"`
	// Unreserved lasts from an upgrade until the first unlock, if an earlier release's restore may need reserves.
	Unreserved *unreserved `cbor:"250,keyasint,omitempty"`
	// TooLarge says that the checkpoint for a purge did not fit.
	TooLarge tooLarge `cbor:"320,keyasint,omitzero"`
	// Outsiders says when each of those link keys last showed that it is not paired.
	Outsiders map[format.PublicKey]int64 `cbor:"370,keyasint,omitempty"`
	// Heeded is the head in the last mark that this store was found to be behind.
	Heeded format.Hash `cbor:"371,keyasint,omitzero"`
	// Layout is stateLayout. Earlier layouts also used the keys 7, 12, 16, 19 to 22, 80, 85, 87 and 187.
	Layout uint8 `cbor:"18,keyasint,omitempty"`
}

// An earlier release refuses a state of stateLayout, since it would drop the keys that it does not know.
// One of oldestLayout is read as it is.
const stateLayout, oldestLayout = format.Protocol, 2

func (s *state) makeMaps() {
	s.Peers, s.Boxes = map[format.DeviceID]*peerState{}, map[wire.Name]*Box{}
}

type Issued struct {
	_       struct{} `cbor:",toarray"`
	Counter uint64
	Time    int64
}

type peerState struct {
	// Release is the program that it last said it runs.
	Release string `cbor:"70,keyasint,omitempty"`
	// Handovers is as in its latest letter.
	Handovers uint8 `cbor:"77,keyasint,omitempty"`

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
	// Supplied is the counter of its last letter that asked for no chunk held here.
	Supplied uint64 `cbor:"15,keyasint,omitempty"`
	peerVersions
	// Spared is the position up to which authors have said that it holds their edits. That is only a
	// reason not to send them again.
	Spared uint64 `cbor:"30,keyasint,omitempty"`
	// WaitsFor is the first of our counters with news that it waits to hear, or 0.
	WaitsFor uint64 `cbor:"31,keyasint,omitempty"`
	// Unopened is the counter of a deposit of its that was not for this device's keys, and UnopenedAt when that was met.
	Unopened   uint64 `cbor:"80,keyasint,omitempty"`
	UnopenedAt int64  `cbor:"81,keyasint,omitempty"`
	// Deposited says that it has left a statement for this folder in a mailbox, and so had read one without finding itself restored.
	Deposited bool `cbor:"300,keyasint,omitempty"`
	// Outsiders is as in its latest letter.
	Outsiders format.Outsiders `cbor:"370,keyasint,omitzero"`
	// Short stands in for Statement on disk.
	Short []byte `cbor:"32,keyasint,omitempty"`
}

func (r *Replica) saveState() {
	r.countRecords()
	if head := r.local.Graph.Head(); head != r.state.Head {
		r.state.Head = head
		r.tx.Trace().Frontier = traceRefs(r.local.Graph.Frontier())
	}
	data := format.Encode(r.storedState())
	r.tx.Put(kv.Meta, stateKey, data)
	r.tx.Trace().StateBytes = len(data)
	r.savedAge = r.state.Age
	r.tx.Clear(txn.State)
}

// Touch notes a change to state that a crash may lose without harm.
func (r *Replica) Touch() { r.cfg.Observer.Unsaved(false) }
