//go:build !linux

package cli

// isInMemory reports whether the files of a folder are known to stay off the disk.
func isInMemory(string) bool { return false }
