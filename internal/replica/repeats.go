package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
)

// This file signs removals that repeat others.

// repeatRemovals removes again the devices that one has removed, itself or through others, only with dates that are
// yet to come. A thief could do that to a copy of his own, whose edits would then be in time until that date.
// Each new removal stands only while one that it repeats does.
func (r *Replica) repeatRemovals(w writer, id format.DeviceID) error {
	removedBy := map[format.DeviceID][]*membership.Member{}
	for _, m := range r.roster.Members {
		for _, a := range m.Removals {
			removedBy[a.Author] = append(removedBy[a.Author], m)
		}
	}
	var victims []*membership.Member
	suspect := map[format.DeviceID]bool{id: true}
	for todo := []format.DeviceID{id}; len(todo) > 0; todo = todo[1:] {
		for _, m := range removedBy[todo[0]] {
			if !suspect[m.ID] && m.ID != r.id {
				suspect[m.ID], todo, victims = true, append(todo, m.ID), append(victims, m)
			}
		}
	}
	closed := func(b *membership.Bound) bool { return b.Removal == nil || b.Removal.Time <= r.wall }
	for _, m := range slices.DeleteFunc(victims, func(m *membership.Member) bool { return m.RemovedBy(w.id) || slices.ContainsFunc(m.Bounds, closed) }) {
		first := slices.DeleteFunc(slices.Clone(m.Removals), func(a *format.Revision) bool { return a.Op.Repeats != nil })
		if err := r.remove(w, format.Op{Repeats: hashesOf(first[:min(len(first), maxTrial)])}, m.ID); err != nil {
			return err
		}
	}
	return nil
}

// repeatLateRemovals does that for the postdated removals which a device signed unknown to its own remover.
func (r *Replica) repeatLateRemovals() error {
	done := map[format.DeviceID]bool{}
	for _, a := range r.roster.Of(format.Remove) {
		if a.Time > r.wall && !done[a.Author] && !r.roster.Get(a.Author).Paired() && !r.roster.Counts(a) {
			done[a.Author] = true
			if err := r.repeatRemovals(r.asSelf(), a.Author); err != nil {
				return err
			}
		}
	}
	return nil
}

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
