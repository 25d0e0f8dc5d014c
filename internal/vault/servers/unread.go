package servers

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Unread are those that one device has not read.
type Unread struct {
	state    *StoredUnread
	local    *local.Store
	trust    *trust.Acts
	peers    *peers.List
	gate     *mail.Gate
	places   *Places
	boxes    *StoredBoxes
	observer Observer
	tx       *txn.Tx
}

// StoredUnread is this package's share of the stored state.
type StoredUnread struct {
	// Doubted is when the latest week began in which strangers' deposits at an earlier address count.
	Doubted int64 `cbor:"140,keyasint,omitempty"`
	// Guessed has, for some peers, the counter of an unopened statement that only a stranger's slot has suggested. Strangers are the writers of those slots.
	Guessed   map[format.DeviceID]uint64 `cbor:"880,keyasint,omitempty"`
	Strangers []format.PublicKey         `cbor:"881,keyasint,omitempty"`
	// FormerKeys are the link keys that the folder had before it was last paired again. The roster may not have them.
	FormerKeys []format.PublicKey `cbor:"197,keyasint,omitempty"`
	// FormerLeases are the counters up to which the folder held all that its identities had before it was paired again.
	FormerLeases map[format.DeviceID]uint64 `cbor:"231,keyasint,omitempty"`
	// FormerStatements are the last that the folder had heard from its peers by then. Their signatures have been checked.
	FormerStatements map[format.DeviceID][]byte `cbor:"232,keyasint,omitempty"`
}

// Sweep is what the sweeps of removed devices' slots have failed to get.
type Sweep struct {
	// Unswept says that too few mailboxes have been read, and Missed that their slots have expired meanwhile.
	Unswept, Missed bool
	// Sealed counts the writers whose slots could only be copied. Bound says that something was left out.
	Sealed int
	Bound  bool
}

// Sweep returns that.
func (dp *Unread) Sweep() Sweep {
	pl := dp.places
	return Sweep{Unswept: pl.IsUnswept(), Missed: pl.HasMissedSweep(), Sealed: pl.SealedWriters(), Bound: pl.found().Bound}
}

// OwnSlots is Places.OwnSlotsUnread.
func (dp *Unread) OwnSlots() (unread, missed bool) { return dp.places.OwnSlotsUnread() }
