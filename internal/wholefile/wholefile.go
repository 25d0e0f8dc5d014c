// Package wholefile writes files that appear whole or not at all.
package wholefile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
)

const temporaryPrefix = ".keystead-"

var temporaryName = regexp.MustCompile(`^\.keystead-[A-Z2-7]{26}$`)

// Write has fill write a temporary file that only its owner can read, flushes it, and gives it its name.
// If that is taken, place decides: [Rename] replaces a file, and [os.Link] never does.
// The name is durable only after [SyncDir].
//
// The file may hold secrets, which a kill must not leave behind. So it has no name until it is whole,
// where the system allows that, and each Write clears its folder of what earlier ones have left.
func Write(name string, place func(temporary, name string) error, fill func(*os.File) error) (err error) {
	removeLeftovers(filepath.Dir(name))
	temporary := filepath.Join(filepath.Dir(name), temporaryPrefix+rand.Text())
	f := createUnnamed(name)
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
	if err := f.Sync(); err != nil {
		return err
	}
	switch {
	case unnamed:
		defer f.Sync() //nolint:errcheck // for its count of names; its contents are flushed already
		if link(f, name) == nil {
			return nil
		}
		err = link(f, temporary)
	case runtime.GOOS == "windows": // which moves no open file
		err = f.Close()
	}
	if err != nil {
		return err
	}
	return place(temporary, name)
}

// removeLeftovers does what it can. An empty file may be one that its writer has yet to lock.
func removeLeftovers(dir string) {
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
