package store

import (
	"errors"
	"os"
	"slices"

	"keystead.example/keystead/internal/host/storage"
)

// erasingName is what the vault's file is called while the folder is being erased. From that rename on there is no vault, and
// whoever locks the folder next deletes what is left. So no crash leaves part of a store, which would pass for a restored one.
const erasingName = "keystead-vault.erasing"

// Erase implements storage.Folder.
func (f *Folder) Erase() error {
	f.interruptRewrite()
	if err := f.rename(fileName, erasingName); err != nil {
		return err
	}
	return f.finishErasing()
}

// finishErasing deletes only the store's own files, since the owner may have named a folder that has others.
func (f *Folder) finishErasing() error {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		if name := e.Name(); isStoreFile(name) || slices.Contains([]string{partialName, nextDir, leavingDir, oldDir}, name) {
			err = errors.Join(err, os.RemoveAll(f.path(name)))
		}
	}
	if err := errors.Join(err, f.flushNames()); err != nil {
		return err
	}
	return errors.Join(f.discard(erasingName), f.flushNames())
}

// wasCutShort reports whether an Erase has begun and not ended.
func (f *Folder) wasCutShort() bool { return f.has(erasingName) && !f.HasVault() }

func isStoreFile(name string) bool {
	return slices.Contains([]string{fileName, stagedName, tailName}, name) || storage.IsAtticFile(name) || storage.IsKept(name)
}
