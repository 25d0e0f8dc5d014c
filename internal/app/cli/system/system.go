// Package system has what the command needs of each operating system to start programs and to keep secrets off the disk.
package system

import (
	"os"
	"os/exec"
	"path/filepath"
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

// OwnProgram returns this program by the path that it was started with. That may be a link, which outlasts an upgrade where its target does not.
func OwnProgram() (string, error) {
	if path, err := exec.LookPath(os.Args[0]); err == nil {
		return filepath.Abs(path)
	}
	return os.Executable()
}
