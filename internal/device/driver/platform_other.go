//go:build !js

package driver

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/store"
)

// DefaultStorage keeps devices in files.
func DefaultStorage() storage.Storage { return store.Files{} }

// DefaultLinks uses every kind of path that the configuration allows.
func DefaultLinks(config paths.Config) Links { return paths.New(config) }

// DefaultStateDir returns the platform's place for what must not be backed up.
func DefaultStateDir() (string, error) {
	dir, err := os.Getenv("XDG_STATE_HOME"), error(nil)
	switch {
	case filepath.IsAbs(dir):
	case runtime.GOOS == "windows" || runtime.GOOS == "darwin" || runtime.GOOS == "ios":
		dir, err = os.UserCacheDir() // which their backups leave out
	case runtime.GOOS == "android" && os.Getenv("HOME") == "":
		// Go would answer /sdcard, which an app may not write to and other apps may read.
		err = errors.New("an Android app must set Options.StateDir, to a folder under getNoBackupFilesDir")
	default:
		dir, err = os.UserHomeDir()
		dir = filepath.Join(dir, ".local", "state")
	}
	return filepath.Join(dir, "keystead"), err
}

// InBrowser says that every device made here is marked as a browser.
const InBrowser = false
