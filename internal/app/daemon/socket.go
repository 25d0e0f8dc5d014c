package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"keystead.example/keystead/internal/host/store"
)

const (
	// socketName is in the vault's folder, so that every process that can name
	// the folder finds it, whatever its environment.
	socketName = "control.sock"
	// acceptRetry is the pause after a failed accept, as when descriptors run out.
	acceptRetry = 100 * time.Millisecond
)

// socket is a control socket that this process listens on.
type socket struct {
	net.Listener
	path string
	made fs.FileInfo
}

// listen opens the control socket. The caller has the vault open, which proves
// that any socket already there was left by a dead process.
func listen(dir string) (*socket, error) {
	if err := store.CheckWritable(dir); err != nil { // The owner could not connect to it, nor tell if it is dead.
		return nil, err
	}
	path := filepath.Join(dir, socketName)
	l, err := bind(dir)
	if err != nil {
		return nil, err
	}
	made, err := os.Lstat(path)
	if err := errors.Join(err, os.Chmod(path, 0o600)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	os.SameFile(made, made) // Windows reads a file's identity only when it is first compared, by its name.
	return &socket{l, path, made}, nil
}

// inPlace reports whether the socket's name still leads to it.
func (s *socket) inPlace() bool {
	named, err := os.Lstat(s.path)
	return err == nil && os.SameFile(named, s.made)
}

// remove undoes listen, unless s is nil. In a folder that was swapped, the name may be another host's.
func (s *socket) remove() {
	if s == nil {
		return
	}
	if s.inPlace() {
		_ = os.Remove(s.path)
	}
	_ = s.Close()
}

// Accept has greet answer each connection of this user's, until l is closed.
func Accept(l net.Listener, log *slog.Logger, greet func(net.Conn)) {
	for {
		switch conn, err := l.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetry)
		case checkOwner(conn) != nil:
			log.Warn("refused a connection from another user")
			_ = conn.Close()
		default:
			go greet(conn)
		}
	}
}

// dial connects to dir's host. It returns nil and no error if nobody listens.
func dial(ctx context.Context, dir string) (net.Conn, error) {
	conn, err := connect(ctx, dir)
	if errors.Is(err, ErrSilent) || errors.Is(err, ErrNotOwner) {
		return nil, err
	} else if err != nil {
		return nil, nil // opening the vault gives the better error
	}
	if err := checkOwner(conn); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// checkOwner asks the kernel whether the other end runs as this process's user.
// Both ends check: the client is about to send a passphrase.
func checkOwner(conn net.Conn) error {
	if same, err := askKernel(conn, sameUser); err != nil || !same {
		return errors.Join(ErrNotOwner, err)
	}
	return nil
}

// askKernel calls ask with the descriptor of a socket, or of a pipe on Windows.
func askKernel[T any](conn net.Conn, ask func(fd uintptr) (T, error)) (answer T, err error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return answer, err
	}
	failed := raw.Control(func(fd uintptr) { answer, err = ask(fd) })
	return answer, errors.Join(failed, err)
}
