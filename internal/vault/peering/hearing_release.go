package peering

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// NoteRelease keeps the name of the program that a peer runs, from a letter with its latest statement.
// It is only the peer's word, for the owner to read.
func (ls *Listener) NoteRelease(p *peers.Peer, m *mail.Mail) {
	latest := m.Stated != nil && m.Stated.Counter == p.Stated.Counter
	if latest && m.Release != p.Release && format.CheckName(m.Release) == nil {
		p.SetRelease(m.Release)
		ls.tx.Mark(txn.Status)
		ls.observer.Unsaved(true)
	}
}

// NoteHandovers keeps what a letter with a peer's latest statement says of its edition's key.
func (ls *Listener) NoteHandovers(p *peers.Peer, m *mail.Mail) {
	if m.Stated != nil && m.Stated.Counter == p.Stated.Counter && m.Handovers != p.Handovers {
		p.SetHandovers(m.Handovers)
		ls.observer.Unsaved(true)
	}
}
