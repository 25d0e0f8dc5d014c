//go:build unix

package system

import (
	"os"
	"strings"
	"syscall"
)

// Detached lets a child outlive this command's terminal.
func Detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// WipeFreedMemory makes the collector overwrite what it frees, since strings
// cannot be cleared and would outlast a lock. The runtime reads that setting
// only as it starts, so this starts the program again in the same process.
//
// It also ends preemption by signals. Each has the kernel copy the registers, through which
// secrets pass, to a stack that is never freed.
func WipeFreedMemory() error {
	const name, setting = "GODEBUG", "clobberfree="
	settings := os.Getenv(name)
	if strings.Contains(settings, setting) {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return HandOver(self, os.Args, append(Without(os.Environ(), name), name+"="+setting+"1,asyncpreemptoff=1,"+settings))
}

// HandOver replaces this process with the program, so that signals and the exit status are its own.
func HandOver(program string, args, env []string) error { return syscall.Exec(program, args, env) }
