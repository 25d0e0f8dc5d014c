package keys

import (
	"bytes"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// IdentityKey is where the Meta table holds the Identity.
var IdentityKey = []byte("identity")

// Identity is who this device is.
type Identity struct {
	Vault   format.Hash     `cbor:"1,keyasint"`
	Device  format.DeviceID `cbor:"2,keyasint"`
	Link    crypt.Secret    `cbor:"3,keyasint"`
	Wrapped crypt.Wrapped   `cbor:"4,keyasint"`
}

// ForBackup returns an entry of the store without this device's keys. It reports false if nothing of the entry is left.
func ForBackup(w kv.Write) (_ kv.Write, keep bool, _ error) {
	switch {
	case w.Table == kv.Meta && bytes.Equal(w.Key, keyedAuthorKey):
		return kv.Write{}, false, nil
	case isIdentity(w):
		var self Identity
		if format.DecodeStored(w.Value, &self) != nil {
			return kv.Write{}, false, kv.ErrDamaged
		}
		w.Value = format.Encode(&Identity{Vault: self.Vault, Device: self.Device})
	}
	return w, true, nil
}
