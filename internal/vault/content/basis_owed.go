package content

import "keystead.example/keystead/internal/proto/format"

// Unreserved is what the store held at its upgrade, if a peer may not have seen all of this folder's edits.
type Unreserved struct {
	Pos uint64 `cbor:"1,keyasint"`
	// Seen is, for each of the folder's identities, the number up to which no purge can cross its edits.
	Seen map[format.DeviceID]uint64 `cbor:"2,keyasint"`
}

// A device may have something that the checkpoints in use lack. It owes that to the vault, and may be the last to have it.

// OweGivenUp says whether it has edits that they gave up.
func (bs *Basis) OweGivenUp(owes bool) { bs.owesGivenUp = owes }

// OweOldValues says whether it has old values that they left out.
func (bs *Basis) OweOldValues(owes bool) { bs.owesOldValues = owes }

// OweReserves says which restores may lack their reserves, or with nil that none does.
func (bs *Basis) OweReserves(u *Unreserved) { bs.state.Unreserved = u }
