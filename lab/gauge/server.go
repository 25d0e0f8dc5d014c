package gauge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"

	"github.com/prometheus/procfs"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/rig"
)

// Server is a keystead-server process on loopback. Its readings need Linux's /proc.
type Server struct {
	wire.Server
	// Err is the first failure to take a reading, which was then 0.
	Err error

	process *rig.Process
	proc    procfs.Proc
}

// StartServer runs a relay or mailbox command on the folder dir, and returns once it listens.
func StartServer(ctx context.Context, command []string, dir string, stderr io.Writer) (*Server, error) {
	args := slices.Concat(command[1:], []string{"--listen", "127.0.0.1:0", "--dir", dir, "--until-stdin-closes"})
	// Not rig.Command: Linux may give a session of its own another share of the processors than the load has.
	cmd := exec.CommandContext(ctx, command[0], args...)
	cmd.Stderr = stderr
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	process, err := rig.StartReading(cmd)
	if err != nil {
		return nil, err
	}
	s := &Server{process: process}
	line, err := process.Line()
	if err == nil {
		s.Server, err = serverlist.ParseEntry(line)
	}
	if err == nil {
		s.proc, err = procfs.NewProc(s.process.Pid())
	}
	if err != nil {
		s.Kill()
		return nil, fmt.Errorf("the server did not start: %w", err)
	}
	return s, nil
}

// Kill ends the process, and with it every connection.
func (s *Server) Kill() { s.process.Kill() }

// CPU returns the user plus system time so far, in seconds.
func (s *Server) CPU() float64 {
	stat, err := s.proc.Stat()
	s.Err = cmp.Or(s.Err, err)
	return stat.CPUTime()
}

// ResidentMiB returns the memory in use now.
func (s *Server) ResidentMiB() float64 { return float64(s.status().VmRSS) / (1 << 20) }

// PeakMiB returns the most memory that has been in use.
func (s *Server) PeakMiB() float64 { return float64(s.status().VmHWM) / (1 << 20) }

func (s *Server) status() procfs.ProcStatus {
	status, err := s.proc.NewStatus()
	if err == nil && status.VmRSS == 0 {
		err = errors.New("the server has exited")
	}
	s.Err = cmp.Or(s.Err, err)
	return status
}
