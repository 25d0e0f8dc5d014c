package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// Two devices that have each taken new keys since they last met seal their bundles to keys that are gone. Each can
// still tell the other's new link key from an envelope, and shows that key its own admission in the next bundle.

// maxStrangers bounds the keys that are remembered.
const maxStrangers = 8

// NoteStranger remembers the unknown writer of a bundle that is not for this device, and reports whether it is one.
func (r *Replica) NoteStranger(m *Mail) bool {
	if m.Sender != nil {
		return false
	}
	others := slices.DeleteFunc(r.state.Strangers, func(key format.PublicKey) bool { return key == m.Key })
	others = append(others, m.Key)
	r.state.Strangers, r.mustSave = others[max(len(others)-maxStrangers, 0):], true
	return true
}

// Introductions returns the envelopes that show those writers who this device is, and no more than a dismissal would.
// Peers can open them too, since a reader stops at the first envelope that is not for it.
func (r *Replica) Introductions() (envelopes [][]byte) {
	r.state.Strangers = slices.DeleteFunc(r.state.Strangers, func(key format.PublicKey) bool {
		return r.roster.ByLinkKey(key, format.DeviceID{}) != nil
	})
	if len(r.state.Strangers) == 0 {
		return nil
	}
	none := func(*format.Revision) bool { return false }
	chain, _ := r.chainEnd(r.Self(), none, chainLimit)
	readers := slices.Clone(r.state.Strangers)
	for _, p := range r.peers {
		readers = append(readers, p.LinkDH)
	}
	for _, letter := range append(r.chainPages(none, format.MaxMembers), r.Enclose(new(format.Letter), chain, nil)) {
		envelopes = append(envelopes, r.Seal(letter, readers...))
	}
	return envelopes
}
