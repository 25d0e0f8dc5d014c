package letters

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Meeting composes one device's.
type Meeting struct {
	state     *StoredStrangers
	local     *local.Store
	trust     *trust.Acts
	peers     *peers.List
	gate      *mail.Gate
	envelopes *Envelopes
	strangers *Strangers
	offers    *Offers
	replica   MeetingReplica
	tx        *txn.Tx
}

// MeetingReplica is all that the Meeting may ask of the replica.
type MeetingReplica interface {
	Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter
}

// StoredStrangers is this package's share of the stored state.
type StoredStrangers struct {
	// Strangers are the link keys of the latest writers of bundles that neither knew this device nor were known to it.
	Strangers []format.PublicKey `cbor:"91,keyasint,omitempty"`
	// Unpaired are the latest writers of bundles that were not paired, and did not know it.
	Unpaired []unpairedWriter `cbor:"372,keyasint,omitempty"`
	// ChainEnd is the last admission of the latest page of a stranger's chain.
	ChainEnd *format.Hash `cbor:"71,keyasint,omitempty"`
}

// NewMeeting returns a replica's Meeting.
func NewMeeting(
	state *StoredStrangers, local *local.Store, trust *trust.Acts, peers *peers.List, gate *mail.Gate, envelopes *Envelopes,
	strangers *Strangers, offers *Offers, replica MeetingReplica,
) *Meeting {
	return &Meeting{
		state: state, local: local, trust: trust, peers: peers, gate: gate, envelopes: envelopes, strangers: strangers, offers: offers,
		replica: replica, tx: local.Tx,
	}
}
