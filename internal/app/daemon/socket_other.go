//go:build !windows

package daemon

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

// maxSocketPath is the shortest limit of any platform: macOS's.
const maxSocketPath = 103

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

func bind(dir string) (net.Listener, error) {
	if err := os.Remove(filepath.Join(dir, socketName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l, err := atSocket(dir, func(addr string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: addr, Net: "unix"})
	})
	if err != nil {
		return nil, err
	}
	l.SetUnlinkOnClose(false) // the address may have been an alias
	return l, nil
}

func connect(ctx context.Context, dir string) (net.Conn, error) {
	return atSocket(dir, func(addr string) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", addr) })
}
