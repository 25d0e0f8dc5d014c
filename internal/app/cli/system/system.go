// Package system has what the command needs of each operating system to start programs and to keep secrets off the disk.
package system

import (
	"os"
	"slices"
	"strings"

	"golang.org/x/term"
)

// PrivateTempRoot prefers a folder that is in memory, so that no secret reaches a disk.
func PrivateTempRoot() string {
	dirs := []string{os.Getenv("XDG_RUNTIME_DIR"), "/dev/shm"}
	if i := slices.IndexFunc(dirs, IsInMemory); i >= 0 {
		return dirs[i]
	}
	if info, err := os.Stat(dirs[0]); err == nil && info.IsDir() {
		return dirs[0]
	}
	return os.TempDir()
}

func Without(env []string, name string) []string {
	return slices.DeleteFunc(env, func(entry string) bool { return strings.HasPrefix(entry, name+"=") })
}

func IsTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }
