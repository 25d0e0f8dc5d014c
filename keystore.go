package keystead

import (
	"cmp"
	"crypto/rand"
	"errors"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/sync/core"
)

// Keystore wraps the link key, with which a device syncs while it is locked, under a key that the
// platform keeps outside the device's folder. A copy of the folder can then not speak for the device.
//
// Its key must work without the owner, since a push may come at any time. Its methods must not call the vault.
type Keystore interface {
	// Wrap encrypts a secret of 64 bytes.
	Wrap(secret []byte) ([]byte, error)
	// Unwrap is the inverse of Wrap.
	Unwrap(wrapped []byte) ([]byte, error)
}

// NewUnlockKey returns a random key with which UnlockWithKey unlocks this device, in place of any earlier
// one. The vault must be unlocked. The key is as good as the passphrase, so keep it only in the
// platform's keystore, behind the owner's fingerprint or face.
//
// The passphrase goes on working, and changing it leaves the key as it is. Renew, Recover and Join end the key.
//
// A device has no such key at first, since only the app can keep one safe. Make one where Argon2id's 64 MiB
// is too much, as in an autofill extension. The time saved was not measured. See journal/apps.md.
func (v *Vault) NewUnlockKey() ([]byte, error) {
	key := crypt.NewSecret(rand.Reader)
	if err := v.do(func(c *core.Core) error { return c.Replica.SetUnlockKey(key) }); err != nil {
		return nil, err
	}
	return key[:], nil
}

// RemoveUnlockKey leaves the passphrase as the only way to unlock this device. It works while locked.
func (v *Vault) RemoveUnlockKey() error {
	return v.do(func(c *core.Core) error { c.Replica.RemoveUnlockKey(); return nil })
}

var errUnlockKey = kindError{errors.New("that key does not unlock this device: use the passphrase"), ErrPassphrase}

// UnlockWithKey is Unlock with a key from NewUnlockKey. It hashes no passphrase, which saves 64 MiB of memory
// and most of the time. A key that is wrong or has ended is an ErrPassphrase.
func (v *Vault) UnlockWithKey(key []byte) error {
	if len(key) != len(crypt.Secret{}) {
		return errUnlockKey
	}
	return v.view(func(c *core.Core) error {
		author, err := c.Replica.AuthorByKey(crypt.Secret(key))
		if author == nil {
			return cmp.Or[error](err, errUnlockKey)
		}
		v.unlockAs(author)
		return nil
	})
}

// unlockAs needs the lock.
func (v *Vault) unlockAs(author *crypt.Author) {
	if v.core.Replica.Author() == nil {
		v.core.Replica.Unlock(author)
		_ = v.flush()
	}
}
