package rig

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// stopWait is how long a program gets to end by itself.
const stopWait = 30 * time.Second

// Process is a program that runs beside its caller.
type Process struct {
	cmd    *exec.Cmd
	stdout *bufio.Reader
	done   chan struct{}
	err    error
}

// Start starts a command. After an error, the Process is one that has ended.
func Start(cmd *exec.Cmd) (*Process, error) {
	p := &Process{cmd: cmd, done: make(chan struct{})}
	if p.err = cmd.Start(); p.err != nil {
		close(p.done)
		return p, p.err
	}
	go func() {
		p.err = cmd.Wait()
		close(p.done)
	}()
	return p, nil
}

// StartReading is Start for a program whose output is taken by Line.
func StartReading(cmd *exec.Cmd) (*Process, error) {
	// Not StdoutPipe, which Wait would close under the program's last words.
	ours, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd.Stdout = theirs
	p, err := Start(cmd)
	p.stdout = bufio.NewReader(ours) // The collector closes it.
	return p, err
}

// Line waits for the next line that the program prints, and returns it without its end.
func (p *Process) Line() (string, error) {
	line, err := p.stdout.ReadString('\n')
	return strings.TrimSuffix(line, "\n"), err
}

// Pid returns the number of the process.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Done is closed once the program has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait returns how the program ended. It may be called more than once.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Signal fails if the program has ended.
func (p *Process) Signal(s os.Signal) error {
	if p.cmd.Process == nil {
		return os.ErrProcessDone
	}
	return p.cmd.Process.Signal(s)
}

// Kill ends the program as a crash would, and waits for that.
func (p *Process) Kill() {
	_ = p.Signal(os.Kill) // It may have ended already.
	<-p.done
}

// Stop asks the program to end, and kills it if it does not. A cluster that is killed would not wait for its servers.
func (p *Process) Stop() {
	if p.Signal(syscall.SIGTERM) == nil {
		select {
		case <-p.done:
		case <-time.After(stopWait):
		}
	}
	p.Kill()
}
