package cli

import (
	"errors"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/windows"
)

const (
	terminalDevice = "CONIN$"
	defaultEditor  = "notepad"
)

// A Windows process cannot signal itself.
const markerSignal = syscall.Signal(-1)

func sendMarker(chan<- os.Signal) bool { return false }

// editorCommand splits editor into words by the rules of Windows.
func editorCommand(editor, file string) *exec.Cmd {
	words, err := windows.DecomposeCommandLine(editor)
	if err != nil || len(words) == 0 {
		words = []string{editor}
	}
	return exec.Command(words[0], append(words[1:], file)...)
}

// detached lets a child outlive this command's console.
func detached() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.CREATE_NO_WINDOW}
}

// wipeFreedMemory does nothing, since a Windows process cannot start again as itself.
func wipeFreedMemory() error { return nil }

// handOver runs the program, and ends this command with its exit status.
func handOver(program string, args, env []string) error {
	cmd := &exec.Cmd{Path: program, Args: args, Env: env, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	err := cmd.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exitStatus(exit.ExitCode())
	}
	return err
}
