//go:build linux || darwin || freebsd

package store

import "golang.org/x/sys/unix"

func diskSpace(dir string) Space {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return Space{}
	}
	return spaceOf(&disk)
}

func spaceOf(disk *unix.Statfs_t) Space {
	block := blockSize(disk)
	return Space{Free: int64(disk.Bavail) * block, Total: int64(disk.Blocks) * block}
}
