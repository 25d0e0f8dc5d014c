package trust

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/membership"
)

// ServerActs returns the acts that set a list and count: the one in force first, and then the newest.
func (ac *Acts) ServerActs() []*format.Revision {
	heads := ac.roster.Heads(format.Servers, ac.roster.Counts)
	older := slices.DeleteFunc(ac.roster.Of(format.Servers), func(a *format.Revision) bool { return !ac.roster.Counts(a) || slices.Contains(heads, a) })
	slices.SortFunc(older, func(a, b *format.Revision) int { return ByArrival(ac.stored[b.Hash], ac.stored[a.Hash]) })
	return append(heads, older...)
}

// parsedList is the last list that was parsed. Each new map of a device's servers asks for the same one.
type parsedList struct {
	act  format.Hash
	list *serverlist.List
}

func (p *parsedList) of(act *format.Revision) (*serverlist.List, error) {
	if p.act != act.Hash {
		list, err := serverlist.ParseWritten(act.Raw.Body)
		if err != nil {
			return nil, err
		}
		*p = parsedList{act.Hash, list}
	}
	return p.list, nil
}

// PinnedLists returns the acts that name a valid list, newest first, and the lists, which must not be changed.
func (ac *Acts) PinnedLists(limit int) (acts []*format.Revision, lists []*serverlist.List) {
	for _, a := range ac.ServerActs() {
		if len(lists) == limit {
			break
		}
		if list, err := ac.pinned.of(a); err == nil {
			acts, lists = append(acts, a), append(lists, list)
		}
	}
	return acts, lists
}

// Ousted reports whether a device was removed other than by renewing itself.
func (ac *Acts) Ousted(m *membership.Member) bool {
	return slices.ContainsFunc(m.Removals, func(a *format.Revision) bool {
		admission := ac.roster.Get(a.Author).Admission
		return admission.Author != m.ID || !ac.Renewed(admission)
	})
}

// Evidence returns the act for which the vault has left a mailbox, or nil. Receipts are checked
// on the way in. Evidence without any, which earlier releases wrote, is only a device's word.
func (ac *Acts) Evidence(server wire.Key) *format.Revision {
	for _, a := range ac.roster.Acts {
		if a.Kind == format.Evidence && a.Op.Fault.Server == server && len(a.Op.Fault.Receipts) > 0 {
			return a
		}
	}
	return nil
}
