package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// A letter has room only for the end of its sender's chain of admissions. A device that has slept through more
// cannot check that end, so it says in its dismissal which admissions it has, and is sent the next page of the chain.
// It stores from such a page only what counts by its own roster, so the page's sender need not be trusted.

// hasLooseChain reports whether a letter from an unknown sender has an admission by an unknown signer, or
// the recovery of an unknown device, or one without its roll.
func (r *Replica) hasLooseChain(m *Mail) bool {
	if m.Sender != nil {
		return false
	}
	known := trust.Signers{Roster: r.trust.Roster()}
	lacksRoll := r.trust.Roster().Rolls() != nil && !slices.ContainsFunc(m.acts, r.trust.Roster().IsRoll)
	for _, a := range m.acts[:min(len(m.acts), maxTrial)] {
		recovers := a.Kind == format.Admit && a.Author == r.trust.Roster().Paper.ID && a.Op.Target != nil
		if peers.Vouches(a) && known.Identity(a.Author) == nil || recovers && known.Identity(*a.Op.Target) == nil {
			return true
		}
		// A large roll does not ride along, and the sender then rests on one that is not stored here.
		unstored := func(h format.Hash) bool { return r.trust.Get(h) == nil }
		if lacksRoll && a.Kind == format.Admit && unstored(a.Hash) && (a.Author == r.trust.Roster().Paper.ID || slices.ContainsFunc(a.Op.After, unstored)) {
			return true
		}
		known.Learn(a)
	}
	return false
}

// chainMarks names stored admissions from which a chain may go on: the end of the last page, and those of the paired devices.
// It names the rolls in force too.
func (r *Replica) chainMarks() (marks []format.Hash) {
	marks = trust.HashesOf(r.trust.RollsInForce())
	if r.state.ChainEnd != nil {
		marks = append(marks, *r.state.ChainEnd)
	}
	for _, m := range r.trust.Roster().Members {
		if m.Paired() && len(marks) < format.MaxWant {
			marks = append(marks, m.Voucher.Hash)
		}
	}
	return marks
}

// AskForChain returns the dismissal that asks a stranger for the next page of its chain.
func (r *Replica) AskForChain(key format.PublicKey) []byte {
	return r.dismissal(key, nil, r.chainMarks())
}

// NextChainPage answers a peer's dismissal that asks for one, or sends a roll that no letter has room for. It returns nil if any letter has room for the whole chain.
func (r *Replica) NextChainPage(m *Mail) []byte {
	if m.Letter == nil || m.Purpose != format.Dismissal || m.Sender == nil || r.peers.Get(m.Sender.ID) == nil {
		return nil
	}
	if m.Want != nil {
		return r.chainPageFor(m)
	}
	// The peer takes this device to be out, and may lack the roll that says otherwise.
	if rolls := r.trust.Roster().Rolls(); len(rolls) == 1 && trust.ActSize(rolls[0]) > chainLimit && r.trust.Self().Paired() && !r.peers.Confirmed(r.peers.Get(m.Sender.ID), rolls[0]) {
		return r.Seal(r.Enclose(new(format.Letter), rolls, nil), m.Key)
	}
	return nil
}

func (r *Replica) chainPageFor(m *Mail) []byte {
	held := map[*format.Revision]bool{}
	isHeld := func(a *format.Revision) bool { return held[a] }
	for _, h := range m.Want {
		if a := r.trust.Get(h); a != nil && peers.Vouches(a.Revision) {
			for _, earlier := range r.trust.Roster().LeadingTo(isHeld, a.Revision) {
				held[earlier] = true
			}
		}
	}
	if pages := r.chainPagesPast(fewActs, isHeld, 1); pages != nil {
		return r.Seal(pages[0], m.Key)
	}
	return nil
}

// ChainPages returns what must go ahead of letters to readers that cannot ask, if those have no room for it.
func (r *Replica) ChainPages(readers []*Peer) []*format.Letter {
	confirmed := func(a *format.Revision) bool {
		return !slices.ContainsFunc(readers, func(p *Peer) bool { return p.Stranger || !r.peers.Confirmed(p, a) })
	}
	return r.chainPages(confirmed, format.MaxMembers)
}

