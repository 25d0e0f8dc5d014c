package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/membership"
)

// removedBy returns the devices that some others have removed while a mailbox may still have their slots, the latest first.
// Only the remover reads those, and nothing says whether it has. Any device may have been the one that used the paper key.
func (pl *Places) removedBy(removers []*membership.Member) (removed []*membership.Member) {
	roster := pl.trust.Roster()
	own := roster.Ancestry(pl.trust.Self())
	for _, r := range pl.trust.LatestFirst(roster.Of(format.Remove)) {
		signed := func(m *membership.Member) bool { return roster.Ancestry(m)[r.Author] }
		if pl.local.Since(r.Time) > wire.Retention || r.Author != roster.Paper.ID && !slices.ContainsFunc(slices.Concat(removers, removed), signed) {
			continue
		}
		for _, c := range r.Op.Cuts {
			m := roster.Get(c.Device)
			if m != nil && m.Standing() == membership.Removed && !own[m.ID] && !slices.Contains(removed, m) && len(removed) < maxAbandoned {
				removed = append(removed, m)
			}
		}
	}
	return removed
}

// isReading reports whether a removed device's slots are already to be read.
func (pl *Places) isReading(id format.DeviceID) bool {
	return slices.ContainsFunc(pl.unexpired(), func(a *Abandoned) bool { return a.Writer == id })
}
