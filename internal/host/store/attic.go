package store

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
)

// The attic is the files in a vault's folder that hold erased history, sealed to the paper key.
const atticPrefix = "attic-"

// AtticFileName returns the name that an attic file has in the folder.
func AtticFileName(name string) string { return atticPrefix + filepath.Base(name) }

// AddToAttic makes an attic file whole and durable.
func (f *Folder) AddToAttic(name string, data []byte) error {
	return f.write(AtticFileName(name), func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// AtticRoom returns how large a new attic file may be. It may take half of what attachments leave for
// records, or a disk that is full of those could never erase a purge.
func (f *Folder) AtticRoom() int64 {
	disk := f.Space(f.dir)
	if disk.Total == 0 {
		return math.MaxInt64
	}
	return max(disk.Free-leastReserve/2, 0)
}

// Attic lists the names of the attic's files, oldest first.
func (f *Folder) Attic() (names []string, err error) {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		if name, ok := strings.CutPrefix(e.Name(), atticPrefix); ok {
			names = append(names, name)
		}
	}
	return names, err
}

// ReadAttic returns the contents of an attic file.
func (f *Folder) ReadAttic(name string) ([]byte, error) {
	return os.ReadFile(f.path(AtticFileName(name)))
}

// RemoveFromAttic deletes attic files, if they are there, so that a power cut does not bring them back.
func (f *Folder) RemoveFromAttic(names ...string) (err error) {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		err = errors.Join(err, f.discard(AtticFileName(name)))
	}
	return errors.Join(err, f.flushDir(f.dir))
}

// RemoveKept deletes the earlier stores and backups that have been set aside, however young.
func (f *Folder) RemoveKept() error {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), keptPrefix) {
			err = errors.Join(err, os.Remove(f.path(e.Name())))
		}
	}
	return errors.Join(err, f.DropOld())
}
