package replica

import (
	"errors"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/trust"
)

// Rename gives a paired device, which may be this one, a name that no other has.
func (r *Replica) Rename(id format.DeviceID, name string) error {
	if err := r.changeable(); err != nil {
		return err
	}
	if err := format.CheckName(name); err != nil {
		return fmt.Errorf("%w name: %w", records.ErrInvalid, err)
	}
	m := r.trust.Roster().Get(id)
	switch {
	case !m.Paired() || m.Paper:
		return errors.New("only a paired device can be renamed")
	case r.local.IsRestored():
		return errNotRefilled // What it signed now would fork its chain.
	}
	if err := r.checkNameIsFree(name, m); err != nil {
		return err
	}
	if m.Name != name {
		if err := r.signRename(m, name); err != nil {
			return err
		}
	}
	r.eraser.ConfirmRenames(trust.HashesOfAll(r.trust.Roster().Renames(m))...) // The owner has just said which device has the name.
	return r.tx.Err()
}

func (r *Replica) signRename(m *membership.Member, name string) error {
	roster, id := r.trust.Roster(), m.ID
	op := &format.Op{Target: &id, Name: name, Generation: 1}
	for _, a := range roster.Renames(m) {
		if roster.Counts(a) {
			op.Generation = max(op.Generation, a.Op.Generation+1)
		}
	}
	if op.Generation > format.MaxCount {
		return errors.New("that device cannot be renamed again: give it a name with `keystead renew --name`")
	}
	_, err := r.sign(format.Header{Kind: format.Rename, Op: op})
	return err
}

// askOfRenames raises the notices that are missing: a rename that came in a welcome or a backup has had none.
func (r *Replica) askOfRenames() {
	if r.askedAs == r.local.ID || r.state.Joining != nil {
		return
	}
	r.askedAs = r.local.ID
	for _, a := range r.trust.Roster().Of(format.Rename) {
		if !r.eraser.IsConfirmed(a) && !r.findings.Any(func(f *findings.Finding) bool { return f.Detail == findings.OfRename(a.Hash) }) {
			r.alarms.AnnounceAct(a)
		}
	}
}
