package paths

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
)

type fixedTickets []byte

func (t fixedTickets) Load() []byte { return t }
func (fixedTickets) Save([]byte)    {}

// failingSocket is a UDP socket whose every datagram fails: at once, or else by a refusal that is read.
type failingSocket struct {
	net.Conn
	refused bool
	tries   *atomic.Int64
	reads   chan error
}

func (c failingSocket) Write(b []byte) (int, error) {
	if c.tries.Add(1); !c.refused {
		return 0, syscall.ENETUNREACH
	}
	c.reads <- syscall.ECONNREFUSED
	return len(b), nil
}

func (c failingSocket) Read([]byte) (int, error) { return 0, <-c.reads }

func (c failingSocket) Close() error {
	c.reads <- net.ErrClosed
	return nil
}

// socketsInAnOutage counts those that one path opens in some time.
func socketsInAnOutage(t *testing.T, refused bool, d time.Duration) int64 {
	var sockets, tries atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		path := wire.Path{Role: wire.Mailbox, Server: wire.Server{Addr: "127.0.0.1:1"}}
		var passes delivery.Passes
		passes.Put(path, &delivery.Pass{RenewAt: time.Now().Add(time.Hour).Unix()})
		m := New(Config{
			NoDiscovery: true, NoPunching: true, Handle: func(Event) {}, Tickets: fixedTickets(format.Encode(passes.All)),
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ENETUNREACH },
			DialUDP: func(context.Context, string, string) (net.Conn, error) {
				sockets.Add(1)
				return failingSocket{refused: refused, tries: &tries, reads: make(chan error, 16)}, nil
			},
		})
		defer m.Close()
		m.Keep([]delivery.Want{{Path: path}})
		if time.Sleep(d); tries.Load() < 5 || m.Info()[0].Err == nil {
			t.Errorf("after %d tries: %+v", tries.Load(), m.Info())
		}
	})
	return sockets.Load()
}

func TestASocketThatCannotSendIsReplacedOnlyNowAndThen(t *testing.T) {
	if young, old := socketsInAnOutage(t, false, newFor), socketsInAnOutage(t, false, 2*newFor); young != 1 || old != 2 {
		t.Errorf("%d sockets, and %d once the first was old", young, old)
	}
}

func TestAClosedPortCostsNoNewSocket(t *testing.T) {
	if sockets := socketsInAnOutage(t, true, time.Minute); sockets != 1 {
		t.Errorf("%d sockets", sockets)
	}
}
