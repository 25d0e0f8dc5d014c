package server

import (
	"log/slog"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestADeafPortHearsAgain(t *testing.T) {
	runtime.LockOSThread() // The thread gives up its privileges, and ends with the test.
	must(0, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	s := &Server{log: slog.Default(), draining: t.Context()}
	for _, c := range []struct{ listen, dial string }{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {"[::1]:0", "::1"}, {":0", "::1"}} {
		ln, err := Listen(t.Context(), c.listen)
		if err != nil && c.dial == "::1" {
			t.Log("no IPv6:", err)
			return
		}
		_, port, _ := net.SplitHostPort(must(ln, err).Addr().String())
		addr := net.JoinHostPort(c.dial, port)
		s.deafen(ln.(*net.TCPListener), true)
		if _, err := net.DialTimeout("tcp", addr, 100*time.Millisecond); !os.IsTimeout(err) {
			t.Errorf("%v, while deaf: %v", c, err)
		}
		s.deafen(ln.(*net.TCPListener), false)
		_, _ = must(net.DialTimeout("tcp", addr, 30*time.Second)).Close(), ln.Close()
	}
}
