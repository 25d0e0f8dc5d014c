package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// openToCheck opens a file that is read around every commit. It spares the file system the storing of
// each read's time, and Go its attempt to poll the file.
func openToCheck(path string) (*os.File, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOATIME|unix.O_LARGEFILE, 0)
	if err != nil {
		return os.Open(path) // Only a file's owner may leave out that time.
	}
	return os.NewFile(uintptr(fd), path), nil
}
