package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

// lastRoster returns the roster by which this device judges edits: the current one, or
// if it is no longer paired, the one from before. It hears of no keeps after that, and
// its removal must not take away what it was showing.
func (r *Replica) lastRoster() *membership.Roster {
	roster := r.roster
	// One step back is too few if the removal that first unpaired it has since become void.
	for self := r.Self(); self != nil && !self.Paired(); self = roster.Get(r.local.ID) {
		earlier := r.beforeUnpairing(roster)
		if earlier == nil {
			break
		}
		roster = earlier
	}
	return roster
}

// beforeUnpairing returns a roster as it was before the first of its removals that left this device unpaired, or nil.
func (r *Replica) beforeUnpairing(roster *membership.Roster) *membership.Roster {
	before := func(pos uint64) *membership.Roster {
		return r.rosterOf(slices.DeleteFunc(slices.Clone(roster.Acts), func(a *format.Revision) bool { return r.acts[a.Hash].pos >= pos }))
	}
	var against []*act
	for _, a := range roster.Against(roster.Get(r.local.ID)) {
		against = append(against, r.acts[a.Hash])
	}
	// Older removals of its sponsors may have left it paired.
	against = inSendingOrder(against)
	for _, a := range against {
		if m := before(a.pos + 1).Get(r.local.ID); m != nil && !m.Paired() {
			// One dismissal may have brought others ahead of it, whose cuts this device can now never prove.
			came := func(o *act) bool { return o == a || !o.Whole() && o.stored == a.stored }
			return before(against[slices.IndexFunc(against, came)].pos)
		}
	}
	return nil
}

// kept returns the tips up to which every bound of an unpaired device allows its edits, or an agreed checkpoint has them.
// Of version 1, ask oldKept.
func (r *Replica) kept(m *membership.Member) (tips []format.Ref) {
	for i, b := range m.Bounds {
		if i == 0 {
			tips = r.allowedBy(b)
		} else {
			tips = r.local.Graph.Meet(m.ID, tips, r.allowedBy(b))
		}
	}
	return slices.Clip(r.withAgreed(m.ID, tips))
}

// applier returns the test of whether an edit applies, or else is held. It is valid until the graph changes.
func (r *Replica) applier() func(format.Ref) bool {
	kept, roster := map[format.DeviceID]history.Cover{}, r.lastRoster()
	return func(edit format.Ref) bool {
		author := roster.Get(edit.Author)
		if author == nil || author.Paired() || edit.Author == r.local.ID {
			return true
		}
		cover, ok := kept[edit.Author]
		if !ok {
			cover = r.local.Graph.Cover(edit.Author, r.appliesUpTo(author), history.Proved)
			kept[edit.Author] = cover
		}
		return cover.HasRef(edit)
	}
}
