package gauge

import (
	"bufio"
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
)

// Server is a keystead-server process on loopback. Its readings need Linux's /proc.
type Server struct {
	wire.Server
	// Err is the first failure to take a reading, which was then 0.
	Err error

	cmd  *exec.Cmd
	proc procfs.Proc
}

// StartServer runs a relay or mailbox command on the folder dir, and returns once it listens.
func StartServer(ctx context.Context, command []string, dir string, stderr io.Writer) (*Server, error) {
	args := slices.Concat(command[1:], []string{"--listen", "127.0.0.1:0", "--dir", dir, "--until-stdin-closes"})
	s := &Server{cmd: exec.CommandContext(ctx, command[0], args...)}
	s.cmd.Stderr = stderr
	_, inErr := s.cmd.StdinPipe()
	stdout, outErr := s.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, s.cmd.Start()); err != nil {
		return nil, err
	}
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err == nil {
		s.Server, err = serverlist.ParseEntry(line)
	}
	if err == nil {
		s.proc, err = procfs.NewProc(s.cmd.Process.Pid)
	}
	if err != nil {
		s.Kill()
		return nil, fmt.Errorf("the server did not start: %w", err)
	}
	return s, nil
}

// Kill ends the process, and with it every connection.
func (s *Server) Kill() {
	_ = s.cmd.Process.Kill() // it may have ended already
	_ = s.cmd.Wait()         // reports the kill
}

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
