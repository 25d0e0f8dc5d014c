package server

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they are not interrupted and need not tell the
// scheduler. recvfrom and sendto skip the file layer of read and write.

func recv(fd int, b []byte) (int, unix.Errno) { return transfer(unix.SYS_RECVFROM, fd, b, 0) }
func send(fd int, b []byte) (int, unix.Errno) {
	return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags, 0, 0) //nolint:gosec // A system call's argument.
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
