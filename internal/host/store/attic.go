package store

import (
	"errors"
	"os"
	"strings"

	"keystead.example/keystead/internal/host/storage"
)

// AddToAttic makes an attic file whole and durable.
func (f *Folder) AddToAttic(name string, data []byte) error {
	return f.write(storage.AtticFileName(name), func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// AtticRoom returns how large a new attic file may be.
func (f *Folder) AtticRoom() int64 { return f.Space(f.dir).ForAttic() }

// Attic lists the names of the attic's files, oldest first.
func (f *Folder) Attic() (names []string, err error) {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		if storage.IsAtticFile(e.Name()) {
			names = append(names, strings.TrimPrefix(e.Name(), storage.AtticPrefix))
		}
	}
	return names, err
}

// ReadAttic returns the contents of an attic file.
func (f *Folder) ReadAttic(name string) ([]byte, error) {
	return os.ReadFile(f.path(storage.AtticFileName(name)))
}

// RemoveFromAttic deletes attic files, if they are there, so that a power cut does not bring them back.
func (f *Folder) RemoveFromAttic(names ...string) (err error) {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		err = errors.Join(err, f.discard(storage.AtticFileName(name)))
	}
	return errors.Join(err, f.flushDir(f.dir))
}

// RemoveKept deletes the earlier stores and backups that have been set aside, however young.
func (f *Folder) RemoveKept() error {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		if storage.IsKept(e.Name()) {
			err = errors.Join(err, os.Remove(f.path(e.Name())))
		}
	}
	return errors.Join(err, f.DropOld())
}
