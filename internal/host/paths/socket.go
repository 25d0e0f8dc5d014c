package paths

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// maxUnhandled bounds the events that datagrams can queue on one path, since nothing slows their sender down. More are lost.
	maxUnhandled = 64
	// maxEarly bounds the datagrams that wait for a socket to open.
	maxEarly = 8
	// A socket that cannot send is replaced, unless it is younger than newFor. Then the network is down, and another would fail too.
	newFor = 20 * time.Second
)

var errNoAddress = errors.New("the server's address is not known")

// udpSocket is one path's UDP socket, and is guarded by Manager.mu. It is connected, so the system drops
// what comes from elsewhere, and reports a closed port or a missing route at once.
type udpSocket struct {
	conn   net.Conn // nil until it is open
	opened time.Time
	sent   atomic.Bool // something, since the last refusal
	early  [][]byte
	close  context.CancelFunc
}

// takesDatagrams reports whether the settings allow them for a server. They would go round a proxy.
func (m *Manager) takesDatagrams(server wire.Server) bool {
	return m.config.Tickets != nil && !m.config.NoUDP && (m.config.Dial == nil || m.config.DialUDP != nil) && m.dialer.ReachesDirectly(server)
}

func (m *Manager) dialUDP(ctx context.Context, server wire.Server, addr netip.AddrPort) (net.Conn, error) {
	switch {
	case m.config.DialUDP != nil:
		plain, _ := server.Addrs() // It has one, or it would take no datagrams.
		return m.config.DialUDP(ctx, "udp", plain[0])
	case !addr.IsValid():
		return nil, errNoAddress
	}
	return net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
}

// transmit needs m.mu.
func (m *Manager) transmit(l *line, b []byte) {
	if l.socket == nil {
		var addr netip.AddrPort
		if pass := m.passes.Find(l.Path); pass != nil {
			addr = pass.Addr
		}
		ctx, cancel := context.WithCancel(m.ctx)
		s, server := &udpSocket{close: cancel}, l.Path.Server
		l.socket = s
		m.wg.Go(func() {
			parallel.GrowStack()
			if conn, err := m.dialUDP(ctx, server, addr); err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				m.read(l, s, conn)
			}
			m.socketFailed(l, s, true)
		})
	}
	m.write(l, l.socket, b)
}

// write needs m.mu.
func (m *Manager) write(l *line, s *udpSocket, b []byte) {
	if s.sent.Store(true); s.conn == nil {
		s.early = append(s.early[max(len(s.early)-maxEarly, 0):], b)
	} else if _, err := s.conn.Write(b); err != nil && time.Since(s.opened) > newFor {
		s.close()
	} else if err != nil {
		m.wg.Go(func() { m.socketFailed(l, s, false) })
	}
}

// read gives the delivery client a socket's datagrams, until it fails or is closed.
func (m *Manager) read(l *line, s *udpSocket, conn net.Conn) {
	m.mu.Lock()
	s.conn, s.opened = conn, time.Now()
	for _, b := range s.early {
		m.write(l, s, b)
	}
	s.early = nil
	m.mu.Unlock()
	b := make([]byte, datagram.MaxSize+1)
	for {
		n, err := conn.Read(b)
		if errors.Is(err, syscall.ECONNREFUSED) && s.sent.Swap(false) { // The server's port is closed, and this socket is sound.
			m.socketFailed(l, s, false)
			continue
		} else if err != nil {
			return
		}
		m.carried.Add(int64(n))
		m.mu.Lock()
		if l.socket == s && len(l.events) < maxUnhandled && m.delivery.Take(l.Path, b[:n]) {
			m.step(nil)
		}
		m.mu.Unlock()
	}
}

// socketFailed tells the delivery client. If the socket has ended, as after the system has taken back a suspended app's, the next datagram opens another.
func (m *Manager) socketFailed(l *line, s *udpSocket, ended bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l.socket == s {
		if ended {
			l.closeSocket()
		}
		m.delivery.Unreachable(l.Path)
		m.step(nil)
	}
}

func (l *line) closeSocket() {
	if l.socket != nil {
		l.socket.close()
		l.socket = nil
	}
}
