//go:build darwin || freebsd

package store

import "golang.org/x/sys/unix"

// blockSize returns the unit of a disk's counts.
func blockSize(disk *unix.Statfs_t) int64 { return int64(disk.Bsize) }
