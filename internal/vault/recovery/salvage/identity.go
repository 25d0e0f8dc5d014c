package salvage

import (
	"errors"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/keys"
)

// Identity returns whose a store is. If its keys are lost, it goes by the last revision that was written there,
// and stores an identity that will do for a recovery.
func Identity(d Disk) (keys.Identity, error) {
	data, err := d.Get(kv.Meta, keys.IdentityKey)
	if self, ok := decoded[keys.Identity](data); ok || err != nil {
		return self, err
	}
	var entries []local.Entry
	if err := errors.Join(local.ScanInto(d, kv.Acts, &entries), local.ScanInto(d, kv.Log, &entries)); err != nil {
		return keys.Identity{}, err
	}
	var self keys.Identity
	for _, e := range entries {
		rev, err := format.ParseRevision(format.Hash{}, e.Signed)
		if err == nil && rev.Kind == format.Genesis {
			self.Vault = rev.Hash
		}
		if err == nil && e.Local && !rev.Kind.IsAct() { // The paper key signs only acts.
			self.Device = rev.Author
		}
	}
	if self.Vault == (format.Hash{}) || self.Device == (format.DeviceID{}) {
		return self, fmt.Errorf("%w: nothing says whose it is", kv.ErrDamaged)
	}
	return self, d.Commit([]kv.Write{keys.LostIdentity(self)})
}
