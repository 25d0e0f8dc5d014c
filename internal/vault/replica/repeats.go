package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// Earlier releases signed removals that repeat others. Such a one stands only while one of those does.

// announceRepeats tells the owner of the repeats that have just taken effect, if a device would be paired without them.
// An honest one is no news, but a thief can mark any removal as a repeat.
func (r *Replica) announceRepeats(before *membership.Roster) {
	stood := map[format.Hash]bool{}
	for _, a := range before.Of(format.Remove) {
		stood[a.Hash] = !before.Void(a)
	}
	fresh := func(a *format.Revision) bool {
		return a.Kind == format.Remove && a.Op.Repeats != nil && !stood[a.Hash] && !r.trust.Roster().Void(a)
	}
	if r.state.Joining != nil || !slices.ContainsFunc(r.trust.Roster().Acts, fresh) {
		return
	}
	without := r.trust.RosterOf(slices.DeleteFunc(slices.Clone(r.trust.Roster().Acts), fresh))
	if !slices.ContainsFunc(without.Members, func(m *membership.Member) bool { return m.Paired() && !r.trust.Roster().Get(m.ID).Paired() }) {
		return
	}
	for _, a := range r.trust.Roster().Acts {
		if fresh(a) {
			r.trust.AnnounceRemoval(a)
		}
	}
}
