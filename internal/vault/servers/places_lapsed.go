package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// An offer lapses when its device takes new keys. It is then no longer in force, since a thief of the old keys may have made it.
// But a device that knows of no other server goes on using it, or it could never hear of one.

// lapsedOffer is the last offer of some earlier keys of a device.
type lapsedOffer struct {
	Own
	// later has the Serve acts of that device's later keys.
	later []*format.Revision
}

// lapsedOffers returns those of the keys that a device has had.
func (pl *Places) lapsedOffers(m *membership.Member) (lapsed []lapsedOffer) {
	roster := pl.trust.Roster()
	later := pl.latestOffers(func(a *format.Revision) bool { return a.Author == m.ID })
	for range roster.Members { // Admissions could form a ring.
		if m = roster.Predecessor(m.Admission); m == nil {
			break
		}
		// A copy that still uses the old keys is another device.
		i := slices.IndexFunc(m.Removals, func(a *format.Revision) bool { return roster.Replaces(a, format.Cut{Device: m.ID}) })
		if i < 0 {
			break
		}
		beforeCut := func(a *format.Revision) bool { return a.Author == m.ID && isBeforeCut(a, m.CutOf(i)) }
		for _, act := range pl.latestOffers(beforeCut) {
			if own, ok := ownOf(act); ok {
				lapsed = append(lapsed, lapsedOffer{own, slices.Clone(later)})
			}
			later = append(later, act)
		}
	}
	return lapsed
}

// HasLapsedOffer reports whether this device's last offer is one of its earlier keys.
func (pl *Places) HasLapsedOffer() bool {
	return slices.ContainsFunc(pl.lapsedOffers(pl.trust.Self()), func(l lapsedOffer) bool { return len(l.later) == 0 })
}

// lastResorts returns the lapsed offers that may be all that this device or a peer has.
func (pl *Places) lastResorts(inForce []Own) (ended []EndedOwn) {
	var others []*format.Revision
	for _, own := range inForce {
		others = append(others, own.Act)
	}
	if acts, lists := pl.trust.PinnedLists(1); len(acts) > 0 && len(lists[0].Relays)+len(lists[0].Mailboxes) > 0 {
		others = append(others, acts[0])
	}
	for _, m := range pl.trust.Roster().Members {
		for _, l := range pl.lapsedOffers(m) {
			ends := slices.Concat(others, l.later)
			if !m.Paired() {
				against := pl.trust.Roster().Against(m)
				if ends = append(ends, against...); len(against) == 0 {
					continue
				}
			}
			hasNoOther := func(p *peers.Peer) bool { return !pl.confirmedAny(p, ends) }
			if slices.ContainsFunc(pl.peers.All(), hasNoOther) {
				ended = append(ended, EndedOwn{Own: l.Own, lapsed: true, MayUse: func(p *peers.Peer) bool {
					return len(ends) == 0 || pl.peers.Confirmed(p, l.Act) && hasNoOther(p)
				}})
			}
		}
	}
	return ended
}

func (pl *Places) confirmedAny(p *peers.Peer, acts []*format.Revision) bool {
	return slices.ContainsFunc(acts, func(a *format.Revision) bool { return pl.peers.Confirmed(p, a) })
}
