package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// A thief can go on writing after his removal, and each device sweeps at its own time. So once the owner has discarded all that
// a finished sweep held of some writer, a Settle act says so. No sweep holds that writer's edits after that.

// SpurnedName returns how such an act names a writer that is out. The name changes if the writer comes back and is lost again.
func (pl *Places) SpurnedName(id format.DeviceID) format.Digest {
	roster := pl.trust.Roster()
	var acts []*format.Revision
	if m := roster.Get(id); m != nil {
		acts = m.Removals
	}
	if acts == nil {
		acts = slices.DeleteFunc(slices.Clone(roster.Of(format.Approve)), func(a *format.Revision) bool { return a.Op.Roll == nil && *a.Op.Target != id })
	}
	var hashes []format.Hash
	for _, a := range acts {
		hashes = append(hashes, a.Hash)
	}
	slices.SortFunc(hashes, format.Hash.Compare)
	return format.Sum("spurned", id[:], format.Encode(hashes)).Short()
}

// IsSpurned reports whether a writer is named so by a machine that is still paired. A thief's word ends with his removal.
func (pl *Places) IsSpurned(id format.DeviceID) bool {
	if roster := pl.trust.Roster(); pl.spurnedAsOf != roster {
		pl.spurnedAsOf, pl.spurned = roster, map[format.Digest]bool{}
		for _, a := range roster.Of(format.Settle) {
			signed := func(m *membership.Member) bool { return m.Paired() && roster.Machine(m)[a.Author] }
			if len(a.Op.Spurned) > 0 && roster.Counts(a) && slices.ContainsFunc(roster.Members, signed) {
				for _, name := range a.Op.Spurned {
					pl.spurned[name] = true
				}
			}
		}
	}
	return len(pl.spurned) > 0 && pl.spurned[pl.SpurnedName(id)]
}

// HasSwept reports whether all has been read that was left before the latest removal, so that what comes later was promised to nobody.
func (pl *Places) HasSwept() bool {
	a := pl.sweep()
	return a != nil && !a.IsOwed() && pl.SealedWriters() == 0
}
