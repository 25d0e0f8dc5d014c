package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// noteRelease keeps the name of the program that a peer runs, from a letter with its latest statement.
// It is only the peer's word, for the owner to read.
func (r *Replica) noteRelease(p *Peer, m *Mail) {
	latest := m.Stated != nil && m.Stated.Counter == p.Stated.Counter
	if latest && m.Release != p.Release && format.CheckName(m.Release) == nil {
		p.Release = m.Release
		r.tx.Mark(txn.Status)
		r.cfg.Observer.Unsaved(true)
	}
}
