//go:build unix

package cli

import (
	"os"
	"os/exec"
	"os/signal"
	"strings"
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

// detached lets a child outlive this command's terminal.
func detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// wipeFreedMemory makes the collector overwrite what it frees, since strings
// cannot be cleared and would outlast a lock. The runtime reads that setting
// only as it starts, so this starts the program again in the same process.
func wipeFreedMemory() error {
	const name, setting = "GODEBUG", "clobberfree="
	settings := os.Getenv(name)
	if strings.Contains(settings, setting) {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return handOver(self, os.Args, append(without(os.Environ(), name), name+"="+setting+"1,"+settings))
}

// handOver replaces this process with the program, so that signals and the exit status are its own.
func handOver(program string, args, env []string) error { return syscall.Exec(program, args, env) }
