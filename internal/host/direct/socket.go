package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"keystead.example/keystead/internal/host/sleep"
)

// reopenGap is the first pause before a socket that failed is opened again.
const reopenGap = 250 * time.Millisecond

// socket is the UDP socket of all an endpoint's links. quic-go gives it up at the first lasting read
// error, as when the system takes back the sockets of a suspended app.
type socket struct {
	*quic.Transport
	listener  *quic.Listener
	local     netip.AddrPort
	discovery *discovery // nil if off
	// ctx ends when the socket fails or the endpoint stops.
	ctx  context.Context
	fail context.CancelCauseFunc
}

// keepSocket opens the socket, and opens another whenever it fails, until the endpoint stops.
func (e *Endpoint) keepSocket() {
	for gap := reopenGap; ; gap = min(2*gap, searchEvery) {
		opened := time.Now()
		s, err := e.open()
		if err == nil {
			err = e.use(s)
		}
		if e.ctx.Err() != nil {
			return
		}
		if time.Since(opened) > searchEvery {
			gap = reopenGap
		}
		e.mu.Lock()
		if e.err = err; gap == reopenGap { // once for each spell of trouble
			e.config.Logger.Warn("no direct links for now", "error", err)
		}
		e.mu.Unlock()
		if sleep.For(e.ctx, reopenGap) != nil {
			return
		}
		select {
		case <-e.ctx.Done():
			return
		case <-e.changed:
		case <-time.After(gap - reopenGap):
		}
	}
}

// use makes links on a socket until it fails or the endpoint stops. It closes the socket, and says why.
func (e *Endpoint) use(s *socket) error {
	e.mu.Lock()
	e.socket.Store(s)
	e.err = nil
	e.mirror.stale.Store(true)
	e.startAfresh()
	e.mu.Unlock()

	var seekers sync.WaitGroup
	for i := range e.peers {
		seekers.Go(func() { e.seek(s.ctx, i) })
	}
	e.wg.Go(func() { s.fail(e.accept(s)) })
	e.wg.Go(func() { s.fail(e.readPackets(s)) })
	e.run(s)

	s.discovery.close()
	_ = s.Conn.Close()
	_ = s.Close()
	seekers.Wait()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.socket.Store(nil)
	return fmt.Errorf("the UDP socket failed: %w", context.Cause(s.ctx))
}

// quietQUIC stops quic-go from logging to stderr that the system caps socket
// buffers, which costs only peak throughput. It has no other switch for this.
var quietQUIC = sync.OnceFunc(func() { _ = os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true") })

func (e *Endpoint) open() (*socket, error) {
	quietQUIC()
	listen := e.config.ListenPacket
	if listen == nil {
		listen = net.ListenPacket
	}
	conn, err := listen("udp", cmp.Or(e.config.Listen, ":0"))
	if err != nil {
		return nil, fmt.Errorf("opening a UDP socket: %w", err)
	}
	if udp, ok := conn.(*net.UDPConn); ok && e.config.Listen != "" { // Others are asked only where they have said.
		conn = newAnsweringConn(udp)
	}
	s := &socket{local: addrPort(conn.LocalAddr()), Transport: &quic.Transport{
		Conn: conn, ConnContext: e.admit, DisableVersionNegotiationPackets: true,
	}}
	// quic-go drops knocks until someone has first asked for one.
	done, cancel := context.WithCancel(e.ctx)
	cancel()
	_, _, _ = s.ReadNonQUICPacket(done, nil)
	if s.listener, err = s.Listen(calleeTLS(), quicConfig); err != nil {
		return nil, errors.Join(err, conn.Close(), s.Close())
	}
	s.ctx, s.fail = context.WithCancelCause(e.ctx)
	if !e.config.NoDiscovery {
		s.discovery = &discovery{ctx: s.ctx, local: s.local, heard: e.heardName, channels: map[channelKey]*channel{}}
	}
	return s, nil
}

func addrPort(addr net.Addr) netip.AddrPort {
	udp, _ := addr.(*net.UDPAddr)
	a := udp.AddrPort()
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}
