package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"keystead.example/keystead/internal/host/store"
)

const (
	// socketName is in the vault's folder, so that every process that can name
	// the folder finds it, whatever its environment.
	socketName = "control.sock"
	// maxSocketPath is the shortest limit of any platform: macOS's.
	maxSocketPath = 103
	// acceptRetry is the pause after a failed accept, as when descriptors run out.
	acceptRetry = 100 * time.Millisecond
)

// atSocket calls use with an address of dir's socket that the kernel accepts.
func atSocket[T any](dir string, use func(addr string) (T, error)) (T, error) {
	if path := filepath.Join(dir, socketName); len(path) <= maxSocketPath {
		return use(path)
	}
	alias, release, err := shortAlias(dir)
	if err != nil {
		var zero T
		return zero, err
	}
	defer release()
	return use(filepath.Join(alias, socketName))
}

// socket is a control socket that this process listens on.
type socket struct {
	*net.UnixListener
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
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l, err := atSocket(dir, func(addr string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: addr, Net: "unix"})
	})
	if err != nil {
		return nil, err
	}
	l.SetUnlinkOnClose(false) // the address may have been an alias
	made, err := os.Lstat(path)
	if err := errors.Join(err, os.Chmod(path, 0o600)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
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
func Accept(l *net.UnixListener, log *slog.Logger, greet func(net.Conn)) {
	for {
		switch conn, err := l.AcceptUnix(); {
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
	conn, err := atSocket(dir, func(addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", addr)
	})
	if err != nil {
		return nil, nil // opening the vault gives the better error
	}
	if err := checkOwner(conn.(*net.UnixConn)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// checkOwner asks the kernel whether the other end runs as this process's user.
// Both ends check: the client is about to send a passphrase.
func checkOwner(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var same bool
	var askErr error
	if err := raw.Control(func(fd uintptr) { same, askErr = sameUser(fd) }); err != nil {
		return err
	}
	if askErr != nil || !same {
		return errors.Join(ErrNotOwner, askErr)
	}
	return nil
}
