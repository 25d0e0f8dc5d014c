package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Dismissal tells the holder of a link key why this device does not listen to it.
// It holds the removals that concern it, without their new addresses, and what is
// needed to check them.
func (r *Replica) Dismissal(key format.PublicKey, removals []*format.Revision) []byte {
	return r.dismissal(key, removals, nil)
}

// DismissalOf answers a letter from a device that is not paired.
func (r *Replica) DismissalOf(m *Mail) []byte {
	if r.hasLooseChain(m) {
		return r.dismissal(m.Key, r.RemovalsAgainst(m), r.chainMarks())
	}
	return r.Dismissal(m.Key, r.RemovalsAgainst(m))
}

// dismissal is Dismissal, and with marks asks for the admissions that follow those.
func (r *Replica) dismissal(key format.PublicKey, removals []*format.Revision, marks []format.Hash) []byte {
	chainRoom := UrgentLimit / 2
	switch {
	case marks != nil: // A stranger sends pages only to a device whose admissions it can check.
		chainRoom = chainLimit
	case len(removals) == 1 && removals[0].Author == r.local.ID: // It needs no other chain, and proves nothing without this one.
		chainRoom = max(chainRoom, UrgentLimit-trust.ActSize(removals[0]))
	}
	letter := r.dismissalLetter(removals, chainRoom)
	letter.Want = marks
	return r.Seal(letter, key)
}

// dismissalLetter has the rolls in force, the last chainRoom bytes of this device's admissions, and as many removals as fit.
func (r *Replica) dismissalLetter(removals []*format.Revision, chainRoom int) *format.Letter {
	acts := Within(r.trust.Roster().Rolls(), trust.ActSize, chainLimit)
	room := chainRoom + UrgentLimit/2
	add := func(m *membership.Member, limit int) {
		chain, size := r.trust.ChainEnd(m, func(a *format.Revision) bool { return slices.Contains(acts, a) }, limit)
		acts, room = append(acts, chain...), room-size
	}
	add(r.trust.Self(), chainRoom)
	for _, a := range removals {
		if room < 0 {
			break
		}
		if slices.ContainsFunc(acts, func(o *format.Revision) bool { return o.Hash == a.Hash }) {
			continue
		}
		bare := *a
		bare.Raw.Body, room = nil, room-trust.ActSize(a)
		add(r.trust.Roster().Get(a.Author), room)
		acts = append(acts, &bare)
	}
	return r.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil)
}

// takeDismissal reads a dismissal from a peer. Its removals lack their bodies, so
// they are stored only if they do end this device's membership.
func (r *Replica) takeDismissal(m *Mail) {
	r.takeRolls(m)
	acts, roster := r.trial(m, func(rev *format.Revision) bool {
		return isIntact(rev) && (rev.Author == m.Sender.ID || m.pinned(r.self.Vault))
	})
	if !roster.Get(r.local.ID).Paired() {
		r.enact(acts...)
	}
}

// contest looks in a letter from a removed folder for a removal that contradicts ours, under whichever of its keys.
// Such a removal is reported, and has no effect. roster may have admissions that only the letter has.
func (r *Replica) contest(m *Mail, roster *membership.Roster, sender *membership.Member) {
	if sender == nil {
		return
	}
	against, folder := roster.Reaching(sender), roster.Folder(sender)
	known := roster.Latest(sender, func(o *membership.Member) bool { return r.trust.Roster().Get(o.ID) != nil })
	if len(against) == 0 || known == nil || known.LeftOut() {
		return
	}
	offered := slices.Concat(m.acts, m.revisions)
	for _, rev := range offered[:min(len(offered), maxTrial)] {
		if rev.Kind != format.Remove || !folder[rev.Author] || r.trust.Get(rev.Hash) != nil || roster.Get(rev.Author).Paired() {
			continue
		}
		if len(rev.Op.Cuts) == 1 && folder[rev.Op.Cuts[0].Device] && roster.Replaces(rev, rev.Op.Cuts[0]) {
			continue
		}
		strikes := func(cut format.Cut) bool {
			return cut.Device == r.local.ID || r.trust.Roster().Get(cut.Device) != nil && !folder[cut.Device] && roster.SignedByFolderOf(cut.Device, against)
		}
		i := slices.IndexFunc(rev.Op.Cuts, strikes)
		if i < 0 {
			continue
		}
		f := findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{known.ID, rev.Op.Cuts[i].Device}}
		if r.findings.Get(f.Name()) == nil && rev.SignedBy(roster.Get(rev.Author).Identity) {
			r.findings.Report(f)
		}
	}
}

