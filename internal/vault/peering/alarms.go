package peering

import (
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Alarms raises and ends one device's alarms.
type Alarms struct {
	local       *local.Store
	findings    *findings.List
	trust       *trust.Acts
	seals       *trust.Seals
	peers       *peers.List
	checkpoints *checkpoint.Set
	places      *servers.Places
	contact     *Contact
	observer    AlarmsObserver
	tx          *txn.Tx
}

// AlarmsObserver is the part of replica.Observer that the Alarms calls.
type AlarmsObserver interface {
	Readmitted()
}

// NewAlarms returns a replica's Alarms.
func NewAlarms(
	local *local.Store, findings *findings.List, trust *trust.Acts, seals *trust.Seals, peers *peers.List, checkpoints *checkpoint.Set,
	places *servers.Places, contact *Contact, observer AlarmsObserver,
) *Alarms {
	return &Alarms{
		local: local, findings: findings, trust: trust, seals: seals, peers: peers, checkpoints: checkpoints, places: places, contact: contact,
		observer: observer, tx: local.Tx,
	}
}
