package wholefile

import (
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// Update runs change, which reads a file and writes it anew, after any other process's Update of that file.
func Update(name string, change func() error) error {
	lock := flock.New(filepath.Join(filepath.Dir(name), "."+filepath.Base(name)+".lock"))
	defer lock.Close()
	for {
		if err := lock.Lock(); err != nil {
			return err
		}
		held, err := lock.Stat()
		if err != nil {
			return err
		}
		// The last holder has removed the lock's file, and a newcomer may hold the next.
		if current, err := os.Stat(lock.Path()); err == nil && os.SameFile(held, current) {
			defer os.Remove(lock.Path()) //nolint:errcheck // one that stays does no harm
			return change()
		}
		if err := lock.Unlock(); err != nil {
			return err
		}
	}
}
