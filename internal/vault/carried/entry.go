package carried

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// List is all that waits to be handed over.
type List struct {
	local *local.Store
	trust *trust.Acts
	tx    *txn.Tx

	carriedEdits []Entry
	// copied has the originals of the copies in the log, up to a position.
	copied     map[format.Ref]bool
	copiedUpTo uint64
}

// New returns a replica's List.
func New(local *local.Store, trust *trust.Acts) *List {
	return &List{local: local, trust: trust, tx: local.Tx}
}

// Entries returns the entries, parents first.
func (cl *List) Entries() []Entry { return cl.carriedEdits }

// Entry is an entry of the Carried edits table: something from this folder's earlier store that the
// vault may lack. It is a revision, the values that a snapshot kept of one, or a previous store.
type Entry struct {
	Ref  format.Ref `cbor:"1,keyasint"`
	Time int64      `cbor:"2,keyasint"`
	// Body is sealed as its author would, unless it is an act's.
	Body   []byte        `cbor:"3,keyasint"`
	Chunks []format.Hash `cbor:"4,keyasint,omitempty"`
	Held   bool          `cbor:"5,keyasint,omitempty"`

	// Only format version 1 wrote these three. It also kept here the edits that a checkpoint only seemed
	// to have. Doubtful says that the checkpoint may have seen the edit and forgotten it.
	Doubtful bool `cbor:"6,keyasint,omitempty"`
	// Inherited marks an edit of the folder's earlier device, and Delivered one that a peer had acknowledged.
	Inherited bool `cbor:"7,keyasint,omitempty"`
	Delivered bool `cbor:"8,keyasint,omitempty"`
	// Resealed says that an Inherited edit is no longer under the key that version 1 derived for it.
	Resealed bool `cbor:"9,keyasint,omitempty"`

	// Place is its key in the table, parents first. Version 1 used the hash.
	Place uint64 `cbor:"10,keyasint,omitempty"`
	// Store is the device whose previous store it is part of.
	Store         *format.DeviceID `cbor:"11,keyasint,omitempty"`
	PreviousStore *Store           `cbor:"12,keyasint,omitempty"`
	// Source says where the store had it.
	Source source `cbor:"13,keyasint,omitempty"`
	// Signed is the revision without its body, if its signature holds.
	Signed *format.Signed `cbor:"14,keyasint,omitempty"`
	// Original is set if it is a copy itself.
	Original *format.Ref `cbor:"15,keyasint,omitempty"`
	// Waiting says that all else has been handed over, and its key has not arrived.
	Waiting bool `cbor:"16,keyasint,omitempty"`

	// Stranded marks a revision that was in this store's own history, until damage took one that it follows.
	Stranded bool `cbor:"30,keyasint,omitempty"`
	// Agreed marks a base that was erased to by agreement, and that no removal can therefore cut.
	Agreed bool `cbor:"34,keyasint,omitempty"`
	// Orphan marks an edit of this folder's earlier keys that came without its parents.
	Orphan bool `cbor:"35,keyasint,omitempty"`
	// Lacks has the parents of a parked revision.
	Lacks []format.Ref `cbor:"36,keyasint,omitempty"`
	// Tried is set on an orphan that the paper key could not open: one more than the acts that then named its key.
	Tried int `cbor:"37,keyasint,omitempty"`
	// Lost marks an orphan from the slot of a device that this one has removed, or a grant of its key. Peers get only the orphan's copy.
	Lost bool `cbor:"38,keyasint,omitempty"`
}

// source is the kind of a carried edit.
type source uint8

const (
	FromVersion1 source = iota
	FromEdit
	FromAct // or a seal, whose edits are carried edits of their own
	FromSnapshot
	FromStore  // a previous store
	BesideEdit // what a snapshot kept of an edit that is stored too, or in a seal; it only shows what the snapshot had
	FromBody   // an edit whose header was lost to damage
	FromBase   // a base that damage has broken; its snapshot has the values of erased edits
)

func (o *Entry) Key() []byte {
	if o.Place == 0 {
		return o.Ref.Hash[:]
	}
	return kv.PosKey(o.Place)
}

func (o *Entry) IsEdit() bool {
	return !slices.Contains([]source{FromAct, FromStore, BesideEdit, FromBase}, o.Source)
}

// First returns the revision that first had a carried edit's changes.
func (o *Entry) First() format.Ref {
	if o.Original != nil {
		return *o.Original
	}
	return o.Ref
}
