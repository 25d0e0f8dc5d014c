//go:build unix && !linux

package console

import "golang.org/x/sys/unix"

const getTermios, setTermios = unix.TIOCGETA, unix.TIOCSETA

// countUnread is FIONREAD, which package unix does not name.
const countUnread = 0x4004667f
