package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// Two paired devices may each have been admitted without the other's knowledge. Neither then seals anything to the
// other, and all that each sees is a link key, which any past member can make up. They meet in two steps.
//
// One sends its credentials: a dismissal with a serial, which tells no more than any other. The reader checks the
// admissions in it but stores none, since without the removals it would take the sender's sponsors for peers. If they
// make the sender paired, it answers with what it would put first in a letter to any new peer.

// credentials returns those for the holder of a link key. Nothing says who paired it, so they have the latest removals.
func (r *Replica) credentials(key format.PublicKey) []byte {
	letter := r.dismissalLetter(r.trust.LatestFirst(slices.DeleteFunc(r.trust.Roster().Of(format.Remove), r.trust.IsLongStored)), chainLimit)
	letter.Serial = 1
	return r.Seal(letter, key)
}

// IsFromStranger reports whether an envelope's sender is unknown here, and has not sealed it to this device either.
func (m *Mail) IsFromStranger() bool { return m.Sender == nil && m.Letter == nil }

// meetsStrangers reports whether this device has a place in the vault, and knows the members well enough to tell a stranger.
func (r *Replica) meetsStrangers() bool { return r.trust.Self().Paired() && r.state.Joining == nil }

// AnswerCredentials returns the answer to a dismissal of an unknown sender's that has a serial, or that asks for a chain page.
// It returns nil if the letter is another, if its sender has not shown that it is paired or must be approved, or if it ends this device's membership.
func (r *Replica) AnswerCredentials(m *Mail) []byte {
	if !r.HasCredentials(m) {
		return nil
	}
	_, roster := r.trial(m, func(a *format.Revision) bool { return a.Kind != format.Remove && a.Whole() })
	sender := roster.ByLinkKey(m.Key, m.claimed())
	if !sender.Paired() || sender.Paper || !r.staysPairedBy(m) || r.setsAside(roster.Chain(sender), roster) {
		return nil
	}
	if m.Want != nil {
		return r.chainPageFor(m)
	}
	reader := peers.Asker(new(format.SignedStatement), nil)
	reader.Stranger = true
	return r.Seal(r.Enclose(new(format.Letter), r.UrgentActs([]*Peer{reader}), nil), m.Key)
}

// HasCredentials reports whether a letter is one for AnswerCredentials to check.
func (r *Replica) HasCredentials(m *Mail) bool {
	return m.Sender == nil && m.Letter != nil && m.Purpose == format.Dismissal && (m.Serial != 0 || m.Want != nil) && r.meetsStrangers()
}

func (r *Replica) staysPairedBy(m *Mail) bool {
	_, roster := r.trial(m, func(*format.Revision) bool { return true })
	return roster.Get(r.local.ID).Standing() == membership.Paired
}
