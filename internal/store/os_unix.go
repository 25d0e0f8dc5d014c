//go:build unix

package store

import (
	"os"

	"golang.org/x/sys/unix"
)

const errWriteProtected = unix.EROFS

// release gives up a file that bbolt panicked on. Its memory map is
// lost, and would keep the file's lock alive.
func release(file *os.File) {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
	_ = file.Close()
}
