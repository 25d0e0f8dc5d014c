// Package homeserver has a daemon run a private relay and mailbox for its own vault.
//
// The server is keystead-server, as a process of its own: it faces the internet, and so must not share memory with the passwords.
package homeserver

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// restartPause is short enough for the promised 30 seconds, and keeps a server that cannot start from filling the log.
const restartPause = 5 * time.Second

// Config describes the server.
type Config struct {
	Program   string   // keystead-server
	Dir       string   // for its key, token and deposits
	Listen    string   // host:port, where the host may be empty
	Advertise []string // its addresses from outside; a host alone has the port of Listen
	Flags     []string // further flags of `keystead-server mailbox`
	Log       *slog.Logger
	Stderr    io.Writer // for the server's own log
}

// Server is one that is kept running.
type Server struct {
	config Config
	entry  wire.Server
	ended  chan struct{}
}

// Start returns once the server listens, and starts it again whenever it ends, until ctx does.
func Start(ctx context.Context, c Config) (*Server, error) {
	token, err := c.token()
	if err != nil {
		return nil, err
	}
	entry, wait, err := c.launch(ctx)
	if err != nil {
		return nil, err
	}
	s := &Server{config: c, entry: entry, ended: make(chan struct{})}
	s.entry.Token = token
	go func() {
		defer close(s.ended)
		for err := wait(); ctx.Err() == nil; {
			c.Log.Error("the server has ended, and will be started again", "error", err)
			select {
			case <-ctx.Done():
				return
			case <-time.After(restartPause):
			}
			if _, wait, err = c.launch(ctx); err == nil {
				err = wait()
			}
		}
	}()
	return s, nil
}

// Wait returns once the context of Start has ended, and the server has stopped.
func (s *Server) Wait() { <-s.ended }

func (c Config) tokenFile() string { return filepath.Join(c.Dir, "tokens") }

// token returns the one with which the vault's devices get in, which it makes the first time.
func (c Config) token() (string, error) {
	text, err := os.ReadFile(c.tokenFile())
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(c.Dir, 0o700); err == nil {
			text = []byte(rand.Text() + "\n")
			err = wholefile.Write(c.tokenFile(), wholefile.Rename, func(f *os.File) error { _, err := f.Write(text); return err })
		}
	}
	first, _, _ := strings.Cut(string(text), "\n")
	return strings.TrimSpace(first), err
}

// launch returns the server's line, and a wait for its end. Closing its input stops it, also if this process is killed.
func (c Config) launch(ctx context.Context) (entry wire.Server, wait func() error, err error) {
	_, port, err := net.SplitHostPort(c.Listen)
	if err != nil {
		return entry, nil, err
	}
	args := []string{"mailbox", "--dir", c.Dir, "--listen", c.Listen, "--token-file", c.tokenFile(), "--until-stdin-closes"}
	for _, addr := range c.Advertise {
		if _, _, err := net.SplitHostPort(addr); err != nil && !strings.Contains(addr, "://") {
			addr = net.JoinHostPort(strings.Trim(addr, "[]"), port)
		}
		args = append(args, "--advertise", addr)
	}
	if c.Advertise == nil {
		args = append(args, "--advertise", net.JoinHostPort("localhost", port)) // Only so that it does not guess.
	}
	cmd := exec.CommandContext(ctx, c.Program, append(args, c.Flags...)...)
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return entry, nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return entry, nil, err
	}
	const drain = 15 * time.Second
	cmd.Stderr, cmd.Cancel, cmd.WaitDelay = c.Stderr, stdin.Close, drain
	if err := cmd.Start(); err != nil {
		return entry, nil, err
	}
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err == nil {
		entry, err = serverlist.ParseEntry(line)
	}
	if err != nil {
		_ = stdin.Close()
		return entry, nil, fmt.Errorf("%s did not start: %w", c.Program, errors.Join(cmd.Wait(), err))
	}
	return entry, cmd.Wait, nil
}
