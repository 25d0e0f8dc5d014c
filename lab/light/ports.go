package light

import (
	"errors"
	"net/netip"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/lab/workload"
)

// ports carries all of a crowd's datagrams. A server tells leases apart by source address and port. So on loopback,
// where each device has an address, all share the same few sockets. Elsewhere each socket carries one path to each server.
type ports struct {
	network Network
	sockets []udpport.Port
	paths   map[end]*path
	used    []int // sockets, by server
	// Loopback addresses are dealt to the processes in turn.
	next, stride int
}

// end is what tells a path's datagrams from all others.
type end struct {
	socket int
	udpport.Addr
}

func newPorts(network Network, index, of int) ports {
	return ports{network: network, paths: map[end]*path{}, used: make([]int, len(network.Servers)), next: 1 + index, stride: of}
}

// assign gives a device its address, and each of its paths a socket if it has UDP.
func (ps *ports) assign(d *device) error {
	if ps.network.Block != 0 {
		d.addr = netip.AddrFrom4([4]byte{ps.network.Block, 128 | byte(ps.next>>16), byte(ps.next >> 8), byte(ps.next)})
		ps.next += ps.stride
		clear(ps.used)
	}
	for i := range d.paths {
		p := &d.paths[i]
		if p.server == ideal || d.plan.NoUDP {
			continue
		}
		p.socket = ps.used[p.server]
		ps.used[p.server]++
		if p.socket == len(ps.sockets) {
			socket, err := ps.network.Listen()
			if err != nil {
				return err
			}
			ps.sockets = append(ps.sockets, socket)
		}
		ps.paths[ps.endOf(p)] = p
	}
	return nil
}

func (ps *ports) endOf(p *path) end {
	return end{p.socket, udpport.Addr{Remote: ps.network.Servers[p.server], Local: p.device.addr}}
}

func (ps *ports) send(p *path, datagram []byte) {
	c := p.device.crowd
	if !p.passesDatagrams() || c.loses() {
		return
	}
	p.offerDatagram(datagram)
	if socket, to := ps.sockets[p.socket], ps.endOf(p).Addr; c.Distance.Least == 0 {
		socket.Send(to, datagram)
	} else {
		c.far.after(p.trip, func() { socket.Send(to, datagram) })
	}
}

func (p *path) passesDatagrams() bool { return !p.device.plan.NoUDP && p.silentFor() == 0 }

// silentFor is how much longer the workload has the path's server offline, which is left to the devices to carry out.
func (p *path) silentFor() time.Duration {
	c := p.device.crowd
	for _, f := range c.Servers[p.server].Faults {
		if now := c.now(); f.Do == workload.Offline && f.Holds(now) {
			return f.Until - now
		}
	}
	return 0
}

func (ps *ports) serve(c *Crowd) {
	for i, socket := range ps.sockets {
		go socket.Serve(reader{c, i})
	}
}

func (ps *ports) close() (err error) {
	for _, socket := range ps.sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}

// reader gives one socket's datagrams to their devices.
type reader struct {
	*Crowd
	socket int
}

func (r reader) Take(from udpport.Addr, datagram []byte) {
	if r.network.Block == 0 {
		from.Local = netip.Addr{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.ports.paths[end{r.socket, from}]; p != nil && r.ctx.Err() == nil && p.device.visit != nil && p.passesDatagrams() && !r.loses() && p.device.delivery.Take(p.Path, datagram) {
		p.device.step()
	}
}

func (reader) EndTurn() {}
