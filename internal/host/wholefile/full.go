package wholefile

import (
	"errors"
	"slices"
	"syscall"
)

// NoSpace reports whether err says that a disk, or this user's share of it, is full.
func NoSpace(err error) bool {
	return slices.ContainsFunc(fullErrors, func(full syscall.Errno) bool { return errors.Is(err, full) })
}

// Is is errors.Is for a table of errors, in which ENOSPC stands for all that NoSpace reports.
func Is(err, target error) bool {
	return errors.Is(err, target) || errors.Is(target, syscall.ENOSPC) && NoSpace(err)
}
