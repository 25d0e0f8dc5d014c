package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"keystead.example/keystead/lab/record"
)

// leaseLinger is how long after its last datagram a server still counts as connected. A device asks more often than that.
const leaseLinger = 30 * time.Second

// socket carries one path's datagrams. While either end is offline they are lost, and the other end is not told.
type socket struct {
	net.Conn
	network *network
	server  record.Node
	closed  bool // guarded by the network's lock
}

func (n *network) dialUDP(ctx context.Context, protocol, addr string) (net.Conn, error) {
	node, ok := n.serverAt[addr]
	if !ok {
		return nil, fmt.Errorf("%s is not a server of this run", addr)
	}
	n.hold()
	var d net.Dialer
	if from, ok := dialer(addr, n.index).LocalAddr.(*net.TCPAddr); ok {
		d.LocalAddr = &net.UDPAddr{IP: from.IP} // which the device's tickets prove
	}
	raw, err := d.DialContext(ctx, protocol, addr)
	if err != nil {
		n.noteExhaustion(record.DeviceNode(n.index), err)
		return nil, err
	}
	n.note(node, 1) // The server is wanted for as long as the socket is open.
	return &socket{Conn: n.link.ShapeDatagrams(raw), network: n, server: node}, nil
}

func (s *socket) passes() bool {
	_, offline := s.network.outage(s.server.Index())
	return !offline && !s.network.offline.Load() && !s.network.Devices[s.network.index].NoUDP
}

func (s *socket) Read(b []byte) (int, error) {
	for n := s.network; ; {
		size, err := s.Conn.Read(b)
		if n.hold(); (err == nil || errors.Is(err, syscall.ECONNREFUSED)) && !s.passes() {
			continue
		}
		n.received(size)
		n.mu.Lock()
		s.setAnswered(err == nil && !s.closed)
		n.mu.Unlock()
		return size, err
	}
}

func (s *socket) Write(b []byte) (int, error) {
	if s.network.hold(); s.network.offline.Load() {
		return 0, errNoNetwork
	}
	if s.network.bytes.Add(int64(len(b))); !s.passes() {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func (s *socket) Close() error {
	n := s.network
	n.mu.Lock()
	if s.setAnswered(false); !s.closed {
		s.closed = true
		n.contact(s.server).dials--
	}
	n.mu.Unlock()
	return s.Conn.Close()
}

// setAnswered makes a socket count as a connection on which the server has answered, or no longer. It needs the network's lock.
func (s *socket) setAnswered(answered bool) {
	n, change := s.network, 0
	if _, was := n.sockets[s]; was {
		change--
	}
	if delete(n.sockets, s); answered {
		n.sockets[s] = n.log.now()
		change++
	}
	if change != 0 {
		n.contact(s.server).conns += change
		n.countAnswered(s.server, change)
	}
}
