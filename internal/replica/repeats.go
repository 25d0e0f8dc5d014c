package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
)

// A removal may repeat others, and then stands only while one of those does.

// repeatCarriedRemovals names a recovered device that this folder's removal, or the paper key's, has reached under its
// earlier keys. The last release would otherwise take that device for paired, and grant it the new keys.
func (r *Replica) repeatCarriedRemovals() error {
	for _, m := range r.roster.Members {
		names := func(a *format.Revision) bool {
			return slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return c.Device == m.ID })
		}
		ours := func(a *format.Revision) bool {
			return a.Author == r.roster.Paper.ID || slices.Contains(r.ownIdentities(), a.Author)
		}
		if slices.ContainsFunc(m.Removals, names) {
			continue
		}
		if i := slices.IndexFunc(m.Removals, ours); i >= 0 {
			op := &format.Op{Cuts: []format.Cut{m.CutOf(i)}, Repeats: []format.Hash{m.Removals[i].Hash}}
			if err := r.signRemoval(r.asSelf(), op); err != nil {
				return err
			}
		}
	}
	return nil
}

// announceRepeats tells the owner of the repeats that have just taken effect, if a device would be paired without them.
// An honest one is no news, but a thief can mark any removal as a repeat.
func (r *Replica) announceRepeats(before *membership.Roster) {
	stood := map[format.Hash]bool{}
	for _, a := range before.Of(format.Remove) {
		stood[a.Hash] = !before.Void(a)
	}
	fresh := func(a *format.Revision) bool {
		return a.Kind == format.Remove && a.Op.Repeats != nil && !stood[a.Hash] && !r.roster.Void(a)
	}
	if r.state.Joining != nil || !slices.ContainsFunc(r.roster.Acts, fresh) {
		return
	}
	without := r.rosterOf(slices.DeleteFunc(slices.Clone(r.roster.Acts), fresh))
	if !slices.ContainsFunc(without.Members, func(m *membership.Member) bool { return m.Paired() && !r.roster.Get(m.ID).Paired() }) {
		return
	}
	for _, a := range r.roster.Acts {
		if fresh(a) {
			r.announceRemoval(a)
		}
	}
}
