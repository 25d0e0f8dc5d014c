package replica

import (
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Agreed reports whether an edit has been erased, so that all members had it and no removal can hold it.
func (r *Replica) Agreed(o records.Origin) bool { return o.Seq <= r.local.Graph.Floor(o.Author) }

// Revocable reports whether a removal could yet hold an edit, and not this device's next one.
func (r *Replica) Revocable(o records.Origin) bool { return o.Author != r.local.ID && !r.Agreed(o) }

// sweep erases the copies that were made of a value while it was being purged.
func (r *Replica) sweep() error {
	if !r.current.Merged() {
		return nil
	}
	draft, err := edit.Sweep(r.current.State(), r.local.Wall, r.cfg.Rand, r.Agreed)
	if err == nil {
		_, err = r.Save(draft)
	}
	return err
}
