//go:build unix

package console

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

const (
	terminalDevice = "/dev/tty"
	defaultEditor  = "vi"
)

// markerSignal does no harm, and waiting signals are delivered lowest first, so it follows those that end a command.
const markerSignal = syscall.SIGWINCH

// sendMarker reports whether markerSignal is on its way to signals.
func sendMarker(signals chan<- os.Signal) bool {
	signal.Notify(signals, markerSignal)
	return syscall.Kill(os.Getpid(), markerSignal) == nil
}

// editorCommand lets the shell split editor, as git does, but not file. The shell
// leaves the terminal's signals to the editor.
func editorCommand(editor, file string) *exec.Cmd {
	return exec.Command("sh", "-c", "trap : HUP INT QUIT; "+editor+` "$1"`, "sh", file)
}
