package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const (
	strangerDir = "KEYSTEAD_TEST_STRANGER_DIR"
	nobody      = 65534
)

func TestMain(m *testing.M) {
	if dir := os.Getenv(strangerDir); dir != "" {
		fmt.Println(stranger(dir))
		return
	}
	m.Run()
}

// stranger, as another user, says how each end of dir's socket treats the other.
func stranger(dir string) string {
	if err := errors.Join(syscall.Setuid(nobody), ProtectMemory()); err != nil {
		return err.Error()
	}
	_, clientErr := dial(context.Background(), dir)
	conn, err := atSocket(dir, func(addr string) (net.Conn, error) { return net.Dial("unix", addr) })
	if err != nil {
		return fmt.Sprint("permissions refuse: ", errors.Is(err, os.ErrPermission))
	}
	_ = writeValue(conn, frameHello, hello{Version: protocolVersion, Role: Brief})
	hostErr := readValue(conn, frameHello, new(welcome))
	return fmt.Sprint("client refuses: ", errors.Is(clientErr, ErrNotOwner), ", host refuses: ", hostErr != nil)
}

func TestSocketAdmitsItsOwnerOnly(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("running a process as another user needs root")
	}
	cfg := newVault(t)
	newHost(t, cfg)
	dir := cfg.Options.Dir
	expect := func(want string) {
		t.Helper()
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), strangerDir+"="+dir)
		if out, err := cmd.Output(); err != nil || strings.TrimSpace(string(out)) != want {
			t.Fatalf("got %q, %v; want %q", out, err, want)
		}
	}

	// The test's own folders are opened up one layer at a time, as a careless chmod would.
	for _, open := range []string{dir, filepath.Dir(dir), filepath.Dir(filepath.Dir(dir))} {
		check(t, os.Chmod(open, 0o755), nil)
	}
	expect("permissions refuse: true")
	check(t, os.Chmod(filepath.Join(dir, socketName), 0o777), nil)
	expect("client refuses: true, host refuses: true")
}
