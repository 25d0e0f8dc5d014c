package servercmd

import (
	"syscall"
	"time"
)

// timerSlack is far below any wait that a server has.
const timerSlack = time.Millisecond

// loosenTimers lets the kernel end this process's sleeps a little late, together with others. Go's monitor thread
// otherwise wakes every 70 µs during each request. A program that is linked with C is refused, and only costs more.
func loosenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
