package direct

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/host/transport"
)

// rejoinGap is the pause before an mDNS socket that failed is opened again.
const rejoinGap = time.Second

var groupV4, groupV6 = transport.MDNSv4, transport.MDNSv6

// discovery announces an endpoint by mDNS and hears others. It never queries:
// a newcomer announces itself, and those who can read its name knock. A name is
// the node ID sealed under a fresh nonce, so no two can be linked without the
// secret. A nil discovery does nothing.
type discovery struct {
	ctx     context.Context
	local   netip.AddrPort // of the QUIC socket
	heard   func(name, spared []byte, addr netip.AddrPort)
	readers sync.WaitGroup

	mu       sync.Mutex
	channels map[channelKey]*channel
}

// channel is a socket for one multicast group on one interface.
type channel struct {
	channelKey
	conn net.PacketConn
}

type channelKey struct {
	index int // of the interface
	group *net.UDPAddr
}

// join returns a channel for each interface and family in which the endpoint can be reached. It opens
// those that are missing, does without any that cannot be opened, and closes the rest.
func (d *discovery) join() []*channel {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx.Err() != nil {
		return nil
	}
	unused := maps.Clone(d.channels)
	interfaces, _ := net.Interfaces()
	for _, ifi := range interfaces {
		for _, group := range d.groupsOn(&ifi) {
			key := channelKey{ifi.Index, group}
			if delete(unused, key); d.channels[key] != nil {
				continue
			}
			if conn, err := openChannel(&ifi, group); err == nil {
				c := &channel{key, conn}
				d.channels[key] = c
				d.readers.Go(func() { d.read(c) })
			}
		}
	}
	for _, c := range unused {
		d.drop(c)
	}
	return slices.Collect(maps.Values(d.channels))
}

// groupsOn returns the group of each family in which the QUIC socket can be reached on an interface.
func (d *discovery) groupsOn(ifi *net.Interface) (groups []*net.UDPAddr) {
	lan := ifi.Flags&(net.FlagMulticast|net.FlagPointToPoint) == net.FlagMulticast
	if ifi.Flags&net.FlagUp == 0 || !lan && ifi.Flags&net.FlagLoopback == 0 {
		return nil
	}
	bound := d.local.Addr().WithZone("")
	for _, addr := range transport.InterfaceAddrs(ifi) {
		group := groupV6
		if addr.Is4() {
			group = groupV4
		}
		if (bound.IsUnspecified() || addr == bound) && !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	return groups
}

func openChannel(ifi *net.Interface, group *net.UDPAddr) (net.PacketConn, error) {
	conn, err := bindGroup(ifi, group)
	if err != nil {
		return nil, err
	}
	// Looping packets back is for two devices on one machine.
	if group == groupV4 {
		p := ipv4.NewPacketConn(conn)
		_, _ = p.SetMulticastTTL(255), p.SetMulticastLoopback(true)
		err = errors.Join(p.SetMulticastInterface(ifi), p.JoinGroup(ifi, group))
	} else {
		p := ipv6.NewPacketConn(conn)
		_, _ = p.SetMulticastHopLimit(255), p.SetMulticastLoopback(true)
		err = errors.Join(p.SetMulticastInterface(ifi), p.JoinGroup(ifi, group))
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// read passes on the announcements that a channel hears. If the channel fails, it opens another.
func (d *discovery) read(c *channel) {
	b := make([]byte, transport.MaxMDNSPacket)
	for {
		n, from, err := c.conn.ReadFrom(b)
		if err != nil {
			break
		}
		ip := addrPort(from).Addr()
		if ip.IsUnspecified() { // how Linux sends multicast on loopback
			ip = netip.AddrFrom4([4]byte{127, 0, 0, 1})
		}
		a := decodeAnnouncement(b[:n])
		for _, s := range a.services {
			d.heard(s.name, a.spared, netip.AddrPortFrom(ip, s.port))
		}
	}
	d.mu.Lock()
	failed := d.channels[c.channelKey] == c // or else it was closed on purpose
	if failed {
		d.drop(c)
	}
	d.mu.Unlock()
	if failed && sleep.For(d.ctx, rejoinGap) == nil {
		d.join()
	}
}

// drop needs d.mu.
func (d *discovery) drop(c *channel) {
	delete(d.channels, c.channelKey)
	_ = c.conn.Close()
}

// close follows the end of d.ctx.
func (d *discovery) close() {
	if d == nil {
		return
	}
	d.mu.Lock()
	for _, c := range d.channels {
		d.drop(c)
	}
	d.mu.Unlock()
	d.readers.Wait()
}
