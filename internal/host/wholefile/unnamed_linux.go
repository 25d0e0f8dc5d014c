package wholefile

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// createUnnamed makes a file that link can later put beside name. It returns nil if that cannot be done here: on
// a memory stick, with no /proc, or where links are forbidden, as on Android. An empty file tries that under the name trial.
func createUnnamed(name, trial string) *os.File {
	empty := openUnnamed(name)
	if empty == nil {
		return nil
	}
	defer empty.Close()
	if link(empty, trial) != nil || os.Remove(trial) != nil {
		return nil
	}
	return openUnnamed(name)
}

func openUnnamed(name string) *os.File {
	fd, err := unix.Open(filepath.Dir(name), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil
	}
	f := os.NewFile(uintptr(fd), name)
	hold(f)
	return f
}

func procName(f *os.File) string { return "/proc/self/fd/" + strconv.Itoa(int(f.Fd())) }

// link gives an unnamed file a name that is free.
func link(f *os.File, name string) error {
	if err := unix.Linkat(unix.AT_FDCWD, procName(f), unix.AT_FDCWD, name, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &fs.PathError{Op: "create", Path: f.Name(), Err: err}
	}
	return nil
}
