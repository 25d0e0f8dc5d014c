package store

import (
	"math"
	"os"

	"golang.org/x/sys/windows"
)

// lockedByte is the one that bbolt locks.
func lockedByte() *windows.Overlapped {
	return &windows.Overlapped{Offset: math.MaxUint32, OffsetHigh: math.MaxUint32}
}

// shareLock turns bbolt's exclusive lock on a file into a shared one. A handle may hold both
// kinds at once, and unlocking then takes away the exclusive one.
func shareLock(file *os.File) error {
	err := windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, lockedByte())
	if err != nil {
		return err
	}
	return dropLock(file)
}

// dropLock gives up one of bbolt's locks on a file.
func dropLock(file *os.File) error {
	return windows.UnlockFileEx(windows.Handle(file.Fd()), 0, 1, 0, lockedByte())
}
