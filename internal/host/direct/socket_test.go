package direct

import (
	"context"
	"net"
	"syscall"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

// reclaimed is a socket whose reads fail, once it is closed, as those of a suspended app do.
type reclaimed struct {
	net.PacketConn
	reads int
}

func (r *reclaimed) ReadFrom(p []byte) (int, net.Addr, error) {
	r.reads++
	n, addr, err := r.PacketConn.ReadFrom(p)
	if err != nil {
		err = syscall.ENOTCONN
	}
	return n, addr, err
}

func TestFailedSocketIsReopened(t *testing.T) { virtual(t, testFailedSocketIsReopened) }

func testFailedSocketIsReopened(t *testing.T) {
	fixed := loopback(t)
	peer := start(t, fixed)
	opened := make(chan net.PacketConn, 8)
	n := start(t, nil, fixed)
	n.config.ListenPacket = func(string, string) (net.PacketConn, error) {
		conn := loopback(t)
		opened <- conn
		return &reclaimed{PacketConn: conn}, nil
	}
	peer.Meet(secretA)
	n.Meet(secretA)
	link, _ := n.up(), peer.up()
	for range 2 {
		_ = (<-opened).Close()
		n.down(link)
		// The peer may take the new link before it reports the end of the old one.
		if first, second := peer.next(), peer.next(); first.Up == second.Up {
			t.Fatalf("want one Up and one Down, got %+v and %+v", first, second)
		}
		link = n.up()
		n.Send(link, &wire.Packet{Data: []byte("edit")})
		if got := string(peer.data()); got != "edit" {
			t.Fatalf("got %q", got)
		}
	}
}

func TestFailedMDNSSocketIsNotReadAgain(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	stop() // so that no real one is opened in its place
	conn := &reclaimed{PacketConn: loopback(t)}
	c := &channel{conn: conn}
	d := &discovery{ctx: ctx, channels: map[channelKey]*channel{c.channelKey: c}}
	_ = conn.Close()
	if d.read(c); conn.reads != 1 || len(d.channels) != 0 {
		t.Fatalf("it was read %d times, and %d channels are left", conn.reads, len(d.channels))
	}
}
