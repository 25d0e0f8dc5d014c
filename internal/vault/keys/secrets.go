package keys

import (
	"bytes"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// SecretKeys returns the keys of the Meta table under which the device's own secrets lie.
func SecretKeys() [][]byte { return [][]byte{IdentityKey, keyedAuthorKey} }

// IsSecret reports whether an entry is one of those.
func IsSecret(w kv.Write) bool { return isIdentity(w) || IsUnlockKey(w) }

// IsUnlockKey reports whether an entry is the one that the unlock key opens.
func IsUnlockKey(w kv.Write) bool { return w.Table == kv.Meta && bytes.Equal(w.Key, keyedAuthorKey) }

// ErrLost says that damage has taken the device's own keys.
var ErrLost = fmt.Errorf("%w: this device's keys are lost, so only a recovery with the paper key can open it", kv.ErrDamaged)

// lostLink stands for a link key that no keystore can unwrap.
var lostLink = []byte("lost")

// LostIdentity returns what to store for a device whose keys are lost.
func LostIdentity(self Identity) kv.Write {
	return kv.Write{Table: kv.Meta, Key: IdentityKey, Value: format.Encode(&storedIdentity{self, lostLink})}
}
