package naming

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/removal"
)

// Renews reports whether one of a device's removals is that by its own new keys.
func Renews(roster *membership.Roster, m *membership.Member, removal int) bool {
	act := m.Removals[removal]
	return act.Author != roster.Paper.ID && roster.Replaces(act, m.CutOf(removal))
}

// OnlyRenewed reports whether a device is out for no reason other than that it has new keys.
func OnlyRenewed(roster *membership.Roster, m *membership.Member) bool {
	return len(m.Removals) == 1 && Renews(roster, m, 0)
}

// hasNewKeys reports whether a renewal or a recovery on its folder has ended a device's keys.
func hasNewKeys(roster *membership.Roster, m *membership.Member) bool {
	for i, a := range m.Removals {
		if a.Kind == format.Remove && roster.Replaces(a, m.CutOf(i)) {
			return true
		}
	}
	// A roll may have come without the removal that goes with it.
	return slices.ContainsFunc(roster.Rolls(), func(a *format.Revision) bool { return slices.Contains(a.Op.Roll.Was, m.ID) })
}

// StayOut lists the devices that stay out of a roll unless the owner names them.
func StayOut(c *core.Core, plan removal.RollPlan) []*membership.Member {
	among := func(members []*membership.Member, id format.DeviceID) bool {
		return slices.ContainsFunc(members, func(m *membership.Member) bool { return m.ID == id })
	}
	roster := c.Replica.Roster()
	own := map[format.DeviceID]bool{}
	for _, m := range append(slices.Clip(plan.Stay), c.Replica.Self()) {
		for id := range roster.Machine(m) {
			own[id] = true
		}
	}
	return slices.DeleteFunc(c.Replica.Strangers.Listed(), func(m *membership.Member) bool {
		// What the paper key has removed, it has decided on, unless it then said two things.
		decided := func(a *format.Revision) bool {
			return own[a.Author] || a.Author == roster.Paper.ID && !roster.RollsDisagree()
		}
		return m.Paired() || own[m.ID] || among(plan.Leave, m.ID) || hasNewKeys(roster, m) || slices.ContainsFunc(m.Removals, decided) || m.LeftOut() && !roster.RollsDisagree()
	})
}
