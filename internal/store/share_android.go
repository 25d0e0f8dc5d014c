package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// shareLock turns bbolt's exclusive lock on a file into a shared one. On Android bbolt locks with fcntl.
func shareLock(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}

// dropLock gives up bbolt's shared lock on a file.
func dropLock(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
}
