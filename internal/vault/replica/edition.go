package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/servers"
)

// TakeEdition moves the vault to a later edition of its list, or says why that does not follow.
func (r *Replica) TakeEdition(list *serverlist.List) error {
	before := r.editions.Servers()
	if err := r.editions.Follow(list); err != nil {
		return err
	}
	r.places.NoteEdition(before)
	r.wanted.TakeStock()
	r.cfg.Observer.RosterChanged(nil)
	r.advanced()
	return nil
}

// AskPeersFor follows a fetch. Peers are asked for those of some editions that it has not brought.
func (r *Replica) AskPeersFor(ids []format.Hash) {
	if ids != nil {
		r.editions.Asked(ids)
		r.wanted.WantEditions()
	}
}

// takePackedEdition takes an edition that has come in place of a chunk, and reports whether it was one that is wanted.
func (r *Replica) takePackedEdition(m *Mail, data []byte) bool {
	wanted := r.wanted.AwaitedEditions()
	if wanted == nil || m.HadEdition || !serverlist.IsPacked(data) {
		return false
	}
	m.HadEdition = true // A peer has only one to give, and each can unpack to a thousand times its size.
	list, err := serverlist.Unpack(data)
	if err != nil {
		return false
	}
	asked := slices.DeleteFunc(servers.EditionIDs(list), func(id format.Hash) bool { return !slices.Contains(wanted, id) })
	if len(asked) == 0 {
		return false
	}
	if err := r.TakeEdition(list); err != nil {
		if !errors.Is(err, serverlist.ErrOlder) {
			m.Refuse(err)
		}
		r.editions.Refuse(asked)
		r.wanted.TakeStock()
	}
	return true
}
