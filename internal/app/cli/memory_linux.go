package cli

import "golang.org/x/sys/unix"

// isInMemory reports whether the files of a folder are known to stay off the disk.
func isInMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
