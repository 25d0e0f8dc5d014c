//go:build !windows

package wholefile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func createPrivate(name string) (*os.File, error) {
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		hold(f)
	}
	return f, err
}

// closeFD is a variable so that a test can make it fail, as only a mounted folder does.
var closeFD = unix.Close

func closeTwin(f *os.File) error {
	twin, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = closeFD(twin)
	}
	if err != nil {
		return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	return nil
}

// hold marks a file as in use until it is closed. Where there are no locks, no file counts as abandoned.
func hold(f *os.File) { _ = syscall.Flock(int(f.Fd()), syscall.LOCK_EX) }

func abandoned(name string) bool {
	f, err := os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	return syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil
}

// MakeDir makes a folder whose files only its owner can read, and any folders above it.
// One that exists is left as it is.
func MakeDir(dir string) error { return os.MkdirAll(dir, 0o700) }

// Rename moves a file, in place of any other of the new name.
func Rename(from, to string) error { return os.Rename(from, to) }

// SyncDir makes a folder's names durable. It passes over a folder that we may not read, and a file system that cannot flush folders.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err == nil {
		err = errors.Join(f.Sync(), f.Close())
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

var fullErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT}
