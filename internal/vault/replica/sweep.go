package replica

import (
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Inform tells some records what the drafts that erase must know of the other devices.
func (r *Replica) Inform(s *records.State) {
	s.Revocable, s.Agreed, s.Unconfirmed = r.Revocable, r.Agreed, r.unconfirmed
}

// unconfirmed names the paired devices whose statements do not show an edit, or show others that are not here.
// A device that is no longer paired can get no confirmation, and so waits for none.
func (r *Replica) unconfirmed(o records.Origin) (names []string) {
	if self := r.Self(); self == nil || !self.Paired() || r.Agreed(o) {
		return nil
	}
	for _, p := range r.peers.All() {
		if frontier := r.peers.Acknowledged(p); !r.local.Graph.Under(frontier).Has(records.RefOf(o)) || !r.local.Graph.HoldsAll(p.Frontier) {
			names = append(names, r.Roster().Get(p.ID).Name)
		}
	}
	return names
}

// Agreed reports whether an edit has been erased, so that all members had it and no removal can hold it.
func (r *Replica) Agreed(o records.Origin) bool { return o.Seq <= r.local.Graph.Floor(o.Author) }

// Revocable reports whether a removal could yet hold an edit, and not this device's next one.
func (r *Replica) Revocable(o records.Origin) bool { return o.Author != r.local.ID && !r.Agreed(o) }

// sweep erases the copies that were made of a value while it was being purged.
func (r *Replica) sweep() error {
	if !r.current.Merged() || r.Retiring() { // Its heir sweeps too.
		return nil
	}
	draft, err := edit.Sweep(r.current.State(), r.local.Wall, r.cfg.Rand, r.Agreed)
	if err == nil {
		_, err = r.Save(draft)
	}
	return err
}
