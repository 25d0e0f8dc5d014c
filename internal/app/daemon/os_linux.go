package daemon

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

func sameUser(fd uintptr) (bool, error) {
	cred, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return false, err
	}
	return int(cred.Uid) == os.Geteuid(), nil
}

// shortAlias returns a short path for dir that is good until release.
func shortAlias(dir string) (alias string, release func(), err error) {
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", nil, err
	}
	return "/proc/self/fd/" + strconv.Itoa(fd), func() { _ = unix.Close(fd) }, nil
}

// ProtectMemory keeps this process's memory out of core dumps, and away from
// debuggers run by the same user.
func ProtectMemory() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }

// peerProcess is 0 for a process in a namespace that this one cannot see.
func peerProcess(fd uintptr) (int, error) {
	cred, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	}
	return int(cred.Pid), nil
}
