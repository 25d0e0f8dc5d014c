package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/trust"
)

// Stores still hold the acts of releases that went by clocks, so tests need to sign such acts.

// RemoveAsEarlier signs a removal that is not marked as exact, and repeats some others.
func (r *Replica) RemoveAsEarlier(id format.DeviceID, repeats ...format.Hash) error {
	r.Tick()
	op := &format.Op{Cuts: []format.Cut{r.removals.CutOf(id)}, Repeats: repeats, After: trust.HashesOf(r.trust.Roster().Heads(format.Remove, (*format.Revision).Whole))}
	secret := crypt.NewSecret(r.cfg.Rand)
	if _, err := r.write(r.asSelf(), format.Header{Kind: format.Remove, Op: op}, secret[:]); err != nil {
		return err
	}
	return r.shareKeys(true)
}

// KeepAsEarlier answers a device's removals with a keep for all that is stored of it, as if that had come in time.
func (r *Replica) KeepAsEarlier(id format.DeviceID) error {
	op := &format.Op{Cuts: []format.Cut{{Device: id, Tips: slices.Clone(r.lineage.TipsToCut(id))}}, After: trust.HashesOf(r.trust.Roster().Get(id).Removals)}
	_, err := r.write(r.asSelf(), format.Header{Kind: format.Keep, Op: op}, nil)
	return err
}

// RecoverAsEarlier recovers without a roll, and keeps the other devices.
func (r *Replica) RecoverAsEarlier(paper, d *crypt.Device) error {
	w, err := r.asPaper(paper)
	if err != nil {
		return err
	}
	old, admission := r.local.ID, new(format.Op)
	if !r.local.Backup && r.trust.Self().Paired() {
		admission.Target = new(old)
	}
	r.setUnlocked(unlocked{keys: keys.NewRing(r.self.Vault, nil)})
	r.keys.OpenGrants(r.trust.Roster(), w.id, w.author)
	if err = r.succeed(w, d, crypt.Wrapped{}, admission); err == nil && !r.local.Backup {
		err = r.remove(w, format.Op{}, old)
	}
	return errors.Join(err, r.shareKeys(true))
}

// OverruleAsEarlier has the paper key repeat the first stored removal of a device, which voids those that its cut leaves out.
func (r *Replica) OverruleAsEarlier(paper *crypt.Device, id format.DeviceID) error {
	w, err := r.asPaper(paper)
	if err == nil {
		err = r.signRemoval(w, &format.Op{Cuts: []format.Cut{r.trust.Roster().Get(id).Cut()}, Overrules: true})
	}
	return errors.Join(err, r.shareKeys(true))
}

// TakeOverAsEarlier recovers without a roll, and removes all other devices.
func (r *Replica) TakeOverAsEarlier(paper, d *crypt.Device) error {
	w, err := r.asPaper(paper)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(trust.IdsOf(r.strangers.Listed()), func(id format.DeviceID) bool { return id == w.id })
	if err = r.succeed(w, d, crypt.Wrapped{}, new(format.Op)); err != nil {
		return err
	}
	return r.remove(w, format.Op{Takeover: []format.Hash{r.trust.Self().Admission.Hash}}, others...)
}

// Enact stores some acts, whoever has brought them.
func (r *Replica) Enact(acts ...*format.Revision) { r.enact(acts...) }

// StoreAsEarlier stores some acts as a release that reads no roll does: they raise no alarm and end none.
func (r *Replica) StoreAsEarlier(acts ...*format.Revision) {
	for _, a := range acts {
		r.storeAct(a)
	}
	r.state.Layout = oldestLayout
}
