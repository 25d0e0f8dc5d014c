package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// openOften opens a file that is used around every commit. It spares the file system the storing of
// each read's time, and Go its attempt to poll the file.
func openOften(path string, flag int) (*os.File, error) {
	fd, err := unix.Open(path, flag|unix.O_CLOEXEC|unix.O_NOATIME|unix.O_LARGEFILE, 0o600)
	if err != nil {
		return os.OpenFile(path, flag, 0o600) // Only a file's owner may leave out that time.
	}
	return os.NewFile(uintptr(fd), path), nil
}
