package system

import (
	"errors"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/windows"

	"keystead.example/keystead/internal/app/cli/exit"
)

// Detached lets a child outlive this command's console.
func Detached() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NEW_PROCESS_GROUP | windows.CREATE_NO_WINDOW}
}

// WipeFreedMemory does nothing, since a Windows process cannot start again as itself. The Makefile builds the setting in.
func WipeFreedMemory() error { return nil }

// HandOver runs the program, and ends this command with its exit status.
func HandOver(program string, args, env []string) error {
	cmd := &exec.Cmd{Path: program, Args: args, Env: env, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	err := cmd.Run()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.Status(failed.ExitCode())
	}
	return err
}
