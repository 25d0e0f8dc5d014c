package delivery

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// gatewayAddr is where a server's datagrams come from when the server is a gateway.
func (s *server) gatewayAddr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, s.path.Channel[0]}), 1000)
}

// passOn does a gateway's work on the way to a server.
func (r *rig) passOn(gateway *server, m *wire.Forward) {
	for _, s := range r.servers {
		if !gateway.blocks && m.To == wire.TargetOf(s.path.Role, s.path.Server.Key) {
			s.flow = m.Flow
			r.transmit(s, gateway.gatewayAddr(), m.Data)
		}
	}
}

// passBack does the work of the gateway at an address, if there is one, on the way to the device.
func (r *rig) passBack(s *server, to netip.AddrPort, b []byte) {
	for _, gateway := range r.servers {
		if gateway.gatewayAddr() == to && gateway.joined && !gateway.blocks {
			r.Read(gateway.path, &wire.Forwarded{Flow: s.flow, Data: b})
			r.step()
		}
	}
}

// behindGateways returns an idle device without UDP, which holds connections to two relays and watches its mailboxes through those.
func behindGateways(t *testing.T, n, seed int) (r *rig, mailboxes, gateways []*server) {
	r = newRig(t, n+2, seed)
	mailboxes, gateways = r.servers[:n], r.servers[n:]
	var wants []Want
	for i, s := range r.servers {
		s.path.Server.Key = wire.Key{byte(i + 1)}
		if i < n {
			wants = append(wants, Want{Path: s.path, Use: Watch, NoUDP: true})
			continue
		}
		s.path.Role = wire.Relay
		wants = append(wants, Want{Path: s.path, Use: Hold, NoUDP: true})
		wants = append(wants, Gateways([]wire.Path{s.path})...)
	}
	r.Want(wants)
	r.step()
	r.pass(2 * time.Minute)
	for _, s := range mailboxes {
		l := r.line(s.path)
		r.expect(l.indirect && l.lease != nil && l.conn == none, "a mailbox is not watched through a gateway: %+v", *l)
	}
	r.dials, r.handshakes = 0, 0
	return r, mailboxes, gateways
}

// carriedBy returns the mailboxes whose leases go through a gateway.
func (r *rig) carriedBy(gateway *server) []*server {
	return slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return !r.line(s.path).goesBy(r.line(gateway.path)) })
}

// leavesBadGateway has one gateway stop passing datagrams, at each second of a beat, while a mailbox behind the other fails.
// Two mailboxes are then late together, as in a crowd. The one behind the bad gateway must be read in time, and through the good one.
func leavesBadGateway(t *testing.T, fail func(*server)) {
	for failing := range 2 {
		for idle := time.Duration(0); idle < askEvery; idle += time.Second {
			r, _, gateways := behindGateways(t, 3, 0)
			bad, good := gateways[0], gateways[1]
			if len(r.carriedBy(bad)) > 1 {
				bad, good = good, bad
			}
			r.expect(len(r.carriedBy(bad)) == 1 && len(r.carriedBy(good)) == 2, "the mailboxes are not spread over both gateways")
			r.pass(idle)
			hidden := r.carriedBy(bad)[0]
			bad.blocks = true
			fail(r.carriedBy(good)[failing])
			r.deposit(hidden)
			r.current(promise)
			moved := slices.Contains(r.carriedBy(good), hidden)
			r.expect(moved && r.handshakes == 0, "it goes by the good gateway: %v, after %d handshakes", moved, r.handshakes)
		}
	}
}

func TestABadGatewayBesideAHungMailboxIsLeft(t *testing.T) {
	leavesBadGateway(t, func(s *server) { s.deaf, s.hung = true, true })
}

func TestABadGatewayBesideACrowdedMailboxIsLeft(t *testing.T) {
	leavesBadGateway(t, func(s *server) { s.deaf, s.sheds = true, true })
}
