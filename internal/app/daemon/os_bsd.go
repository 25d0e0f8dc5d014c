//go:build darwin || freebsd

package daemon

import (
	"os"

	"golang.org/x/sys/unix"
)

func sameUser(fd uintptr) (bool, error) {
	cred, err := unix.GetsockoptXucred(int(fd), unix.SOL_LOCAL, unix.LOCAL_PEERCRED)
	if err != nil {
		return false, err
	}
	return int(cred.Uid) == os.Geteuid(), nil
}

// ProtectMemory keeps this process's memory out of core dumps.
func ProtectMemory() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_CORE, &limit); err != nil {
		return err
	}
	limit.Cur = 0
	return unix.Setrlimit(unix.RLIMIT_CORE, &limit)
}
