package checkpoint

import (
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// History is a device's stored history, with all that can be said of it while the device is locked. The packages above start from it.
type History struct {
	Local       *local.Store
	Findings    *findings.List
	Trust       *trust.Acts
	Seals       *trust.Seals
	Peers       *peers.List
	Carried     *carried.List
	Checkpoints *Set
	Attic       *Attic
	Lineage     *Lineage
}

// NewHistory returns one that has read nothing yet. age returns the time that the store has lived through, in milliseconds.
func NewHistory(store *local.Store, span uint64, age func() int64) *History {
	h := &History{Local: store, Findings: findings.NewList(store)}
	h.Trust = trust.NewActs(store, h.Findings)
	h.Seals = trust.NewSeals(store, h.Trust)
	h.Peers = peers.NewList(store, h.Trust, h.Seals)
	h.Carried = carried.New(store, h.Trust)
	h.Checkpoints = newSet(store, h.Findings, h.Trust, h.Seals, h.Peers, span)
	h.Attic = &Attic{local: store, trust: h.Trust, peers: h.Peers, checkpoints: h.Checkpoints, age: age, seal: store.Seal}
	h.Lineage = &Lineage{local: store, trust: h.Trust, seals: h.Seals, peers: h.Peers, checkpoints: h.Checkpoints, carried: h.Carried}
	return h
}
