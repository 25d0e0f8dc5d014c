package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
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
	r.state.Strangers = others[max(len(others)-maxStrangers, 0):]
	r.tx.Mark(txn.State)
	return true
}

// Introduction returns the envelope that shows those writers who this device is, or nil. Any past member can make up
// such a key, so it has no chain pages: their removals hold the vault's addresses.
// Peers can open it too, since a reader stops at the first envelope that is not for it.
func (r *Replica) Introduction() []byte {
	r.state.Strangers = slices.DeleteFunc(r.state.Strangers, func(key format.PublicKey) bool {
		return r.trust.Roster().ByLinkKey(key, format.DeviceID{}) != nil
	})
	if len(r.state.Strangers) == 0 {
		return nil
	}
	chain, _ := r.trust.ChainEnd(r.trust.Self(), func(*format.Revision) bool { return false }, chainLimit)
	letter := new(format.Letter)
	if len(chain) < len(r.trust.Roster().Chain(r.trust.Self())) {
		letter.Serial = 1 // As a page it does not stop a peer that needs the pages behind it.
	}
	readers := slices.Clone(r.state.Strangers)
	for _, p := range r.peers.All() {
		readers = append(readers, p.LinkDH)
	}
	return r.Seal(r.Enclose(letter, chain, nil), readers...)
}
