package store

import (
	"fmt"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/host/storage"
)

// CheckWritable fails with ErrReadOnly for a folder that must not be written, although its permissions may allow it.
func CheckWritable(dir string) error {
	if isInsideVault(dir, oldDir) {
		return fmt.Errorf("%w, since it is the vault that this device has left, and will be deleted", storage.ErrReadOnly)
	}
	return checkOwner(dir)
}

// checkOwner fails with ErrReadOnly if a file that this process made in a vault's folder would belong to
// another user than the vault does, as under sudo. That user could not read it, and would be locked out.
func checkOwner(dir string) error {
	vault, err := os.Stat(filepath.Join(dir, fileName))
	if err != nil || owner(vault) == os.Geteuid() {
		return nil //nolint:nilerr // There is no vault, or opening it will say what is wrong.
	}
	// Memory sticks and some shares show one owner whoever writes, so only a trial tells.
	trial, err := os.CreateTemp(dir, "owner-*")
	if err != nil {
		return nil //nolint:nilerr // No file can be made there.
	}
	defer os.Remove(trial.Name()) //nolint:errcheck // It is empty.
	defer trial.Close()
	if ours, err := trial.Stat(); err == nil && owner(ours) != owner(vault) {
		return fmt.Errorf("%w for this user, since the vault belongs to user %d", storage.ErrReadOnly, owner(vault))
	}
	return nil
}
