package meeting

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/txn"
)

// Two devices that have each taken new keys since they last met seal their bundles to keys that are gone. Each can
// still tell the other's new link key from an envelope, and shows that key its own admission in the next bundle.

// maxStrangers bounds the keys that are remembered.
const maxStrangers = 8

// NoteStranger remembers the unknown writer of a bundle that is not for this device, and reports whether it is one.
func (lw *Writer) NoteStranger(m *mail.Mail) bool {
	if m.Sender != nil {
		return false
	}
	others := slices.DeleteFunc(lw.state.Strangers, func(key format.PublicKey) bool { return key == m.Key })
	others = append(others, m.Key)
	lw.state.Strangers = others[max(len(others)-maxStrangers, 0):]
	lw.tx.Mark(txn.State)
	return true
}

// Introduction returns the envelope that shows those writers who this device is, or nil. Any past member can make up
// such a key, so it has no chain pages: their removals hold the vault's addresses.
// Peers can open it too, since a reader stops at the first envelope that is not for it.
func (lw *Writer) Introduction() []byte {
	lw.state.Strangers = slices.DeleteFunc(lw.state.Strangers, func(key format.PublicKey) bool {
		return lw.trust.Roster().ByLinkKey(key, format.DeviceID{}) != nil
	})
	if len(lw.state.Strangers) == 0 {
		return nil
	}
	chain, _ := lw.trust.ChainEnd(lw.trust.Self(), func(*format.Revision) bool { return false }, offers.ChainLimit)
	letter := new(format.Letter)
	if len(chain) < len(lw.trust.Roster().Chain(lw.trust.Self())) {
		letter.Serial = 1 // As a page it does not stop a peer that needs the pages behind it.
	}
	readers := slices.Clone(lw.state.Strangers)
	for _, p := range lw.peers.All() {
		readers = append(readers, p.LinkDH)
	}
	return lw.envelopes.Seal(lw.replica.Enclose(letter, chain, nil), readers...)
}
