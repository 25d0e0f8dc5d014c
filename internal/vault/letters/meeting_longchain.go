package letters

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// A letter has room only for the end of its sender's chain of admissions. A device that has slept through more
// cannot check that end, so it says in its dismissal which admissions it has, and is sent the next page of the chain.
// It stores from such a page only what counts by its own roster, so the page's sender need not be trusted.
//
// A device that is removed, or whose own chain is too long to show that it is paired, may ask too. Its pages are bare:
// their removals lack the vault's addresses.

// takesBare is the serial of a request for a page, from a release that stores bare removals. An earlier one would drop
// them, and take every device of the chain for a peer.
const takesBare = 2

// chainMarks names stored admissions from which a chain may go on: the end of the last page, and those of the paired devices.
// It names the rolls in force too.
func (lw *Meeting) chainMarks() (marks []format.Hash) {
	marks = trust.HashesOf(lw.trust.RollsInForce())
	if lw.state.ChainEnd != nil {
		marks = append(marks, *lw.state.ChainEnd)
	}
	for _, m := range lw.trust.Roster().Members {
		if m.Paired() && len(marks) < format.MaxWant {
			marks = append(marks, m.Voucher.Hash)
		}
	}
	return marks
}

// AskForChain returns the dismissal that asks a stranger for the next page of its chain.
func (lw *Meeting) AskForChain(key format.PublicKey) []byte {
	return lw.dismissal(key, nil, lw.chainMarks())
}

// NextChainPage answers a member's dismissal that asks for one, or sends a peer a roll that no letter has room for.
// It returns nil if any letter has room for the whole chain.
func (lw *Meeting) NextChainPage(m *mail.Mail) []byte {
	switch {
	case m.Letter == nil || m.Purpose != format.Dismissal || m.Sender == nil:
		return nil
	case lw.peers.Get(m.Sender.ID) == nil:
		return lw.nextForDismissed(m)
	case m.Want != nil:
		return lw.chainPageFor(m, false)
	}
	return lw.largeRollFor(m)
}

// largeRollFor returns the roll in force for a peer that takes this device to be out, if no other letter has room for it.
func (lw *Meeting) largeRollFor(m *mail.Mail) []byte {
	rolls, p := lw.trust.Roster().Rolls(), lw.peers.Get(m.Sender.ID)
	if len(rolls) != 1 || trust.ActSize(rolls[0]) <= chainLimit || !lw.trust.Self().Paired() || p == nil || lw.peers.Confirmed(p, rolls[0]) {
		return nil
	}
	return lw.envelopes.Seal(lw.replica.Enclose(new(format.Letter), rolls, nil), m.Key)
}

// nextForDismissed answers a member that is out, and could not check its dismissal. The end of the chain comes
// with the dismissal, since a reader that had stored it would take this device for a peer, and ask no more.
func (lw *Meeting) nextForDismissed(m *mail.Mail) []byte {
	if !asksForBarePage(m) || m.Sender.Paired() || !lw.gate.MeetsStrangers() {
		return nil
	}
	held := lw.heldBy(m)
	if len(lw.chainPagesPast(0, held, 2, true)) > 1 {
		return lw.chainPageFor(m, true)
	}
	rest := lw.trust.Roster().ChainSince(lw.trust.Self(), held)
	return lw.envelopes.Seal(lw.withRemovals(rest, lw.gate.RemovalsAgainst(m), UrgentLimit, held), m.Key)
}

func asksForBarePage(m *mail.Mail) bool { return m.Want != nil && m.Serial == takesBare }

// heldBy returns the test of whether the sender of a request for a page has an admission.
func (lw *Meeting) heldBy(m *mail.Mail) func(*format.Revision) bool {
	held := map[*format.Revision]bool{}
	isHeld := func(a *format.Revision) bool { return held[a] }
	for _, h := range m.Want {
		if a := lw.trust.Get(h); a != nil && peers.Vouches(a.Revision) {
			for _, earlier := range lw.trust.Roster().LeadingTo(isHeld, a.Revision) {
				held[earlier] = true
			}
		}
	}
	return isHeld
}

func (lw *Meeting) chainPageFor(m *mail.Mail, bare bool) []byte {
	if pages := lw.chainPagesPast(fewActs, lw.heldBy(m), 1, bare); pages != nil {
		return lw.envelopes.Seal(pages[0], m.Key)
	}
	return nil
}

// ChainPages returns what must go ahead of letters to readers that cannot ask, if those have no room for it.
func (lw *Meeting) ChainPages(readers []*peers.Peer) []*format.Letter {
	confirmed := func(a *format.Revision) bool {
		return !slices.ContainsFunc(readers, func(p *peers.Peer) bool { return p.MayLackUs() || !lw.peers.Confirmed(p, a) })
	}
	return lw.chainPagesPast(chainLimit, confirmed, format.MaxMembers, false)
}

// chainPagesPast splits this device's chain after what is held, oldest first, unless all of it fits in some room. Each admission comes
// with the removal of its signer or of the keys that it replaces, or the reader would take every device of the chain for a peer.
func (lw *Meeting) chainPagesPast(room int, held func(*format.Revision) bool, most int, bare bool) (pages []*format.Letter) {
	roster := lw.trust.Roster()
	if whole := roster.Chain(lw.trust.Self()); len(Within(whole, trust.ActSize, room)) == len(whole) {
		return nil
	}
	ending := func(a *format.Revision) []*format.Revision {
		of := cmp.Or(roster.Predecessor(a), roster.Get(a.Author)).Removals
		return of[:min(len(of), 1)]
	}
	size := func(a *format.Revision) int {
		if of := ending(a); len(of) > 0 && of[0].Kind == format.Remove {
			return trust.ActSize(a) + trust.ActSize(of[0])
		}
		return trust.ActSize(a)
	}
	const pageRoom = 2*chainLimit + UrgentLimit
	for rest := roster.ChainSince(lw.trust.Self(), held); len(rest) > 0 && len(pages) < most; {
		page := Page(rest[:min(len(rest), mail.MaxTrial/2)], size, pageRoom)
		rest = rest[len(page):]
		var removals []*format.Revision
		for _, a := range page {
			if of := ending(a); len(of) > 0 && !slices.Contains(removals, of[0]) {
				removals = append(removals, of[0])
			}
		}
		if removals = Within(removals, trust.ActSize, pageRoom); bare {
			for i, a := range removals {
				removals[i] = withoutAddress(a)
			}
		}
		pages = append(pages, lw.replica.Enclose(&format.Letter{Serial: uint64(len(pages) + 1)}, slices.Concat(page, removals), nil))
	}
	return pages
}

// NoteChainEnd remembers the last admission of a page, and reports whether that is another than before.
func (lw *Meeting) NoteChainEnd(admission format.Hash) (moved bool) {
	moved = lw.state.ChainEnd == nil || *lw.state.ChainEnd != admission
	lw.state.ChainEnd = &admission
	return moved
}
