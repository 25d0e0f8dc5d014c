package memnet

import (
	"errors"
	"math"
	"net"
	"slices"

	"keystead.example/keystead/internal/host/udpport"
)

// ServerPorts opens a port for streams, and the one of the same number for datagrams unless tcpOnly is set.
func (n *Network) ServerPorts(addr string, tcpOnly bool) (net.Listener, udpport.Port, error) {
	ln, err := n.Listen(addr)
	if err != nil || tcpOnly {
		return ln, nil, err
	}
	s, err := n.openSocket(ln.Addr().String(), nil)
	if err != nil {
		return nil, nil, errors.Join(err, ln.Close())
	}
	return ln, serverPort{s}, nil
}

type serverPort struct{ *socket }

func (p serverPort) Serve(r udpport.Reader) {
	for b := make([]byte, math.MaxUint16); ; r.EndTurn() {
		n, from, err := p.ReadFrom(b)
		if err != nil {
			return
		}
		r.Take(udpport.Addr{Remote: from.(*net.UDPAddr).AddrPort()}, b[:n])
	}
}

func (serverPort) Behind() bool { return false }

func (p serverPort) Send(to udpport.Addr, b []byte) {
	_, _ = p.WriteTo(b, net.UDPAddrFromAddrPort(to.Remote))
}

func (p serverPort) SendRun(to udpport.Addr, run []byte, size int) {
	for b := range slices.Chunk(run, size) {
		p.Send(to, b)
	}
}
