package store

import (
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/host/wholefile"
)

// Prepare makes a folder ahead of its vault, for a file that must be there first. It flushes the folders above, since
// Lock will not know that they are new. had says that it has a vault already, and installed whether it has got one since, or another.
func Prepare(dir string) (had bool, installed func() bool, err error) {
	above := parentsToFlush(dir)
	if err := wholefile.MakeDir(dir); err != nil {
		return false, nil, err
	}
	for _, parent := range above {
		if err := wholefile.SyncDir(parent); err != nil {
			return false, nil, err
		}
	}
	name := filepath.Join(dir, fileName)
	before, _ := os.Stat(name)
	had = os.SameFile(before, before) // Windows looks a file's identity up at its first comparison.
	return had, func() bool {
		now, err := os.Stat(name)
		return err == nil && (!had || !os.SameFile(before, now))
	}, nil
}
