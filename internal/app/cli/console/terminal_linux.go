package console

import "golang.org/x/sys/unix"

const getTermios, setTermios = unix.TCGETS, unix.TCSETS

// countUnread is FIONREAD.
const countUnread = unix.TIOCINQ