// chainPages splits this device's chain after what is held, oldest first. Each admission comes with the
// removals of its signer or of the keys that it replaces, or the reader would take every device of the chain for a peer.
func (r *Replica) chainPages(held func(*format.Revision) bool, most int) []*format.Letter {
	return r.chainPagesPast(chainLimit, held, most)
}

// chainPagesPast is chainPages for readers of letters that have so much room for the chain.
func (r *Replica) chainPagesPast(room int, held func(*format.Revision) bool, most int) (pages []*format.Letter) {
	if whole := r.trust.Roster().Chain(r.trust.Self()); len(Within(whole, trust.ActSize, room)) == len(whole) {
		return nil
	}
	for rest := r.trust.Roster().ChainSince(r.trust.Self(), held); len(rest) > 0 && len(pages) < most; {
		page := Page(rest[:min(len(rest), maxTrial/2)], trust.ActSize, 2*chainLimit)
		rest = rest[len(page):]
		var removals []*format.Revision
		for _, a := range page {
			if of := cmp.Or(r.trust.Roster().Predecessor(a), r.trust.Roster().Get(a.Author)).Removals; len(of) > 0 && of[0].Whole() && !slices.Contains(removals, of[0]) {
				removals = append(removals, of[0])
			}
		}
		letter := &format.Letter{Serial: uint64(len(pages) + 1)}
		pages = append(pages, r.Enclose(letter, slices.Concat(page, Within(removals, trust.ActSize, UrgentLimit)), nil))
	}
	return pages
}

// IsChainPage reports whether a letter is such a page, from an unknown sender. No other Tell has a serial.
func (r *Replica) IsChainPage(m *Mail) bool {
	return m.Sender == nil && m.Letter != nil && m.old.Letter == nil && m.Purpose == format.Tell && m.Serial != 0 && r.state.Joining == nil
}

// TakeChainPage stores the acts of such a page that count, and reports whether it ends elsewhere than the last.
func (r *Replica) TakeChainPage(m *Mail) (moved bool) {
	acts, roster := r.trial(m, (*format.Revision).Whole)
	if acts = thatCount(acts, roster); len(acts) == 0 {
		m.Wasted = len(slices.DeleteFunc(slices.Clone(m.acts), func(a *format.Revision) bool { return r.trust.Get(a.Hash) != nil }))
	}
	if r.setsAside(acts, roster) {
		return false
	}
	if m.Progress = len(acts) > 0; m.Wasted > 0 {
		m.refuse(errUnpaired)
	}
	r.enact(acts...)
	m.Sender = r.trust.Roster().ByLinkKey(m.Key, m.claimed())
	for _, a := range slices.Backward(m.acts) {
		if stored := r.trust.Get(a.Hash); stored != nil && peers.Vouches(a) {
			moved = r.state.ChainEnd == nil || *r.state.ChainEnd != a.Hash
			r.state.ChainEnd = new(stored.Hash)
			break
		}
	}
	return moved
}

// takeStrangersDismissal reads a dismissal that has no room for its sender's chain. As from a page, only what counts
// here is stored, and as from any dismissal, only if that ends this device's membership.
func (r *Replica) takeStrangersDismissal(m *Mail) {
	if m.Purpose != format.Dismissal || !r.trust.Self().Paired() || r.state.Joining != nil || !r.hasLooseChain(m) {
		return
	}
	acts, roster := r.trial(m, isIntact)
	acts = thatCount(acts, roster)
	if len(acts) > 0 && !r.trust.RosterOf(slices.Concat(r.trust.Roster().Acts, acts)).Get(r.local.ID).Paired() && !r.setsAside(acts, roster) {
		r.enact(acts...)
	}
}

// thatCount returns the acts that count in a roster, and those that show who signed them.
func thatCount(acts []*format.Revision, roster *membership.Roster) []*format.Revision {
	needed := map[*format.Revision]bool{}
	done := func(a *format.Revision) bool { return needed[a] || !slices.Contains(acts, a) }
	for _, a := range acts {
		if roster.Counts(a) {
			for _, earlier := range roster.LeadingTo(done, a) {
				needed[earlier] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(acts), func(a *format.Revision) bool { return !needed[a] })
}
