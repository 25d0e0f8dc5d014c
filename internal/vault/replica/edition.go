package replica

import (
	"bytes"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/editions"
)

// TakeEdition moves the vault to a later edition of its list, or says why that does not follow.
func (r *Replica) TakeEdition(list *serverlist.List) error {
	if err := r.editions.Follow(list); err != nil {
		return err
	}
	r.takeStock()
	r.cfg.Observer.RosterChanged(nil)
	r.advanced()
	return nil
}

// noteHandovers keeps what a letter with a peer's latest statement says of its edition's key.
func (r *Replica) noteHandovers(p *Peer, m *Mail) {
	if m.Stated != nil && m.Stated.Counter == p.Stated.Counter && m.Handovers != p.Handovers {
		p.Handovers = m.Handovers
		r.cfg.Observer.Unsaved(true)
	}
}

// AwaitsEditionOf reports whether this device asks for the edition that a peer is on.
func (r *Replica) AwaitsEditionOf(p *Peer) bool {
	return slices.Contains(r.awaitedEditions, editions.EditionID(p.Stated.Edition, 0)) ||
		slices.Contains(r.awaitedEditions, editions.EditionID(p.Stated.Edition, p.Handovers))
}

// wantEditions follows a letter, whose statements may show other editions than before.
func (r *Replica) wantEditions() {
	if !slices.Equal(r.editions.Wanted(), r.awaitedEditions) {
		r.takeStock()
	}
}

// takePackedEdition takes an edition that has come in place of a chunk, and reports whether it was one that is wanted.
func (r *Replica) takePackedEdition(m *Mail, data []byte) bool {
	wanted := r.awaitedEditions
	if wanted == nil || m.hadEdition || !bytes.HasPrefix(data, editions.GzipMagic) {
		return false
	}
	m.hadEdition = true // A peer has only one to give, and each can unpack to a thousand times its size.
	list, err := editions.UnpackList(data)
	if err != nil {
		return false
	}
	asked := slices.DeleteFunc(editions.EditionIDs(list), func(id format.Hash) bool { return !slices.Contains(wanted, id) })
	if len(asked) == 0 {
		return false
	}
	if err := r.TakeEdition(list); err != nil {
		if !errors.Is(err, serverlist.ErrOlder) {
			m.refuse(err)
		}
		r.editions.Refuse(asked)
		r.takeStock()
	}
	return true
}
