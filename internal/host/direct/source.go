package direct

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/net/ipv4"

	"keystead.example/keystead/internal/host/udpport"
)

// answeringConn writes to each peer from the address at which that peer knocked, as RFC 1122 asks. On a machine
// with several the system may prefer another, which the peer's firewall would drop. quic-go sees to that
// only for the connections that it accepts, and not for knocks or for those that it dials.
type answeringConn struct {
	*net.UDPConn
	batches *ipv4.PacketConn

	mu      sync.Mutex
	sources map[netip.AddrPort][]byte // control messages, by peer
}

func newAnsweringConn(conn *net.UDPConn) *answeringConn {
	return &answeringConn{UDPConn: conn, batches: ipv4.NewPacketConn(conn), sources: map[netip.AddrPort][]byte{}}
}

// ReadBatch is how quic-go reads, on the systems that say where a packet was sent.
func (c *answeringConn) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	n, err := c.batches.ReadBatch(messages, flags)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range messages[:max(n, 0)] {
		// Any packet brings back an entry that strangers have crowded out.
		peer := addrPort(m.Addr)
		if _, known := c.sources[peer]; !known || bytes.HasPrefix(m.Buffers[0][:m.N], []byte{knockV1}) {
			if len(c.sources) >= maxExpected {
				clear(c.sources)
			}
			c.sources[peer] = udpport.AnswerFrom(m.OOB[:m.NN])
		}
	}
	return n, err
}

// WriteMsgUDP is how quic-go writes there.
func (c *answeringConn) WriteMsgUDP(packet, control []byte, to *net.UDPAddr) (int, int, error) {
	c.mu.Lock()
	source := c.sources[addrPort(to)]
	c.mu.Unlock()
	if source != nil && udpport.AnswerFrom(control) == nil { // or else quic-go has named one
		if n, controlSize, err := c.UDPConn.WriteMsgUDP(packet, slices.Concat(source, control), to); err == nil {
			return n, controlSize, nil
		} // The machine may have lost that address.
	}
	return c.UDPConn.WriteMsgUDP(packet, control, to)
}
