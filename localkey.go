package keystead

import "keystead.example/keystead/internal/sync/core"

// LocalKey returns 32 bytes with which an app can seal what it notes about records outside the vault. They differ
// for each purpose and device, and change with the device's keys. It fails with ErrLocked until Unlock.
func (v *Vault) LocalKey(purpose string) (key []byte, err error) {
	err = v.driver.View(func(c *core.Core) error {
		author := c.Replica.Author()
		if author == nil {
			return ErrLocked
		}
		secret := author.Seed.Derive("local key", []byte(purpose))
		key = secret[:]
		return nil
	})
	return key, err
}
