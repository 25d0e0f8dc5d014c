package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

// A folder changes to another vault by one rename. The new vault is first made whole in a folder of its own, so until
// then nothing has changed, and from then on nothing is missing.
const (
	nextDir    = storage.NextDir
	leavingDir = "move-leaving"
	oldDir     = storage.OldDir
)

// NextDir returns where to make the vault that is to take this one's place. The next Open deletes what is left there.
func (f *Folder) NextDir() (string, error) { return f.path(nextDir), f.SettleMove() }

// Supplant closes both stores, and makes the successor, which is in NextDir, the folder's vault. This one stays in OldDir.
// After ErrMaybeSaved the folder has either vault, and after any other error this one.
func (s *Store) Supplant(successor storage.Store) error {
	f, next := s.folder, successor.(*Store)
	if err := errors.Join(next.seal(), s.seal()); err != nil {
		return err
	}
	next.tail.close()
	ours, err := f.Attic()
	theirs, nextErr := next.folder.Attic()
	if err := errors.Join(err, nextErr, next.folder.Unlock(), os.Mkdir(f.path(leavingDir), 0o700)); err != nil {
		return err
	}
	err = f.duplicate(fileName, filepath.Join(leavingDir, fileName))
	for _, name := range ours {
		err = errors.Join(err, f.duplicate(storage.AtticFileName(name), filepath.Join(leavingDir, storage.AtticFileName(name))))
	}
	for _, name := range theirs { // SettleMove deletes those of the vault that does not end up here.
		err = errors.Join(err, f.duplicate(filepath.Join(nextDir, storage.AtticFileName(name)), storage.AtticFileName(name)))
	}
	if err := errors.Join(err, f.flushDir(f.path(leavingDir))); err != nil {
		return err
	}
	if err := f.rename(filepath.Join(nextDir, fileName), fileName); err != nil {
		return fmt.Errorf("%w: %w", storage.ErrMaybeSaved, err)
	}
	_ = f.SettleMove() // The next Open tries again.
	return nil
}

// SettleMove finishes a move that got as far as its rename, and clears away any other.
func (f *Folder) SettleMove() (err error) {
	switch {
	case !f.has(nextDir):
		return nil
	case f.has(filepath.Join(nextDir, fileName)):
		err = errors.Join(f.removeAtticOf(nextDir), os.RemoveAll(f.path(leavingDir)))
	case f.has(leavingDir):
		if err = errors.Join(f.removeAtticOf(leavingDir), f.moveDamagedTo(leavingDir), f.moveOldTo(leavingDir)); err == nil {
			err = f.rename(leavingDir, oldDir)
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(f.path(nextDir))
}

// moveOldTo hands OldDir, if there is one, to the vault that is being left.
func (f *Folder) moveOldTo(dir string) error {
	if !f.has(oldDir) {
		return nil
	}
	return errors.Join(f.rename(oldDir, filepath.Join(dir, oldDir)), f.flushDir(f.path(dir)))
}

// removeAtticOf takes out of this folder's attic the files that a folder within it has, which are sealed to another paper key.
func (f *Folder) removeAtticOf(dir string) error {
	names, err := (&Folder{dir: f.path(dir)}).Attic()
	if err != nil {
		return err
	}
	return f.RemoveFromAttic(names...)
}

func (f *Folder) has(name string) bool {
	_, err := os.Lstat(f.path(name))
	return err == nil
}

// OldDir returns the folder with the vault that this one has left, or "" if that is not kept. It opens only for reading:
// whatever was saved or confirmed there would go with it.
func (f *Folder) OldDir() string {
	if !f.has(oldDir) {
		return ""
	}
	return f.path(oldDir)
}

// IsNext reports whether the folder is another's NextDir.
func (f *Folder) IsNext() bool { return isInsideVault(f.dir, nextDir) }

// isInsideVault reports whether a folder lies in a vault's own, under a name.
func isInsideVault(dir, name string) bool {
	above := dir + string(filepath.Separator) + ".." + string(filepath.Separator) // Join would not follow a link.
	own, err := os.Stat(dir)
	named, nameErr := os.Lstat(above + name)
	_, vaultErr := os.Lstat(above + fileName)
	return errors.Join(err, nameErr, vaultErr) == nil && os.SameFile(own, named)
}

// AmendOld is AmendEarlier for each store in OldDir.
func (f *Folder) AmendOld(plan func(kv.Disk) ([]kv.Write, error)) (results []error) {
	for dir := oldDir; f.has(dir); dir = filepath.Join(dir, oldDir) {
		results = append(results, f.AmendEarlier(filepath.Join(dir, fileName), plan))
	}
	return results
}

// DropOld deletes OldDir, durably.
func (f *Folder) DropOld() error {
	if !f.has(oldDir) {
		return nil
	}
	return errors.Join(os.RemoveAll(f.path(oldDir)), f.flushNames())
}
