//go:build linux || darwin || freebsd

package store

import (
	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/host/storage"
)

func diskSpace(dir string) storage.Space {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return storage.Space{}
	}
	return spaceOf(&disk)
}

func spaceOf(disk *unix.Statfs_t) storage.Space {
	block := blockSize(disk)
	return storage.Space{Free: int64(disk.Bavail) * block, Total: int64(disk.Blocks) * block}
}
