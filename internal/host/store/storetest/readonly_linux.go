package storetest

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// ReadOnly keeps the calling goroutine from writing to a folder and its files, even as root.
func ReadOnly(t *testing.T, dir string) {
	t.Helper()
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		err = errors.Join(err, os.Chmod(filepath.Join(dir, e.Name()), 0o400))
	}
	t.Cleanup(func() { _ = os.Chmod(dir, 0o700) })                              //nolint:gosec // It is a folder, and must be removed.
	if err := errors.Join(err, os.Chmod(dir, 0o500), obeyModes()); err != nil { //nolint:gosec // It is a folder.
		t.Fatal(err)
	}
}

// obeyModes gives up root's right to ignore a file's mode. That right belongs to the thread,
// which stays locked and so ends with the goroutine.
func obeyModes() error {
	runtime.LockOSThread()
	header, rights := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &rights[0]); err != nil {
		return err
	}
	rights[0].Effective &^= 1 << unix.CAP_DAC_OVERRIDE
	return unix.Capset(&header, &rights[0])
}
