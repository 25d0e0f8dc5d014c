package replica

import (
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

// A device that has taken new keys cannot open what a peer left for its old ones. The peer
// writes again once it has heard of the change. Until then this device may be behind.

// NoteUnopened notes that a mailbox has a peer's statement which this device cannot open.
func (r *Replica) NoteUnopened(id format.DeviceID, counter uint64) {
	if p := r.peer(id); p != nil && counter > max(p.Unopened, p.Stated.Counter) {
		p.Unopened, p.UnopenedAt, r.out.StatusChanged = counter, r.wall, true
		r.cfg.Observer.Unsaved(true)
	}
}

// NoteUnopenedStranger is NoteUnopened for a writer that is unknown here. It may be any peer under new keys of its own.
func (r *Replica) NoteUnopenedStranger() {
	for _, p := range r.peers {
		if p.Stated.Row(r.id) == nil {
			r.NoteUnopened(p.ID, p.Stated.Counter+1)
		}
	}
}

// leftUnopened reports whether a peer may have changed since the last statement of its that is known here.
// The sign is unproved, so it ends as soon as the peer shows that it knows this device.
func (r *Replica) leftUnopened(p *Peer) bool {
	return p.Stated.Counter != 0 && p.Unopened > p.Stated.Counter && p.Stated.Row(r.id) == nil && r.Since(p.UnopenedAt) < wire.Retention
}
