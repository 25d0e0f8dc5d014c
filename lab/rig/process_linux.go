package rig

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}

// KillAll is Kill for the children too of a program from Command or Background.
func (p *Process) KillAll() {
	if p.Signal(syscall.Signal(0)) == nil { // Otherwise the number may be another's by now.
		_ = syscall.Kill(-p.Pid(), syscall.SIGKILL)
	}
	p.Kill()
}

// Pause returns once every thread has stopped, so that none is still writing.
func (p *Process) Pause() {
	for p.Signal(syscall.SIGSTOP) == nil {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.Pid()))
		if !slices.ContainsFunc(threads, func(name string) bool {
			stat, err := os.ReadFile(name)
			return err == nil && !bytes.Contains(stat, []byte(") T "))
		}) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}
