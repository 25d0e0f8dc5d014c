package light

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
	"keystead.example/keystead/internal/sync/routes"
)

// WayWithoutUDP is how devices that have no UDP watch their servers.
type WayWithoutUDP string

// The ways.
const (
	// ByConnection is a connection to each, as on a list with no gateways.
	ByConnection WayWithoutUDP = ""
	// ByFewerConnections leaves out the servers on standby. No real device does: it lost to gateways, in journal/gateways.md.
	ByFewerConnections WayWithoutUDP = "fewer-connections"
	// ByGateway needs real relays that are gateways.
	ByGateway WayWithoutUDP = "gateways"
)

// gatewayDepth is as in package routes.
const gatewayDepth = 4

// gateways returns the places of those that a device uses.
func (d *device) gateways() (places []*place) {
	for _, i := range d.vault.relays {
		if p := &d.vault.places[i]; d.plan.NoUDP && d.crowd.WithoutUDP == ByGateway && p.server != ideal && len(places) < gatewayDepth {
			places = append(places, p)
		}
	}
	return places
}

// makeDoors gives a device the paths by which its delivery client reaches a gateway that it does not hold.
func (d *device) makeDoors() {
	for _, p := range d.gateways() {
		door := *p
		door.Path = delivery.Gateways([]wire.Path{p.Path})[0].Path
		d.doors = append(d.doors, path{place: &door, device: d})
	}
}

func (d *device) withGateways(wants []delivery.Want) []delivery.Want {
	for i := range d.doors {
		wants = append(wants, delivery.Want{Path: d.doors[i].Path, Use: delivery.Gateway})
	}
	return wants
}

func (d *device) withoutStandby(choices []routes.Choice) []routes.Choice {
	if !d.plan.NoUDP || d.crowd.WithoutUDP != ByFewerConnections {
		return choices
	}
	return slices.DeleteFunc(slices.Clone(choices), func(c routes.Choice) bool { return c.Standby })
}

// sentThrough has a ticket be one that came through the relays that a device holds.
func (d *device) sentThrough(sealed *datagram.Pass, pass *delivery.Pass, then time.Time) {
	gateways := d.gateways()
	for _, p := range slices.Backward(gateways[:min(len(gateways), usualRelays)]) {
		sealed.SentTo(datagram.NetworkOf(d.crowd.network.Servers[p.server].Addr()), then)
		pass.Network, pass.Trip = delivery.NetworkAt(p.Server.Key), p.trip+d.hop()
	}
}

// hop is the round trip from a gateway to a server. It is taken to be as long as a device's own.
func (d *device) hop() time.Duration { return d.vault.places[0].trip }

// forward gathers a step's datagrams for one write, as a real device's outbox does. One for a server that is to be silent goes no further.
func (r *route) forward(m *wire.Forward) {
	d := r.device
	d.crowd.count(Forwarded)
	var target *path
	silent := d.anyPath(m.To.Role, func(p *path) bool {
		if p.server == ideal || wire.TargetOf(p.Role, p.Server.Key) != m.To {
			return false
		}
		target = p
		return p.silentFor() > 0
	})
	if target != nil {
		target.offerDatagram(m.Data)
	}
	switch {
	case silent || d.crowd.loses():
	case r.corked != nil:
		r.corked = wire.Append(r.corked, m)
	default:
		if r.forwards == nil {
			d.forwarding = append(d.forwarding, r)
		}
		r.forwards = wire.Append(r.forwards, m)
	}
}

func (d *device) sendForwards() {
	for _, r := range d.forwarding {
		if r.conn != nil {
			r.send(r.forwards)
		}
		r.forwards = nil
	}
	d.forwarding = nil
}

// takeForwarded hands a datagram over once it has made its hop.
func (r *route) takeForwarded(m *wire.Forwarded) {
	if d, conn := r.device, r.conn; !d.crowd.loses() {
		d.later(d.hop(), func() {
			if r.route == r && r.conn == conn {
				d.delivery.Read(r.Path, m)
			}
		})
	}
}
