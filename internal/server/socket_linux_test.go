package server

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

// The loop is held up while all arrives, so that one event stands for it.
func TestOneEventBringsAllInputAndTheEnd(t *testing.T) {
	for _, size := range []int{1, readSize + 1} {
		for _, leave := range []bool{false, true} {
			stuck, free := make(chan struct{}), make(chan struct{})
			r := newRig(t, "tcp", Config{Intercept: func(c Client) Interceptor {
				if c.ID() == 2 {
					close(stuck)
					<-free
				}
				return nil
			}})
			receiver, sender, text := r.join(1), must(r.dial()), strings.Repeat("x", size)
			sender.send(hello(1))
			<-stuck
			sender.send(packet(0, text))
			if leave {
				if err := sender.NetConn().(*net.TCPConn).CloseWrite(); err != nil {
					t.Error(err)
				}
			}
			close(free)
			receiver.expect(packet(2, text))
			r.eventually("only those who stay are connected", func() bool { return (r.Connections() == 1) == leave })
		}
	}
}

func TestHeldOutputKeepsItsOrder(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
		defer func() { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) }()
		s := &socket{conn: &conn{server: new(Server)}, fd: ends[0]}
		var want, got bytes.Buffer
		receive := func() {
			for b := make([]byte, 64); ; {
				n, _ := recv(ends[1], b)
				if got.Write(b[:n]); n == 0 {
					return
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"hold": func(*rapid.T) { s.hold(make([]byte, 0, 16)) },
			"write": func(t *rapid.T) {
				must(io.MultiWriter(s, &want).Write(rapid.SliceOfN(rapid.Byte(), 1, 24).Draw(t, "bytes")))
				receive()
			},
			"release": func(t *rapid.T) {
				s.release()
				if receive(); !bytes.Equal(got.Bytes(), want.Bytes()) {
					t.Fatalf("got %x, want %x", got.Bytes(), want.Bytes())
				}
			},
		})
	})
}
