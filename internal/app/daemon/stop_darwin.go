package daemon

import "golang.org/x/sys/unix"

func peerProcess(fd uintptr) (int, error) {
	return unix.GetsockoptInt(int(fd), unix.SOL_LOCAL, unix.LOCAL_PEERPID)
}
