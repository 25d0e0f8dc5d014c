package transport

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// WatchAddrs calls changed whenever the kernel says that an address or an interface has changed, until ctx ends.
// It returns at once where the system does not tell, as Android does not.
func WatchAddrs(ctx context.Context, changed func()) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return
	}
	socket := os.NewFile(uintptr(fd), "netlink")
	defer socket.Close()
	if unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}) != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	// What a message says is of no interest, and ENOBUFS only means that there were too many.
	for b := make([]byte, 1); ; changed() {
		if _, err := socket.Read(b); err != nil && !errors.Is(err, unix.ENOBUFS) {
			return
		}
	}
}
