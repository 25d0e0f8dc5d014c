package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"

	"keystead.example/keystead/internal/host/storage"
)

// Check returns ErrReplaced, from then on, once the folder no longer holds what this process
// left there, as after the work of a file-sync tool. Writes would then go to files that no
// restart will read, or into the middle of someone else's.
func (s *Store) Check() error {
	if s.replaced != nil || s.db == nil {
		return s.replaced
	}
	err := s.db.inPlace()
	if err == nil {
		err = cmp.Or(s.folder.stillLocked(), s.tailInPlace())
		if errors.Is(err, storage.ErrReplaced) && s.tail.end > 0 {
			_ = s.fold(nil) // bbolt's file is still ours, and can rescue the tail's commits from memory.
		}
	}
	if errors.Is(err, storage.ErrReplaced) {
		s.replaced = err
	}
	return err
}

// stillNamed returns ErrReplaced unless a path leads to the file that was opened under it, and that has not shrunk.
func stillNamed(path string, opened fs.FileInfo) error {
	switch named, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return replaced(path, "removed")
	case err != nil:
		return err
	case !os.SameFile(named, opened):
		return replaced(path, "replaced")
	case named.Size() < opened.Size():
		return replaced(path, "overwritten")
	}
	return nil
}

func (f *Folder) stillLocked() error {
	if f.locked == nil {
		return nil
	}
	return stillNamed(f.path(lockName), f.locked)
}

// tailInPlace returns ErrReplaced unless the tail's file ends with this process's last record.
// If the file cannot be read, the next commit goes to bbolt, which voids it.
func (s *Store) tailInPlace() error {
	if s.name != fileName {
		return nil
	}
	err := s.tail.inPlace(s.folder.path(tailName))
	if err != nil && !errors.Is(err, storage.ErrReplaced) {
		s.tail.doubt = true
		return nil
	}
	return err
}

// inPlace reads the file by its name, as a restart would. Comparing inodes instead costs more on
// Linux, where asking for a file's times makes its next write store new ones.
func (t *tail) inPlace(path string) error {
	file, err := openOften(path, os.O_RDONLY)
	switch {
	case errors.Is(err, fs.ErrNotExist) && t.end == 0:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return replaced(path, "removed")
	case err != nil:
		return err
	}
	defer file.Close()
	return t.endsRight(file)
}

// endsRight catches an older copy of the file, and one to which another machine has added.
func (t *tail) endsRight(file *os.File) error {
	lastSize := 0
	if t.end > 0 {
		lastSize = wholeBlocks(t.lastHeader.size())
	}
	// One read takes in the last record, and the header after it.
	data := t.scratch(lastSize + writesAt)
	n, err := file.ReadAt(data, int64(t.end-lastSize))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if t.end > 0 {
		if last := intact(data[:n]); last == nil || header(last) != t.lastHeader {
			return replaced(file.Name(), "overwritten")
		}
	}
	// In doubt, a record of our own whose flush failed may come next.
	if t.doubt || n < len(data) || !bytes.Equal(data[lastSize+generationAt:], t.generation) {
		return nil
	}
	next, err := t.recordAt(file, t.end)
	if next != nil {
		return replaced(file.Name(), "overwritten")
	}
	return err
}
