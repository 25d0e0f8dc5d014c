package servers

import (
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Parts are the parts of this package, for one device.
type Parts struct {
	Editions *Editions
	Places   *Places
	Boxes    *Boxes
	Unread   *Unread
}

// Observer is the part of replica.Observer that this package calls.
type Observer interface {
	Unsaved(soon bool)
}

// New returns the parts. age returns the time that the store has lived through, in milliseconds.
func New(
	visits *StoredVisits, boxes *StoredBoxes, unread *StoredUnread, local *local.Store, findings *findings.List, trust *trust.Acts,
	peers *peers.List, gate *mail.Gate, age func() int64, observer Observer,
) *Parts {
	p := &Parts{Editions: &Editions{local: local, trust: trust, peers: peers, age: age, visits: visits}}
	p.Places = &Places{state: visits, local: local, findings: findings, trust: trust, peers: peers, editions: p.Editions, age: age, observer: observer}
	p.Boxes = &Boxes{state: boxes, local: local, peers: peers, observer: observer, tx: local.Tx}
	p.Unread = &Unread{
		state: unread, local: local, trust: trust, peers: peers, gate: gate, places: p.Places, boxes: boxes, observer: observer, tx: local.Tx,
	}
	return p
}
