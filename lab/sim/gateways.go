package sim

import (
	"bytes"
	"net/netip"
	"slices"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
	"keystead.example/keystead/internal/sync/routes"
)

// After "setup gateways" every relay passes datagrams on, and tells about them whatever lies it has been told to.

// gatewayCount is as in package routes.
const gatewayCount = 4

// withGateways is the driver's part.
func (c *carrier) withGateways(wants []delivery.Want) []delivery.Want {
	if !c.d.w.gateways || len(wants) == 0 || c.d.Core == nil {
		return wants
	}
	r := c.d.Core.Replica
	if secret, _ := r.Places.Rendezvous(); r.Editions.Servers() != nil {
		wants = append(wants, delivery.Gateways(routes.Paths(secret, r.Editions.Servers().InService(), wire.Relay, gatewayCount))...)
	}
	for i := range wants {
		wants[i].NoUDP = c.d.hardware().udp.off
	}
	return wants
}

// flow is one path of one connection to a gateway.
type flow struct {
	conn   *conn
	number uint8
	to     *server
}

func (s *server) address() netip.Addr {
	return netip.AddrFrom4([4]byte{10, 1, 0, byte(slices.Index(s.w.servers, s))})
}

// passOn gives each flow a port as well as a tag, since servers know their callers by address.
func (s *server) passOn(c *conn, m *wire.Forward) {
	i := slices.IndexFunc(s.w.servers, func(o *server) bool { return wire.TargetOf(o.role, o.entry.Key) == m.To })
	f := flow{c, m.Flow, s.w.servers[i]}
	if s.flows == nil {
		s.flows = map[flow]uint16{}
	}
	if s.flows[f] == 0 {
		s.flows[f] = uint16(len(s.flows) + 1)
	}
	from := netip.AddrPortFrom(s.address(), s.flows[f])
	f.to.callers[from] = caller{carrier: &carrier{d: c.device}, path: wire.Path{Role: f.to.role, Server: f.to.entry}, flow: &f}
	s.w.env.Stats["datagrams forwarded"]++
	f.hop(func() { f.to.take(from, datagram.AppendTagged(nil, datagram.TypeFromGateway, datagram.Tag{1}, m.Data)) })
}

// hop carries a datagram between the gateway and the server. A device that a script has cut off from a server stays so.
func (f *flow) hop(arrive func()) {
	d := f.conn.device
	d.w.env.After(f.conn.route.server.latency+f.to.latency, func() {
		if !f.to.down && !d.cut[f.to] {
			arrive()
		}
	})
}

func (f *flow) passBack(tagged []byte) {
	_, inner, _ := datagram.CutTag(datagram.TypeToGateway, bytes.Clone(tagged))
	f.hop(func() {
		if gateway := f.conn.route.server; !gateway.frozen && !f.conn.closed {
			gateway.emit(f.conn, &wire.Forwarded{Flow: f.number, Data: inner})
		}
	})
}
