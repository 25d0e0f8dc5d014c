// Package alarms decides what the owner is told of acts, forks and outdated programs, and when such an alarm ends.
// What happened before a device joined is no news to it. Package findings keeps the list.
package alarms

import (
	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/old/seals"
	"keystead.example/keystead/internal/vault/peering/contact"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/reports/findings"
	"keystead.example/keystead/internal/vault/servers/places"
	"keystead.example/keystead/internal/vault/txn"
)

// Raiser raises and ends one device's alarms.
type Raiser struct {
	local       *local.Store
	findings    *findings.List
	trust       *trust.Acts
	seals       *seals.Reader
	peers       *peers.List
	checkpoints *checkpoint.Set
	places      *places.Places
	contact     *contact.Contact
	observer    Observer
	tx          *txn.Tx
}

// Observer is the part of replica.Observer that this package calls.
type Observer interface {
	Readmitted()
}

// New returns a replica's Raiser.
func New(
	local *local.Store, findings *findings.List, trust *trust.Acts, seals *seals.Reader, peers *peers.List, checkpoints *checkpoint.Set,
	places *places.Places, contact *contact.Contact, observer Observer,
) *Raiser {
	return &Raiser{
		local: local, findings: findings, trust: trust, seals: seals, peers: peers, checkpoints: checkpoints, places: places, contact: contact,
		observer: observer, tx: local.Tx,
	}
}
