package transport

import (
	"crypto/ed25519"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startRelay(t *testing.T) wire.Server {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	relay, ln := must(server.New(server.Config{Key: key})), must(server.Listen(t.Context(), "127.0.0.1:0"))
	served := make(chan error)
	go func() { served <- relay.Serve(ln) }()
	t.Cleanup(func() {
		if err := errors.Join(relay.Close(), <-served); err != nil {
			t.Error(err)
		}
	})
	return wire.Server{Addr: ln.Addr().String(), Key: wire.Key(key[ed25519.SeedSize:])}
}

// A stall of 40 ms at either end adds an acknowledgement, so the best of some connections counts.
func TestJoiningTakesThreePacketsEachWay(t *testing.T) {
	relay := startRelay(t)
	var info *unix.TCPInfo
	for range 20 {
		c := must(Dialer{}.Connect(t.Context(), relay, wire.Name{}))
		err := must(c.socket.(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
			info = must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
		})
		if err := errors.Join(err, c.Close()); err != nil {
			t.Fatal(err)
		}
		if info.Segs_out == 3 && info.Segs_in == 3 {
			return
		}
	}
	t.Errorf("%d packets out and %d in", info.Segs_out, info.Segs_in)
}

func TestLastPacketArrivesAndOneResetAnswersTheClose(t *testing.T) {
	relay := startRelay(t)
	leaver, stayer := must(Dialer{}.Connect(t.Context(), relay, wire.Name{})), must(Dialer{}.Connect(t.Context(), relay, wire.Name{}))
	defer leaver.Close()
	defer stayer.Close()
	const size = 200 << 10 // more than a server reads at once
	deadline := time.Now().Add(20 * time.Second)
	must(leaver.Write(wire.Append(nil, &wire.Packet{Data: make([]byte, size)})))
	if err := errors.Join(leaver.socket.(*net.TCPConn).CloseWrite(), leaver.SetDeadline(deadline), stayer.SetDeadline(deadline)); err != nil {
		t.Fatal(err)
	}
	if got := len(must(wire.Read(stayer)).(*wire.Packet).Data); got != size {
		t.Errorf("%d bytes arrived", got)
	}
	if _, err := wire.Read(leaver); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("got %v, want a reset", err)
	}
}
