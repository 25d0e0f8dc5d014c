package server

import (
	"log/slog"
	"net"
	"os"
	"testing"
	"time"
)

func TestADeafPortHearsAgain(t *testing.T) {
	s, ln := &Server{log: slog.Default()}, must(Listen(t.Context(), "127.0.0.1:0")).(*net.TCPListener)
	defer ln.Close()
	s.deafen(ln, true)
	if _, err := net.DialTimeout("tcp", ln.Addr().String(), 100*time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("while deaf: %v", err)
	}
	s.deafen(ln, false)
	_ = must(net.DialTimeout("tcp", ln.Addr().String(), 30*time.Second)).Close()
}
