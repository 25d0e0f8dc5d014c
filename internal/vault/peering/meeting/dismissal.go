package meeting

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/offers"
)

// Dismissal tells the holder of a link key why this device does not listen to it.
// It holds the removals that concern it, without their new addresses, and what is
// needed to check them.
func (lw *Writer) Dismissal(key format.PublicKey, removals []*format.Revision) []byte {
	return lw.dismissal(key, removals, nil)
}

// DismissalOf answers a letter from a device that is not paired.
func (lw *Writer) DismissalOf(m *mail.Mail) []byte {
	if lw.gate.HasLooseChain(m) {
		return lw.dismissal(m.Key, lw.gate.RemovalsAgainst(m), lw.chainMarks())
	}
	return lw.Dismissal(m.Key, lw.gate.RemovalsAgainst(m))
}

// dismissal is Dismissal, and with marks asks for the admissions that follow those.
func (lw *Writer) dismissal(key format.PublicKey, removals []*format.Revision, marks []format.Hash) []byte {
	chainRoom := offers.UrgentLimit / 2
	switch {
	case marks != nil: // A stranger sends pages only to a device whose admissions it can check.
		chainRoom = offers.ChainLimit
	case len(removals) == 1 && removals[0].Author == lw.local.ID: // It needs no other chain, and proves nothing without this one.
		chainRoom = max(chainRoom, offers.UrgentLimit-trust.ActSize(removals[0]))
	}
	letter := lw.dismissalLetter(removals, chainRoom)
	letter.Want = marks
	return lw.envelopes.Seal(letter, key)
}

// dismissalLetter has the rolls in force, the last chainRoom bytes of this device's admissions, and as many removals as fit.
func (lw *Writer) dismissalLetter(removals []*format.Revision, chainRoom int) *format.Letter {
	acts := offers.Within(lw.trust.Roster().Rolls(), trust.ActSize, offers.ChainLimit)
	room := chainRoom + offers.UrgentLimit/2
	add := func(m *membership.Member, limit int) {
		chain, size := lw.trust.ChainEnd(m, func(a *format.Revision) bool { return slices.Contains(acts, a) }, limit)
		acts, room = append(acts, chain...), room-size
	}
	add(lw.trust.Self(), chainRoom)
	for _, a := range removals {
		if room < 0 {
			break
		}
		if slices.ContainsFunc(acts, func(o *format.Revision) bool { return o.Hash == a.Hash }) {
			continue
		}
		bare := *a
		bare.Raw.Body, room = nil, room-trust.ActSize(a)
		add(lw.trust.Roster().Get(a.Author), room)
		acts = append(acts, &bare)
	}
	return lw.replica.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil)
}

// DismissalOfDepositor returns what to tell the writer of a deposit that is not paired, or nil.
func (lw *Writer) DismissalOfDepositor(m *mail.Mail) []byte {
	// A device that crossed rolls have put out may be the only one that has both.
	if m.Sender = lw.trust.Roster().ByLinkKey(m.Key, m.Claimed()); m.Sender.Paired() || !lw.gate.MeetsStrangers() && !lw.trust.Roster().RollsDisagree() {
		return nil
	}
	removals := lw.gate.RemovalsAgainst(m)
	switch {
	case lw.gate.HasLooseChain(m):
		return lw.DismissalOf(m)
	case m.IsFromStranger():
		return lw.credentials(m.Key)
	case m.Sender != nil && m.Sender.Standing() == membership.Removed && !slices.ContainsFunc(removals, lw.trust.IsLongStored):
		return nil // Its remover has left word.
	}
	if len(removals) == 0 {
		return nil
	}
	return lw.Dismissal(m.Key, removals)
}

// Dismissed returns the devices for which this one leaves word of their removal: those that it or the
// paper key has lately removed, and those that may not listen to their remover, since that is out too.
func (lw *Writer) Dismissed() (members []*membership.Member) {
	folder := lw.trust.Roster().Folder(lw.trust.Self())
	for _, m := range lw.trust.Roster().Members {
		lately := func(a *format.Revision) bool {
			ours := a.Author == lw.local.ID || a.Author == lw.trust.Roster().Paper.ID || lw.trust.Roster().Get(a.Author).RemovedBy(m.ID)
			ours = ours || folder[a.Author] && !folder[m.ID] // Its earlier keys may have been replaced before they left word.
			return lw.local.Since(lw.trust.Get(a.Hash).Stored) < trust.DismissFor && (ours || lw.peers.IsByOutsider(a, m))
		}
		if slices.ContainsFunc(m.Removals, lately) {
			members = append(members, m)
		}
	}
	if len(members) > format.MaxPaired { // No more fit in a mailbox, so the latest go first.
		removedAt := func(m *membership.Member) uint64 { return lw.trust.Get(m.Removals[0].Hash).Pos }
		slices.SortStableFunc(members, func(a, b *membership.Member) int { return cmp.Compare(removedAt(b), removedAt(a)) })
		members = members[:format.MaxPaired]
	}
	return members
}
