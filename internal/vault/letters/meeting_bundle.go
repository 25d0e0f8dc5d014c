package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Two devices that have each taken new keys since they last met seal their bundles to keys that are gone. Each can
// still tell the other's new link key from an envelope, and shows that key its own admission in the next bundle.

// maxStrangers bounds the keys that are remembered.
const maxStrangers = 8

// NoteStranger remembers the unknown writer of a bundle that is not for this device, and reports whether it is one.
// A peer that used to know this device has been put back.
func (lw *Meeting) NoteStranger(m *mail.Mail) bool {
	if m.Sender != nil {
		if p := lw.peers.Get(m.Sender.ID); p != nil && p.Stated.Row(lw.local.ID) != nil {
			p.NoteForgetting()
			lw.tx.Mark(txn.State)
		}
		return false
	}
	if n := len(lw.state.Strangers); n > 0 && lw.state.Strangers[n-1] == m.Key {
		return true // Each further envelope of its bundle would cost a write.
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
func (lw *Meeting) Introduction() []byte {
	lw.state.Strangers = slices.DeleteFunc(lw.state.Strangers, func(key format.PublicKey) bool {
		return lw.trust.Roster().ByLinkKey(key, format.DeviceID{}) != nil
	})
	if len(lw.state.Strangers) == 0 {
		return nil
	}
	chain, _ := lw.trust.ChainEnd(lw.trust.Self(), func(*format.Revision) bool { return false }, chainLimit)
	letter := new(format.Letter)
	if len(chain) < len(lw.trust.Roster().Chain(lw.trust.Self())) {
		letter.Serial = 1 // As a page it does not stop a peer that needs the pages behind it.
	}
	return lw.envelopes.Seal(lw.replica.Enclose(letter, chain, nil), lw.bundleReaders()...)
}

// BarePages returns the rest of a chain that is too long for the Introduction, with no addresses. They must follow an
// envelope that is for peers alone: a stranger on an earlier release stops there, and would not store their removals.
func (lw *Meeting) BarePages() (envelopes [][]byte) {
	if len(lw.state.Strangers) == 0 {
		return nil
	}
	for _, page := range lw.chainPagesPast(chainLimit, func(*format.Revision) bool { return false }, format.MaxMembers, true) {
		envelopes = append(envelopes, lw.envelopes.Seal(page, lw.bundleReaders()...))
	}
	return envelopes
}

// unpairedWriter is the writer of a bundle, and the removals that explain why that was refused.
type unpairedWriter struct {
	Key      format.PublicKey `cbor:"1,keyasint"`
	Removals []format.Hash    `cbor:"2,keyasint"`
	At       int64            `cbor:"3,keyasint"`
}

// NoteUnpaired remembers the writer of a bundle that is removed or suspended. With no server, only a bundle can tell it so.
func (lw *Meeting) NoteUnpaired(m *mail.Mail) {
	removals := lw.gate.RemovalsAgainst(m)
	if m.Sender.Paired() || len(removals) == 0 && lw.trust.Roster().Rolls() == nil || lw.gate.HasLooseChain(m) {
		return
	}
	others := slices.DeleteFunc(lw.state.Unpaired, func(w unpairedWriter) bool { return w.Key == m.Key })
	others = append(others, unpairedWriter{m.Key, trust.HashesOf(removals[:min(len(removals), maxStrangers)]), lw.local.Wall})
	lw.state.Unpaired = others[max(len(others)-maxStrangers, 0):]
	lw.tx.Mark(txn.State)
}

// DismissalByBundle returns the envelope that tells those writers why, or nil. Peers can open it too, as they can an Introduction.
func (lw *Meeting) DismissalByBundle() []byte {
	lw.state.Unpaired = slices.DeleteFunc(lw.state.Unpaired, func(w unpairedWriter) bool {
		return lw.trust.Roster().ByLinkKey(w.Key, format.DeviceID{}).Paired() || lw.local.Since(w.At).Abs() >= trust.DismissFor
	})
	var readers []format.PublicKey
	var removals []*format.Revision
	for _, w := range slices.Backward(lw.state.Unpaired) {
		readers = append(readers, w.Key)
		for _, h := range w.Removals {
			if a := lw.trust.Get(h); a != nil {
				removals = append(removals, a.Revision)
			}
		}
	}
	if readers == nil {
		return nil
	}
	return lw.envelopes.Seal(lw.dismissalLetter(removals, chainLimit), append(readers, lw.bundleReaders()...)...)
}

func (lw *Meeting) bundleReaders() []format.PublicKey {
	readers := slices.Clone(lw.state.Strangers)
	for _, peer := range lw.peers.All() {
		readers = append(readers, peer.LinkDH)
	}
	return readers
}
