package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

// maxFormer bounds the connections that peers which lag can cost. Home joins a device to any others.
const maxFormer = 3

// Former is a place that one removal chose, and a later one has left.
type Former struct {
	Secret crypt.Secret
	// MayUse reports whether a peer may be waiting there.
	MayUse func(*peers.Peer) bool
}

// FormerPlaces returns the last place at which each peer is known to have been, and the one before the present.
// An idle device watches little of home, so word that the vault has moved again must go to where it is.
// One that has long been silent is not counted, since it begins with a visit home.
func (pl *Places) FormerPlaces() (former []Former) {
	_, current := pl.Rendezvous()
	removals := pl.trust.LatestFirst(slices.DeleteFunc(pl.trust.Roster().Of(format.Remove), func(a *format.Revision) bool { return !a.Whole() || a == current }))
	lags := func(p *peers.Peer) bool {
		return len(p.Frontier) > 0 && !pl.peers.IsAbsent(p) && !pl.peers.Confirmed(p, current) && !pl.wasAdmittedAfter(p, current)
	}
	last := map[*peers.Peer]int{}
	if len(removals) > 0 && pl.local.Joining == nil {
		for _, p := range pl.peers.That(lags) {
			last[p] = slices.IndexFunc(removals, func(a *format.Revision) bool { return pl.peers.Confirmed(p, a) })
		}
	}
	for i, a := range removals {
		mayUse := func(p *peers.Peer) bool {
			at, lagged := last[p]
			return lagged && (at == i || i == 0) && lags(p)
		}
		if len(former) < maxFormer && pl.peers.Any(mayUse) {
			former = append(former, Former{addressSecret(a), mayUse})
		}
	}
	return former
}

// wasAdmittedAfter reports whether a peer's admission came here after an act. Its welcome then had that one, most likely.
func (pl *Places) wasAdmittedAfter(p *peers.Peer, act *format.Revision) bool {
	return pl.trust.Get(p.Admission.Hash).Pos > pl.trust.Get(act.Hash).Pos
}
