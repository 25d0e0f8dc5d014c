package naming

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
)

// A thief chooses how he passes from one identity to the next, and the owner removes only the last. So the keys that he has
// shed on the way must count too, although no renewal has ended them.

// Blamed returns the identities whose edits may be those of whoever has a device. They are its machine's, and those of an
// original that it has removed, or that anyone has removed or retired with no word from the owner. m may be nil.
func Blamed(c *core.Core, m *membership.Member) map[format.DeviceID]bool {
	roster := c.Replica.Roster()
	blamed := roster.Machine(m)
	for range roster.Members { // Admissions could form a ring.
		if m == nil {
			break
		}
		if m = roster.Predecessor(m.Admission); m == nil || blamed[m.ID] {
			continue
		}
		shed := slices.ContainsFunc(m.Removals, func(a *format.Revision) bool {
			return blamed[a.Author] || a.Author != roster.Paper.ID && a.Author != c.Replica.ID() && !c.Replica.Eraser.IsConfirmed(a)
		})
		if c.Replica.Eraser.IsRetired(m) || !shed && roster.Retirement(m) == nil {
			break
		}
		maps.Copy(blamed, roster.Machine(m))
	}
	return blamed
}

// Suspected returns the identities through which whoever has a device may have paired others. It adds to Blamed each sponsor
// that those have removed, unless the owner has confirmed that. Such a sponsor may as well be the thief's victim, so its edits are not blamed.
func Suspected(c *core.Core, m *membership.Member) map[format.DeviceID]bool {
	roster := c.Replica.Roster()
	suspected := Blamed(c, m)
	sheds := func(a *format.Revision) bool {
		request := roster.Answered(a)
		return request == nil && suspected[a.Author] && !c.Replica.Eraser.IsConfirmed(a) || request != nil && !c.Replica.Eraser.IsConfirmed(request)
	}
	for count := 0; count < len(suspected); {
		count = len(suspected)
		for _, o := range roster.Members {
			sponsor := roster.Get(o.Admission.Author)
			if suspected[o.ID] && sponsor != nil && !sponsor.Paper && slices.ContainsFunc(sponsor.Removals, sheds) {
				maps.Copy(suspected, Blamed(c, sponsor))
			}
		}
	}
	return suspected
}