// RemovalsFirst splits a batch into groups to be read in turn. A removal goes first
// if more known peers carry it; senders within one group cannot cut each other off.
func (r *Replica) RemovalsFirst(batch []*Mail) (groups [][]*Mail) {
	support := map[format.Hash][]format.DeviceID{}
	for _, m := range batch {
		for _, a := range m.acts {
			if a.Kind == format.Remove && r.trust.Get(a.Hash) == nil && m.Sender.Paired() && !slices.Contains(support[a.Hash], m.Sender.ID) {
				support[a.Hash] = append(support[a.Hash], m.Sender.ID)
			}
		}
	}
	// A letter ranks by its least supported removal, so a thief gains nothing by copying others'.
	rank := func(m *Mail) (least int) {
		for _, a := range m.acts {
			if n := len(support[a.Hash]); n > 0 && (least == 0 || n < least) {
				least = n
			}
		}
		return least
	}
	slices.SortStableFunc(batch, func(a, b *Mail) int { return rank(b) - rank(a) })
	for i, m := range batch {
		if i > 0 && rank(m) > 0 && rank(m) == rank(batch[i-1]) {
			groups[len(groups)-1] = append(groups[len(groups)-1], m)
		} else {
			groups = append(groups, []*Mail{m})
		}
	}
	return groups
}

// RemovalsAgainst returns the removals that explain why the sender of a letter is not paired.
func (r *Replica) RemovalsAgainst(m *Mail) (removals []*format.Revision) {
	var concerned []*membership.Member
	if m.Sender != nil {
		concerned = append(concerned, m.Sender)
	}
	// It may rest on an approval that is not stored here.
	if m.Sender == nil || m.Sender.Standing() == membership.Suspended {
		for _, a := range m.acts[:min(len(m.acts), maxTrial)] {
			if sponsor := r.trust.Roster().Get(a.Author); peers.Vouches(a) && sponsor != nil && !slices.Contains(concerned, sponsor) {
				concerned = append(concerned, sponsor)
			}
			if a.Author != r.trust.Roster().Paper.ID {
				continue
			}
			if earlier := r.trust.Roster().Predecessor(a); earlier != nil && !slices.Contains(concerned, earlier) {
				concerned = append(concerned, earlier)
			}
		}
	}
	for _, member := range concerned {
		removals = append(removals, r.trust.Roster().Against(member)...)
	}
	return removals
}

// DismissalOfDepositor returns what to tell the writer of a deposit that is not paired, or nil.
func (r *Replica) DismissalOfDepositor(m *Mail) []byte {
	// A device that crossed rolls have put out may be the only one that has both.
	if m.Sender = r.trust.Roster().ByLinkKey(m.Key, m.claimed()); m.Sender.Paired() || !r.meetsStrangers() && !r.trust.Roster().RollsDisagree() {
		return nil
	}
	removals := r.RemovalsAgainst(m)
	switch {
	case r.hasLooseChain(m):
		return r.DismissalOf(m)
	case m.IsFromStranger():
		return r.credentials(m.Key)
	case m.Sender != nil && m.Sender.Standing() == membership.Removed && !slices.ContainsFunc(removals, r.trust.IsLongStored):
		return nil // Its remover has left word.
	}
	if len(removals) == 0 {
		return nil
	}
	return r.Dismissal(m.Key, removals)
}

// Dismissed returns the devices for which this one leaves word of their removal: those that it or the
// paper key has lately removed, and those that may not listen to their remover, since that is out too.
func (r *Replica) Dismissed() (members []*membership.Member) {
	folder := r.trust.Roster().Folder(r.trust.Self())
	for _, m := range r.trust.Roster().Members {
		lately := func(a *format.Revision) bool {
			ours := a.Author == r.local.ID || a.Author == r.trust.Roster().Paper.ID || r.trust.Roster().Get(a.Author).RemovedBy(m.ID)
			ours = ours || folder[a.Author] && !folder[m.ID] // Its earlier keys may have been replaced before they left word.
			return r.local.Since(r.trust.Get(a.Hash).Stored) < trust.DismissFor && (ours || r.peers.IsByOutsider(a, m))
		}
		if slices.ContainsFunc(m.Removals, lately) {
			members = append(members, m)
		}
	}
	if len(members) > format.MaxPaired { // No more fit in a mailbox, so the latest go first.
		removedAt := func(m *membership.Member) uint64 { return r.trust.Get(m.Removals[0].Hash).Pos }
		slices.SortStableFunc(members, func(a, b *membership.Member) int { return cmp.Compare(removedAt(b), removedAt(a)) })
		members = members[:format.MaxPaired]
	}
	return members
}
