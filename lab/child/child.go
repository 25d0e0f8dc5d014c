// Package child runs parts of the lab as processes of their own, by executing
// the current program again. Parent and child exchange JSON over pipes, and a
// child exits when its parent is gone.
package child

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
)

const roleVariable = "KEYSTEAD_LAB_CHILD"

// Pipe is one end of the conversation between a parent and its child.
type Pipe struct {
	mu  sync.Mutex
	enc *json.Encoder
	dec *json.Decoder
}

// Send writes one message. It is safe for concurrent use.
func (p *Pipe) Send(message any) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.enc.Encode(message)
}

// Receive waits for the next message. It fails once the other side has exited.
func (p *Pipe) Receive(message any) error { return p.dec.Decode(message) }

// Role is a job that a child can be given.
type Role struct {
	Name string
	Run  func(parent *Pipe) error
}

// Main must be called first in main, or TestMain. In a child it runs the role
// and exits; otherwise it returns at once.
func Main(roles ...Role) {
	name := os.Getenv(roleVariable)
	if name == "" {
		return
	}
	err := errors.New("unknown role")
	for _, role := range roles {
		if role.Name == name {
			err = role.Run(parent())
		}
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// parent reads standard input all the time, so as to notice its end even when the role is not listening.
func parent() *Pipe {
	r, w := io.Pipe()
	go func() {
		_, _ = io.Copy(w, os.Stdin) // however it ends, the parent is gone
		os.Exit(1)
	}()
	return &Pipe{enc: json.NewEncoder(os.Stdout), dec: json.NewDecoder(r)}
}

// Process is a running child.
type Process struct {
	Pipe
	cmd    *exec.Cmd
	stdout *os.File
	stderr excerpt
	done   chan struct{}
	err    error
}

// Start runs a role with extra environment variables, and sends it a first message.
func (r Role) Start(first any, env ...string) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	// Not StdoutPipe, which Wait would close under the child's last words.
	stdout, childOut, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childOut.Close()
	p := &Process{cmd: exec.Command(self, r.Name), stdout: stdout, done: make(chan struct{})}
	p.cmd.Env = append(append(os.Environ(), env...), roleVariable+"="+r.Name)
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = childOut, &p.stderr, attributes()
	stdin, err := p.cmd.StdinPipe()
	if err == nil {
		err = p.cmd.Start()
	}
	if err != nil {
		return nil, errors.Join(err, stdout.Close())
	}
	p.enc, p.dec = json.NewEncoder(stdin), json.NewDecoder(stdout)
	go func() {
		if err := p.cmd.Wait(); err != nil {
			p.err = fmt.Errorf("%w: %s", err, p.stderr.text)
		}
		close(p.done)
	}()
	if err := p.Send(first); err != nil {
		p.Kill()
		return nil, errors.Join(err, p.err)
	}
	return p, nil
}

// PID returns the child's process ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Wait waits for the child to exit. An error quotes its standard error.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Kill ends the child as a crash would, and waits until it is gone. It may be called again.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // it may have exited already
	<-p.done
	_ = p.stdout.Close() // likewise
}

// excerpt keeps the start of what a child wrote to standard error, which is where a panic gives its cause.
type excerpt struct{ text []byte }

func (e *excerpt) Write(b []byte) (int, error) {
	const limit = 8 << 10
	e.text = append(e.text, b[:min(len(b), limit-len(e.text))]...)
	return len(b), nil
}
