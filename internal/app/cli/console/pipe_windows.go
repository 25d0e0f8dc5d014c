package console

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// pipeHasInput waits for input, the pipe's end or the deadline, and reads nothing.
func pipeHasInput(pipe *os.File, deadline time.Time) bool {
	peek := windows.NewLazySystemDLL("kernel32.dll").NewProc("PeekNamedPipe")
	for ; time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		var unread uint32
		if open, _, _ := peek.Call(pipe.Fd(), 0, 0, 0, uintptr(unsafe.Pointer(&unread)), 0); open == 0 || unread > 0 {
			return unread > 0
		}
	}
	return false
}
