package replica

import "keystead.example/keystead/internal/proto/crypt"

// TicketKey seals the device's tickets for servers. It changes whenever another may have come by them:
// with a removal, with new keys, and when the folder turns out to be restored or copied.
func (r *Replica) TicketKey() crypt.Secret {
	place, _ := r.Rendezvous()
	standing := []byte{r.state.Copy.Lane, 0}
	if r.IsRestored() {
		standing[1] = 1
	}
	return r.link.Seed.Derive("tickets", place[:], standing)
}
