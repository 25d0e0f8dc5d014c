package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/host/store"
)

const (
	// greetingWait is how long Find waits to hear a host's role. One that says nothing is taken for a daemon that has hung.
	greetingWait = 3 * time.Second
	stopLimit    = 30 * time.Second
)

// Find returns the ID of the daemon that serves a folder, or 0 if none does. It may be of any release: the kernel names
// the socket's other end, and every release answers a hello with its role.
func Find(ctx context.Context, dir string) (pid int, err error) {
	conn, err := dial(ctx, dir)
	if conn == nil {
		return 0, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(greetingWait))
	var w welcome
	if err = writeValue(conn, frameHello, hello{Version: protocolVersion, Role: Brief}); err == nil {
		err = readValue(conn, frameHello, &w)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) && (err != nil || w.Role != resident) {
		return 0, nil // It is a command, or was just leaving.
	}
	if pid, err = askKernel(conn, peerProcess); err != nil || pid <= 0 {
		return 0, errors.Join(errors.New("cannot tell which process the daemon is, as when it runs in another container: stop it yourself"), err)
	}
	return pid, nil
}

// Stop ends the daemon that Find has named, and waits until it has let go of the folder.
func Stop(ctx context.Context, dir string, pid int) error {
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // only signalled
	if err := terminate(process); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	for deadline := time.Now().Add(stopLimit); time.Now().Before(deadline); {
		if folder, err := store.Lock(dir, false); err == nil {
			return folder.Unlock()
		}
		if now, _ := Find(ctx, dir); now != 0 && now != pid { // Its supervisor has started another.
			return nil
		}
		if err := sleep.For(ctx, handOver); err != nil {
			return err
		}
	}
	return fmt.Errorf("process %d has not let go of the vault %v after it was asked to stop", pid, stopLimit)
}
