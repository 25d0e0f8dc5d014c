//go:build unix

package console

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pipeHasInput waits for input, the pipe's end or the deadline, and reads nothing.
func pipeHasInput(pipe *os.File, deadline time.Time) bool {
	for {
		_, err := unix.Poll([]unix.PollFd{{Fd: int32(pipe.Fd()), Events: unix.POLLIN}}, int(max(time.Until(deadline).Milliseconds(), 0)))
		if !errors.Is(err, unix.EINTR) {
			unread, err := unix.IoctlGetInt(int(pipe.Fd()), countUnread)
			return err == nil && unread != 0
		}
	}
}
