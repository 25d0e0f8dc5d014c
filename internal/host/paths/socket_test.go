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
	"keystead.example/keystead/internal/sync/courier"
)

type fixedTickets []byte

func (t fixedTickets) Load() []byte { return t }
func (fixedTickets) Save([]byte)    {}

// cutOff is a UDP socket on a network that is down.
type cutOff struct {
	net.Conn
	tries *atomic.Int64
}

func (c cutOff) Write([]byte) (int, error) {
	c.tries.Add(1)
	return 0, syscall.ENETUNREACH
}

func TestASocketThatCannotSendIsReplacedOnlyNowAndThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := wire.Path{Role: wire.Mailbox, Server: wire.Server{Addr: "127.0.0.1:1"}}
		var passes courier.Passes
		passes.Put(path, &courier.Pass{RenewAt: time.Now().Add(time.Hour).Unix()})
		var sockets, tries atomic.Int64
		m := New(Config{
			NoDiscovery: true, NoPunching: true, Handle: func(Event) {}, Tickets: fixedTickets(format.Encode(passes.All)),
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ENETUNREACH },
			DialUDP: func(context.Context, string, string) (net.Conn, error) {
				sockets.Add(1)
				conn, _ := net.Pipe()
				return cutOff{conn, &tries}, nil
			},
		})
		defer m.Close()
		m.Keep([]courier.Want{{Path: path}})
		time.Sleep(newFor)
		if sockets.Load() != 1 || tries.Load() < 5 || m.Info()[0].Err == nil {
			t.Errorf("%d sockets for %d tries: %+v", sockets.Load(), tries.Load(), m.Info())
		}
		if time.Sleep(newFor); sockets.Load() != 2 {
			t.Errorf("%d sockets, once the first was old", sockets.Load())
		}
	})
}
