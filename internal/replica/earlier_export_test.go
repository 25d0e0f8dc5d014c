package replica

import (
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
)

// Stores still hold the acts of releases that went by clocks, so tests need to sign such acts.

// RemoveAsEarlier signs a removal that is not marked as exact, and repeats some others.
func (r *Replica) RemoveAsEarlier(id format.DeviceID, repeats ...format.Hash) error {
	r.Tick()
	op := &format.Op{Cuts: []format.Cut{r.cutOf(id)}, Repeats: repeats, After: hashesOf(r.roster.Heads(format.Remove, (*format.Revision).Whole))}
	secret := crypt.NewSecret(r.cfg.Rand)
	if _, err := r.write(r.asSelf(), format.Header{Kind: format.Remove, Op: op}, secret[:]); err != nil {
		return err
	}
	return r.shareKeys(true)
}

// KeepAsEarlier answers a device's removals with a keep for all that is stored of it, as if that had come in time.
func (r *Replica) KeepAsEarlier(id format.DeviceID) error {
	op := &format.Op{Cuts: []format.Cut{{Device: id, Tips: slices.Clone(r.tipsToCut(id))}}, After: hashesOf(r.roster.Get(id).Removals)}
	_, err := r.write(r.asSelf(), format.Header{Kind: format.Keep, Op: op}, nil)
	return err
}
