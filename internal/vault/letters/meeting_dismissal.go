package letters

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
)

// Dismissal tells the holder of a link key why this device does not listen to it.
// It holds the removals that concern it, without their new addresses, and what is
// needed to check them.
func (lw *Meeting) Dismissal(key format.PublicKey, removals []*format.Revision) []byte {
	return lw.dismissal(key, removals, nil)
}

// DismissalOf answers a letter from a device that is not paired.
func (lw *Meeting) DismissalOf(m *mail.Mail) []byte {
	if lw.gate.HasLooseChain(m) {
		return lw.dismissal(m.Key, lw.gate.RemovalsAgainst(m), lw.chainMarks())
	}
	return lw.Dismissal(m.Key, lw.gate.RemovalsAgainst(m))
}

// dismissal is Dismissal, and with marks asks for the admissions that follow those.
func (lw *Meeting) dismissal(key format.PublicKey, removals []*format.Revision, marks []format.Hash) []byte {
	chainRoom := UrgentLimit / 2
	switch {
	case marks != nil: // A stranger sends pages only to a device whose admissions it can check.
		chainRoom = chainLimit
	case len(removals) == 1 && removals[0].Author == lw.local.ID: // It needs no other chain, and proves nothing without this one.
		chainRoom = max(chainRoom, UrgentLimit-trust.ActSize(removals[0]))
	}
	letter := lw.dismissalLetter(removals, chainRoom)
	if letter.Want = marks; marks != nil {
		letter.Serial = takesBare
	}
	return lw.envelopes.Seal(letter, key)
}

// dismissalLetter has the rolls in force, the last chainRoom bytes of this device's admissions, and as many removals as fit.
func (lw *Meeting) dismissalLetter(removals []*format.Revision, chainRoom int) *format.Letter {
	acts := Within(lw.trust.Roster().Rolls(), trust.ActSize, chainLimit)
	chain, size := lw.trust.ChainEnd(lw.trust.Self(), func(a *format.Revision) bool { return slices.Contains(acts, a) }, chainRoom)
	return lw.withRemovals(append(acts, chain...), removals, chainRoom+UrgentLimit/2-size, func(*format.Revision) bool { return false })
}

// withRemovals returns a dismissal with some acts, and as many removals as fit in room, each after the admissions of its signer that are not held.
func (lw *Meeting) withRemovals(acts, removals []*format.Revision, room int, held func(*format.Revision) bool) *format.Letter {
	for _, a := range removals {
		if room < 0 {
			break
		}
		if slices.ContainsFunc(acts, func(o *format.Revision) bool { return o.Hash == a.Hash }) {
			continue
		}
		room -= trust.ActSize(a)
		chain, size := lw.trust.ChainEnd(lw.trust.Roster().Get(a.Author), func(o *format.Revision) bool { return held(o) || slices.Contains(acts, o) }, room)
		acts, room = append(append(acts, chain...), withoutAddress(a)), room-size
	}
	return lw.replica.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil)
}

func withoutAddress(removal *format.Revision) *format.Revision {
	bare := *removal
	bare.Raw.Body = nil
	return &bare
}

// DismissalOfDepositor returns what to tell the writer of a deposit that is not paired, or that takes this device not to be. It may be nil.
func (lw *Meeting) DismissalOfDepositor(m *mail.Mail) []byte {
	if m.Sender = lw.trust.Roster().ByLinkKey(m.Key, m.Claimed()); m.Sender.Paired() && m.Letter == nil {
		return lw.largeRollFor(m)
	}
	// A device that crossed rolls have put out may be the only one that has both.
	if m.Sender.Paired() || !lw.gate.MeetsStrangers() && !lw.trust.Roster().RollsDisagree() {
		return nil
	}
	removals := lw.gate.RemovalsAgainst(m)
	// A thief can remove so many devices that word for his victim finds no room.
	mayLackWord := func(a *format.Revision) bool { return lw.trust.IsLongStored(a) || lw.peers.IsByOutsider(a, m.Sender) }
	switch {
	case lw.gate.HasLooseChain(m):
		return lw.DismissalOf(m)
	case m.IsFromStranger():
		return lw.credentials(m.Key)
	case slices.ContainsFunc(m.ParsedActs, lw.isUnstoredRemoval):
		// It may take no word from its remover. Or its roll has not fitted, and comes as the answer to a dismissal.
	case m.Sender != nil && m.Sender.Standing() == membership.Removed && !slices.ContainsFunc(removals, mayLackWord):
		return nil // Its remover has left word.
	}
	if len(removals) == 0 {
		return nil
	}
	return lw.Dismissal(m.Key, removals)
}

func (lw *Meeting) isUnstoredRemoval(a *format.Revision) bool {
	return a.Kind == format.Remove && len(a.Op.Cuts) > 0 && lw.trust.Get(a.Hash) == nil
}

// Dismissed returns the devices for which this one leaves word of their removal: those that it or the
// paper key has lately removed, and those that may not listen to their remover, since that is out too.
func (lw *Meeting) Dismissed() (members []*membership.Member) {
	folder := lw.trust.Roster().Ancestry(lw.trust.Self())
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
