package webstore

import (
	"cmp"
	"errors"
	"time"

	"keystead.example/keystead/internal/host/storage"
)

// ready precedes a change of the store's name.
func (s *store) ready() error { return cmp.Or(s.writable(), s.Check()) }

func (s *store) Install() error { return s.install(func(catalog) {}) }

func (s *store) install(first func(catalog)) error {
	if err := s.ready(); err != nil {
		return err
	}
	err := s.folder.edit(Change{If: s.asLeft()}, func(names catalog) error {
		first(names)
		names.rename(s.name, vaultName)
		return nil
	})
	if err == nil {
		s.name = vaultName
	}
	return err
}

func (s *store) Withdraw() error {
	_ = s.Close() // Nothing in it is to be kept.
	if !s.folder.HasVault() {
		return nil
	}
	return s.folder.remove(oneOf(vaultName))
}

func (s *store) Vacate() error {
	if err := s.ready(); err != nil {
		return err
	}
	return s.Close()
}

func (s *store) SetAside(now time.Time) error {
	if err := s.Vacate(); err != nil {
		return err
	}
	return s.folder.edit(Change{If: s.asLeft()}, func(names catalog) error {
		names[storage.KeptName(now, storage.EarlierSuffix)] = s.place
		return nil
	})
}

func (s *store) Supplant(successor storage.Store) error {
	f, next := s.folder, successor.(*store)
	left, err := f.olds()
	if err := errors.Join(err, next.Vacate(), s.Vacate()); err != nil {
		return err
	}
	return f.editAll(Change{If: append(s.asLeft(), next.asLeft()...)}, func(all []catalog) error {
		own, coming, olds := all[0], all[1], all[2:]
		clear(olds[len(olds)-1])
		for i := len(olds) - 1; i > 0; i-- {
			olds[i-1].hand(olds[i], anyName)
		}
		own.hand(olds[0], goesWithVault)
		coming.hand(own, goesWithVault)
		clear(coming)
		return nil
	}, append([]string{f.dir, next.folder.dir}, dirsOf(left)...)...)
}
