//go:build unix

package rotation

import "syscall"

// shareDisk reports whether two folders are known to be on one file system.
func shareDisk(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}
