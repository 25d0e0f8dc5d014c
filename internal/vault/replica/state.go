package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

var stateKey = []byte("state")

// state is the anti-rollback state. Its size follows the number of devices and
// mailboxes, never the number of edits.
type state struct {
	Head   format.Hash                     `cbor:"1,keyasint"`
	Pos    uint64                          `cbor:"2,keyasint"` // the last position used in the Log and Acts tables
	Lease  uint64                          `cbor:"3,keyasint"` // no statement has a higher counter
	Issued []Issued                        `cbor:"4,keyasint"` // this device's latest statements
	Peers  map[format.DeviceID]*peers.Kept `cbor:"5,keyasint"`
	Boxes  map[wire.Name]*Box              `cbor:"6,keyasint"`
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
	// Outer is when the outer mailboxes were last visited.
	Outer OuterVisits `cbor:"450,keyasint,omitzero"`
	// Layout is stateLayout. Earlier layouts also used the keys 7, 12, 16, 19 to 22, 80, 85, 87 and 187.
	Layout uint8 `cbor:"18,keyasint,omitempty"`
}

// An earlier release refuses a state of stateLayout, since it would drop the keys that it does not know.
// One of oldestLayout is read as it is.
const stateLayout, oldestLayout = format.Protocol, 2

func (s *state) makeMaps() {
	s.Peers, s.Boxes = map[format.DeviceID]*peers.Kept{}, map[wire.Name]*Box{}
}

type Issued struct {
	_       struct{} `cbor:",toarray"`
	Counter uint64
	Time    int64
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

func (r *Replica) nextPos() uint64 {
	r.state.Pos++
	return r.state.Pos
}
