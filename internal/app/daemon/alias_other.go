//go:build !linux && !windows

package daemon

import (
	"os"
	"path/filepath"
)

// shortAlias returns a short path for dir that is good until release.
func shortAlias(dir string) (alias string, release func(), err error) {
	private, err := os.MkdirTemp("", "ks")
	if err != nil {
		return "", nil, err
	}
	release = func() { _ = os.RemoveAll(private) }
	alias = filepath.Join(private, "d")
	if err := os.Symlink(dir, alias); err != nil {
		release()
		return "", nil, err
	}
	return alias, release, nil
}
