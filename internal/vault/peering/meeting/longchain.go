package meeting

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// A letter has room only for the end of its sender's chain of admissions. A device that has slept through more
// cannot check that end, so it says in its dismissal which admissions it has, and is sent the next page of the chain.
// It stores from such a page only what counts by its own roster, so the page's sender need not be trusted.

// chainMarks names stored admissions from which a chain may go on: the end of the last page, and those of the paired devices.
// It names the rolls in force too.
func (lw *Writer) chainMarks() (marks []format.Hash) {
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
func (lw *Writer) AskForChain(key format.PublicKey) []byte {
	return lw.dismissal(key, nil, lw.chainMarks())
}

// NextChainPage answers a peer's dismissal that asks for one, or sends a roll that no letter has room for. It returns nil if any letter has room for the whole chain.
func (lw *Writer) NextChainPage(m *mail.Mail) []byte {
	if m.Letter == nil || m.Purpose != format.Dismissal || m.Sender == nil || lw.peers.Get(m.Sender.ID) == nil {
		return nil
	}
	if m.Want != nil {
		return lw.chainPageFor(m)
	}
	// The peer takes this device to be out, and may lack the roll that says otherwise.
	if rolls := lw.trust.Roster().Rolls(); len(rolls) == 1 && trust.ActSize(rolls[0]) > offers.ChainLimit && lw.trust.Self().Paired() && !lw.peers.Confirmed(lw.peers.Get(m.Sender.ID), rolls[0]) {
		return lw.envelopes.Seal(lw.replica.Enclose(new(format.Letter), rolls, nil), m.Key)
	}
	return nil
}

func (lw *Writer) chainPageFor(m *mail.Mail) []byte {
	held := map[*format.Revision]bool{}
	isHeld := func(a *format.Revision) bool { return held[a] }
	for _, h := range m.Want {
		if a := lw.trust.Get(h); a != nil && peers.Vouches(a.Revision) {
			for _, earlier := range lw.trust.Roster().LeadingTo(isHeld, a.Revision) {
				held[earlier] = true
			}
		}
	}
	if pages := lw.chainPagesPast(offers.FewActs, isHeld, 1); pages != nil {
		return lw.envelopes.Seal(pages[0], m.Key)
	}
	return nil
}

// ChainPages returns what must go ahead of letters to readers that cannot ask, if those have no room for it.
func (lw *Writer) ChainPages(readers []*peers.Peer) []*format.Letter {
	confirmed := func(a *format.Revision) bool {
		return !slices.ContainsFunc(readers, func(p *peers.Peer) bool { return p.Stranger || !lw.peers.Confirmed(p, a) })
	}
	return lw.chainPages(confirmed, format.MaxMembers)
}

// chainPages splits this device's chain after what is held, oldest first. Each admission comes with the
// removals of its signer or of the keys that it replaces, or the reader would take every device of the chain for a peer.
func (lw *Writer) chainPages(held func(*format.Revision) bool, most int) []*format.Letter {
	return lw.chainPagesPast(offers.ChainLimit, held, most)
}

// chainPagesPast is chainPages for readers of letters that have so much room for the chain.
func (lw *Writer) chainPagesPast(room int, held func(*format.Revision) bool, most int) (pages []*format.Letter) {
	if whole := lw.trust.Roster().Chain(lw.trust.Self()); len(offers.Within(whole, trust.ActSize, room)) == len(whole) {
		return nil
	}
	for rest := lw.trust.Roster().ChainSince(lw.trust.Self(), held); len(rest) > 0 && len(pages) < most; {
		page := offers.Page(rest[:min(len(rest), mail.MaxTrial/2)], trust.ActSize, 2*offers.ChainLimit)
		rest = rest[len(page):]
		var removals []*format.Revision
		for _, a := range page {
			if of := cmp.Or(lw.trust.Roster().Predecessor(a), lw.trust.Roster().Get(a.Author)).Removals; len(of) > 0 && of[0].Whole() && !slices.Contains(removals, of[0]) {
				removals = append(removals, of[0])
			}
		}
		letter := &format.Letter{Serial: uint64(len(pages) + 1)}
		pages = append(pages, lw.replica.Enclose(letter, slices.Concat(page, offers.Within(removals, trust.ActSize, offers.UrgentLimit)), nil))
	}
	return pages
}

// NoteChainEnd remembers the last admission of a page, and reports whether that is another than before.
func (lw *Writer) NoteChainEnd(admission format.Hash) (moved bool) {
	moved = lw.state.ChainEnd == nil || *lw.state.ChainEnd != admission
	lw.state.ChainEnd = &admission
	return moved
}
