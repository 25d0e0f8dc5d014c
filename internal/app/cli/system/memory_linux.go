package system

import "golang.org/x/sys/unix"

// IsInMemory reports whether the files of a folder are known to stay off the disk.
func IsInMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
