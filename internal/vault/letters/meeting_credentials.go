package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
)

// Two paired devices may each have been admitted without the other's knowledge. Neither then seals anything to the
// other, and all that each sees is a link key, which any past member can make up. They meet in two steps.
//
// One sends its credentials: a dismissal with a serial, which tells no more than any other. The reader checks the
// admissions in it but stores none, since without the removals it would take the sender's sponsors for peers. If they
// make the sender paired, it answers with what it would put first in a letter to any new peer.

// credentials returns those for the holder of a link key. Nothing says who paired it, so they have the latest removals.
func (lw *Meeting) credentials(key format.PublicKey) []byte {
	letter := lw.dismissalLetter(lw.trust.LatestFirst(slices.DeleteFunc(lw.trust.Roster().Of(format.Remove), lw.trust.IsLongStored)), chainLimit)
	letter.Serial = 1
	return lw.envelopes.Seal(letter, key)
}

// AnswerCredentials returns the answer to a dismissal of an unknown sender's that has a serial, or that asks for a chain page.
// It returns nil if the letter is another, if its sender has not shown that it is paired or must be approved, or if it ends this device's membership.
// A sender whose chain is too long to show that it is paired gets a bare page.
func (lw *Meeting) AnswerCredentials(m *mail.Mail) []byte {
	if !lw.gate.HasCredentials(m) {
		return nil
	}
	_, roster := lw.gate.Trial(m, func(a *format.Revision) bool { return a.Kind != format.Remove && a.Whole() })
	sender := roster.ByLinkKey(m.Key, m.Claimed())
	if sender == nil && asksForBarePage(m) && lw.gate.HasLooseChain(m) && lw.gate.StaysPairedBy(m) {
		return lw.chainPageFor(m, true)
	}
	if !sender.Paired() || sender.Paper || !lw.gate.StaysPairedBy(m) || lw.strangers.SetsAside(roster.Chain(sender), roster) {
		return nil
	}
	if m.Want != nil {
		return lw.chainPageFor(m, false)
	}
	return lw.envelopes.Seal(lw.replica.Enclose(new(format.Letter), lw.offers.UrgentActs([]*peers.Peer{peers.Blank()}), nil), m.Key)
}
