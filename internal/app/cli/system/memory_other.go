//go:build !linux

package system

// IsInMemory reports whether the files of a folder are known to stay off the disk.
func IsInMemory(string) bool { return false }
