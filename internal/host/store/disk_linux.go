package store

import "golang.org/x/sys/unix"

// blockSize returns the unit of a disk's counts. On Linux, Bsize is the best size for a transfer, which may be far larger.
func blockSize(disk *unix.Statfs_t) int64 { return int64(disk.Frsize) } //nolint:unconvert // Its type differs between processors.
