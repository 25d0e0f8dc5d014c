// Package wholefile writes files that appear whole or not at all.
package wholefile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
)

// temporaryName also matches the hidden files that earlier releases may have left.
var temporaryName = regexp.MustCompile(`^(keystead-[A-Z2-7]{26}\.partial|\.keystead-[A-Z2-7]{26})$`)

// Write has fill write a temporary file that only its owner can read, flushes it, and gives it its name.
// If that is taken, place decides: [Rename] replaces a file in one step, and [RenameIfFree] never does.
// The name is durable only after [SyncDir].
//
// The file may hold secrets, which a kill must not leave behind unseen. So it has no name until it is whole, where the
// system allows that. Its temporary name is not hidden, and each Write clears its folder of what earlier ones have left.
func Write(name string, place func(temporary, name string) error, fill func(*os.File) error) (err error) {
	removeRemnants(filepath.Dir(name))
	temporary := filepath.Join(filepath.Dir(name), "keystead-"+rand.Text()+".partial")
	f := createUnnamed(name, temporary)
	unnamed := f != nil
	if !unnamed {
		if f, err = createPrivate(temporary); err != nil {
			if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
				pathErr.Op, pathErr.Path = "create", name
			}
			return err
		}
	}
	defer os.Remove(temporary) //nolint:errcheck // it is gone already after a rename
	defer f.Close()
	if err := fill(f); err != nil {
		return err
	}
	if err := Flush(f); err != nil {
		return err
	}
	switch {
	case unnamed:
		// The second flush is for the file's count of names.
		if link(f, name) == nil {
			return errors.Join(f.Sync(), f.Close())
		}
		if err := link(f, temporary); err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
	case runtime.GOOS == "windows": // which moves no open file
		if err := f.Close(); err != nil {
			return err
		}
		return place(temporary, name)
	}
	// It stays open, and so locked, until it has its name.
	return errors.Join(place(temporary, name), f.Close())
}

// Flush returns once a file is stored, and leaves it open. A mounted cloud folder may ignore fsync, upload
// the file when it is closed, and report a failure only then. So Flush also closes a second handle of it.
func Flush(f *os.File) error {
	if err := f.Sync(); err != nil {
		return err
	}
	return closeTwin(f)
}

// RenameIfFree gives a file a name that no other has. Memory sticks have no hard links, so there it looks
// and then renames. Claiming the name first would leave an empty file after a crash.
func RenameIfFree(from, to string) error {
	if os.Link(from, to) == nil {
		return nil
	}
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or[error](err, &fs.PathError{Op: "create", Path: to, Err: fs.ErrExist})
	}
	return Rename(from, to)
}

// removeRemnants does what it can. An empty file may be one that its writer has yet to lock.
func removeRemnants(dir string) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if !file.Type().IsRegular() || !temporaryName.MatchString(file.Name()) {
			continue
		}
		name := filepath.Join(dir, file.Name())
		if info, err := file.Info(); err == nil && info.Size() > 0 && abandoned(name) {
			_ = os.Remove(name)
		}
	}
}
