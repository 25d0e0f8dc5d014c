package letters

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// An outsider is a stranger whose own admissions show that it is not paired, such as a stolen device under new keys.
// Those are not stored, or a thief could fill the roster. A device that was paired later cannot open the outsider's
// deposit, and would wait to meet it. So whoever can open it names the key to its peers.
//
// That word only ends the waiting: the stranger is still answered, and counts once its admission is known. It is passed
// on once and no further, so that a liar's word cannot circle among the others after he is removed.

// outsiderLife is how long a deposit lasts, and a reader then waits for its writer.
const outsiderLife = 2 * wire.Retention

// NoteOutsider follows a letter whose sender is not paired in a roster that has the letter's admissions.
func (sl *Strangers) NoteOutsider(m *mail.Mail, roster *membership.Roster, sender *membership.Member) {
	// One that is listed waits for the owner's word, and may have the owner's edits.
	if sender == nil || !sl.gate.MeetsStrangers() || len(roster.Against(sender)) == 0 || sl.Find(sender.ID) != nil {
		return
	}
	maps.DeleteFunc(sl.state.Outsiders, func(_ format.PublicKey, at int64) bool { return sl.local.Since(at).Abs() >= outsiderLife })
	_, noted := sl.state.Outsiders[m.Key]
	if !noted && len(sl.state.Outsiders) >= format.MaxOutsiders {
		return
	}
	if sl.state.Outsiders == nil {
		sl.state.Outsiders = map[format.PublicKey]int64{}
	}
	sl.state.Outsiders[m.Key], m.NewOutsider = sl.local.Wall, !noted
	sl.tx.MarkIf(!noted, txn.State) // Its slot is not read again.
	sl.observer.Unsaved(false)
}

// Outsiders returns what this device's letters say of them, or nil.
func (sl *Strangers) Outsiders() *format.Outsiders {
	var seen, told []format.Digest
	for key, at := range sl.state.Outsiders {
		if sl.local.Since(at).Abs() < outsiderLife && sl.trust.Roster().ByLinkKey(key, format.DeviceID{}) == nil {
			seen = append(seen, peers.OutsiderName(key))
		}
	}
	slices.SortFunc(seen, func(a, b format.Digest) int { return slices.Compare(a[:], b[:]) })
	for _, p := range sl.peers.All() {
		for _, name := range p.Outsiders.Seen {
			if len(told) < format.MaxOutsiders && !slices.Contains(seen, name) && !slices.Contains(told, name) {
				told = append(told, name)
			}
		}
	}
	if seen == nil && told == nil {
		return nil
	}
	return &format.Outsiders{Seen: seen, Told: told}
}

// TakeOutsiders keeps what a peer's latest letter says of them.
func (sl *Strangers) TakeOutsiders(p *peers.Peer, m *mail.Mail) {
	var said format.Outsiders
	if m.Outsiders != nil {
		said = *m.Outsiders
	}
	same := slices.Equal(said.Seen, p.Outsiders.Seen) && slices.Equal(said.Told, p.Outsiders.Told)
	if !same && m.Stated != nil && m.Stated.Counter == p.Stated.Counter {
		p.SetOutsiders(said)
		sl.tx.Mark(txn.State | txn.Status)
	}
}
