// Package removal drafts removals, rolls and keeps, which the replica signs. Each says which of a removed device's edits still
// apply. That follows from what the signer held, never from a clock.
package removal

import (
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Drafter drafts from what one device holds.
type Drafter struct {
	local       *local.Store
	trust       *trust.Acts
	seals       *trust.Seals
	peers       *peers.List
	checkpoints *checkpoint.Set
	lineage     *checkpoint.Lineage
	strangers   *letters.Strangers
	current     *content.Current
	contact     *peering.Contact
	offers      *letters.Offers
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
	state *StoredJudgement, h *checkpoint.History, current *content.Current, contact *peering.Contact, letters *letters.Parts,
) *Drafter {
	return &Drafter{
		local: h.Local, tx: h.Local.Tx, trust: h.Trust, seals: h.Seals, peers: h.Peers, checkpoints: h.Checkpoints, lineage: h.Lineage,
		current: current, state: state, contact: contact, strangers: letters.Strangers, offers: letters.Offers,
	}
}
