//go:build unix && !android

package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// shareLock turns bbolt's exclusive lock on a file into a shared one.
func shareLock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) }

// dropLock gives up bbolt's shared lock on a file.
func dropLock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_UN) }
