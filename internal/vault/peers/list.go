// Package peers is what a device knows of the other paired devices: each one's latest statement, when it came, and what
// follows from that alone, such as who is absent, who lacks an act or a chunk, and who runs an earlier release.
// The replica checks a statement before it puts it here.
package peers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/trust"
)

// List is the other paired devices.
type List struct {
	local *local.Store
	trust *trust.Acts
	seals *trust.Seals
	all   []*Peer
}

// NewList returns an empty list.
func NewList(store *local.Store, acts *trust.Acts, sealed *trust.Seals) *List {
	return &List{local: store, trust: acts, seals: sealed}
}

// All returns the peers, in order of ID. The caller must not change the slice.
func (pl *List) All() []*Peer { return pl.all }

// Any reports whether some peer passes a test.
func (pl *List) Any(pass func(*Peer) bool) bool { return slices.ContainsFunc(pl.all, pass) }

// Replace follows a change of the roster.
func (pl *List) Replace(all []*Peer) { pl.all = all }

func (pl *List) Get(id format.DeviceID) *Peer {
	for _, p := range pl.all {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Two different sets of acts are reconciled by the smaller side fetching first.
func (pl *List) LacksActsOf(p *Peer) bool {
	return p.Stated.Roster != pl.trust.Roster().Digest && int(p.Stated.Acts) >= pl.trust.Count()
}

func (pl *List) HasActsFor(p *Peer) bool {
	return p.Stated.Roster != pl.trust.Roster().Digest && int(p.Stated.Acts) <= pl.trust.Count()
}

// Confirmed reports whether the peer's statement shows that it holds an act.
func (pl *List) Confirmed(p *Peer, a *format.Revision) bool {
	if p.Stated.Roster == pl.trust.Roster().Digest {
		return true
	}
	if a.Version < format.Version {
		return pl.trust.Get(a.Hash).Pos <= p.OldActs
	}
	return pl.local.Graph.Cover(a.Author, p.Frontier, history.Likely).HasRef(a.Ref())
}

func (pl *List) That(pass func(*Peer) bool) (peers []*Peer) {
	for _, p := range pl.all {
		if pass(p) {
			peers = append(peers, p)
		}
	}
	return peers
}
