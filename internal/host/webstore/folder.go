package webstore

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/kv"
)

// folder implements storage.Folder.
type folder struct {
	db       Backend
	dir      string
	writable bool
	unlock   func() error
	space    func() storage.Space
	lazy     bool
}

func (f *folder) SkipFlushes()                         { f.lazy = true }
func (f *folder) MeasureBy(space func() storage.Space) { f.space = space }

func (f *folder) Unlock() error {
	unlock := f.unlock
	f.writable, f.unlock = false, func() error { return nil }
	return unlock()
}

func (f *folder) HasVault() bool {
	names, err := f.names()
	return err != nil || names[vaultName] != ""
}

// inner returns a folder within this one, which this one's lock covers.
func (f *folder) inner(name string) *folder {
	return &folder{db: f.db, dir: path.Join(f.dir, name), writable: f.writable, space: f.space}
}

// isInsideVault reports whether the folder lies in a vault's own, under a name.
func (f *folder) isInsideVault(name string) bool {
	return path.Base(f.dir) == name && f.inner("..").HasVault()
}

// open reads a store. It returns one even with an error.
func (f *folder) open(name string) (*store, error) {
	s := &store{folder: f, name: name, closed: true}
	names, err := f.names()
	if s.place = names[name]; err != nil {
		return s, err
	} else if s.place == "" {
		return s, fs.ErrNotExist
	}
	if err = s.load(); errors.Is(err, kv.ErrDamaged) {
		// A reader holds no lock, and a store that has just been replaced is gone.
		if now, fault := f.names(); fault == nil && now[name] != s.place {
			return s, storage.ErrChanged
		}
	}
	return s, err
}

func (f *folder) Open() (storage.Store, error) {
	s, err := f.open(vaultName)
	if errors.Is(err, fs.ErrNotExist) {
		return s, kv.ErrNoVault
	} else if err != nil || !f.writable {
		return s, err
	}
	// If either fails, the vault can still be used and the next Open tries again.
	_, _ = f.remove(oneOf(stagedName, partialName)), f.SettleMove()
	return s, s.secure()
}

func (f *folder) Stage() (storage.Store, error) { return f.stage() }

func (f *folder) stage() (*store, error) {
	s := &store{folder: f, name: stagedName, place: newPlace(), contents: newContents()}
	s.stored = s.head.encode()
	return s, f.edit(Change{Put: []Entry{{s.place.headKey(), s.stored}}}, func(names catalog) error {
		names[stagedName] = s.place
		return nil
	})
}

func (f *folder) NextDir() (string, error) { return f.inner(storage.NextDir).dir, f.SettleMove() }
func (f *folder) IsNext() bool             { return f.isInsideVault(storage.NextDir) }

// SettleMove has nothing to finish, since a move is one transaction.
func (f *folder) SettleMove() error { return f.inner(storage.NextDir).remove(anyName) }

// Erase takes one transaction.
func (f *folder) Erase() error {
	olds, err := f.olds()
	if err != nil {
		return err
	}
	return f.editAll(Change{}, func(all []catalog) error {
		for _, names := range all {
			clear(names)
		}
		return nil
	}, append(dirsOf(olds), f.dir, f.inner(storage.NextDir).dir)...)
}

func anyName(string) bool { return true }

func (f *folder) OldDir() string {
	if old := f.inner(storage.OldDir); old.HasVault() {
		return old.dir
	}
	return ""
}

// olds returns OldDir and those within it, the latest first. The last has no vault.
func (f *folder) olds() (olds []*folder, err error) {
	for old := f.inner(storage.OldDir); ; old = old.inner(storage.OldDir) {
		names, err := old.names()
		if olds = append(olds, old); err != nil || names[vaultName] == "" {
			return olds, err
		}
	}
}

func dirsOf(folders []*folder) []string {
	return lists.Map(folders, func(f *folder) string { return f.dir })
}

func (f *folder) AmendOld(plan func(kv.Disk) ([]kv.Write, error)) (results []error) {
	olds, err := f.olds()
	if err != nil {
		return []error{err}
	}
	for _, folder := range olds[:len(olds)-1] {
		old, err := folder.open(vaultName)
		if err == nil {
			err = old.amend(plan)
		}
		results = append(results, err)
	}
	return results
}

// DropOld begins with the innermost, so that a crash leaves none out of sight.
func (f *folder) DropOld() error {
	olds, err := f.olds()
	for _, old := range slices.Backward(olds) {
		if err == nil {
			err = old.remove(anyName)
		}
	}
	return err
}

// goesWithVault picks what a vault's paper key opens, which must not outlast that vault.
func goesWithVault(name string) bool {
	return name == vaultName || strings.HasPrefix(name, storage.AtticPrefix) || strings.HasSuffix(name, storage.DamagedSuffix)
}
