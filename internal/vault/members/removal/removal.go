// Package removal drafts removals, rolls and keeps, which the replica signs. Each says which of a removed device's edits still
// apply. That follows from what the signer held, never from a clock.
package removal

import (
	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/content/current"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/strangers"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/old/lineage"
	"keystead.example/keystead/internal/vault/old/seals"
	"keystead.example/keystead/internal/vault/peering/contact"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Drafter drafts from what one device holds.
type Drafter struct {
	local       *local.Store
	trust       *trust.Acts
	seals       *seals.Reader
	peers       *peers.List
	checkpoints *checkpoint.Set
	lineage     *lineage.Cuts
	strangers   *strangers.List
	current     *current.Records
	contact     *contact.Contact
	offers      *offers.Offers
	tx          *txn.Tx

	state *StoredJudgement
}

// StoredJudgement is this package's share of the stored state.
type StoredJudgement struct {
	// Rejudged is false in a store of an earlier release, until it has signed for what that applied.
	Rejudged bool `cbor:"86,keyasint,omitempty"`
}

// New returns a replica's Drafter.
func New(
	state *StoredJudgement, local *local.Store, trust *trust.Acts, seals *seals.Reader, peers *peers.List,
	checkpoints *checkpoint.Set, lineage *lineage.Cuts, strangers *strangers.List, current *current.Records, contact *contact.Contact, offers *offers.Offers,
) *Drafter {
	return &Drafter{
		state: state, local: local, trust: trust, seals: seals, peers: peers, checkpoints: checkpoints, lineage: lineage, strangers: strangers,
		current: current, contact: contact, offers: offers, tx: local.Tx,
	}
}
