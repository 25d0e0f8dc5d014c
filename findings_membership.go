package keystead

import (
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// describeChange dates a pairing or removal, and words those of a renewal as what they are. The history has a renewal
// as a device that pairs its own new keys and is then removed by them, which would read like a theft.
// A thief's copy can renew too, so the advice stays.
func describeChange(out *Finding, f findings.Finding, roster *membership.Roster) {
	signer, target := roster.Get(f.Devices[0]), roster.Get(f.Devices[1])
	if signer == nil || target == nil {
		return
	}
	switch f.Detail {
	case format.Admit.String():
		out.Dated = dateOf(target.Admission)
		if roster.Predecessor(target.Admission) != signer {
			return
		}
		out.What = fmt.Sprintf("%q has new keys.", signer.Name)
		if target.Name != signer.Name {
			out.What = fmt.Sprintf("%q has new keys, under the name %q.", signer.Name, target.Name)
		}
	case format.Remove.String():
		i := slices.IndexFunc(target.Removals, func(a *format.Revision) bool { return a.Author == signer.ID })
		if i < 0 {
			return
		}
		if out.Dated = dateOf(target.Removals[i]); renews(roster, target, i) {
			out.What = fmt.Sprintf("The old keys of %q no longer count.", target.Name)
		}
	case format.Keep.String():
		if onlyRenewed(roster, target) {
			out.What = fmt.Sprintf("%q has edits that %q made with its old keys, and they apply.", signer.Name, target.Name)
		}
	}
}

// dateOf is zero for a time that JSON cannot hold, which only a thief would sign.
func dateOf(act *format.Revision) time.Time {
	if at := time.UnixMilli(act.Time).UTC(); act.Time > 0 && at.Year() <= 9999 {
		return at
	}
	return time.Time{}
}

// renews reports whether one of a device's removals is that by its own new keys.
func renews(roster *membership.Roster, m *membership.Member, removal int) bool {
	act := m.Removals[removal]
	return act.Author != roster.Paper.ID && roster.Replaces(act, m.CutOf(removal))
}

// onlyRenewed reports whether a device is out for no reason other than that it has new keys.
func onlyRenewed(roster *membership.Roster, m *membership.Member) bool {
	return len(m.Removals) == 1 && renews(roster, m, 0)
}
