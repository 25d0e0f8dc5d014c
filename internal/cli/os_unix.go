//go:build unix

package cli

import (
	"os/exec"
	"syscall"
)

const (
	terminalDevice = "/dev/tty"
	defaultEditor  = "vi"
)

// editorCommand lets the shell split editor, as git does, but not file.
func editorCommand(editor, file string) *exec.Cmd {
	return exec.Command("sh", "-c", editor+` "$1"`, "sh", file)
}

// detached lets a child outlive this command's terminal.
func detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// handOver replaces this process with the program, so that signals and the exit status are its own.
func handOver(program string, args, env []string) error { return syscall.Exec(program, args, env) }
