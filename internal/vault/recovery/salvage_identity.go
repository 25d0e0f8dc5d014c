package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
)

// SalvageIdentity returns whose a store is. If its keys are lost, it works that out from the history, and stores an identity that will do for a recovery.
func SalvageIdentity(d SalvageDisk) (keys.Identity, error) {
	data, err := d.Get(kv.Meta, keys.IdentityKey)
	if self, ok := decoded[keys.Identity](data); ok || err != nil {
		return self, err
	}
	// The vault is not known yet, so of these revisions' hashes only that of the genesis is right.
	m := &mender{disk: d}
	if err := errors.Join(m.revisions(kv.Acts, &m.acts), m.revisions(kv.Log, &m.log)); err != nil {
		return keys.Identity{}, err
	}
	all := slices.Concat(m.acts, m.log)
	slices.SortStableFunc(all, func(a, b *revision) int { return cmp.Compare(a.pos, b.pos) })
	first := slices.IndexFunc(all, func(r *revision) bool { return r.Kind == format.Genesis })
	if first < 0 {
		return keys.Identity{}, fmt.Errorf("%w: nothing says whose it is", kv.ErrDamaged)
	}
	self := keys.Identity{Vault: all[first].Hash, Device: lastOwner(all[first], all)}
	return self, d.Commit([]kv.Write{keys.LostIdentity(self)})
}

// lastOwner follows a folder through its identities. It began as the founder, or as the last device in its welcome, which
// was stored together with the genesis. It took new keys by an admission that it stored at the moment of signing.
func lastOwner(genesis *revision, inOrder []*revision) format.DeviceID {
	owner, admitted := genesis.Author, map[format.DeviceID]bool{}
	for _, r := range inOrder {
		if r.entry.Local && !r.Kind.IsAct() { // The paper key signs only acts.
			owner = r.Author
		}
		if r.Kind != format.Admit || admitted[r.Op.Device.ID()] {
			continue
		}
		admitted[r.Op.Device.ID()] = true
		newKeys := r.Author == genesis.Op.Paper.ID() || r.Author == owner && r.Op.Renewal != 0
		if r.entry.Stored == genesis.entry.Stored || newKeys && r.entry.Stored == r.Time {
			owner = r.Op.Device.ID()
		}
	}
	return owner
}
