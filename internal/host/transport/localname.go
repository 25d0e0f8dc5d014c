package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// Names in .local are answered by the machines themselves, by mDNS. Go asks that way only through the C library,
// which these programs do without. So this is the one-shot query of RFC 6762, section 5.1.

const (
	// Wi-Fi does not retry multicast, so a query is sent localQueries times, localQueryGap apart.
	localQueries  = 3
	localQueryGap = time.Second
	// MaxMDNSPacket is the limit of RFC 6762. On Windows, a packet too long for the buffer is a read error.
	MaxMDNSPacket = 9000
)

// The multicast groups of mDNS.
var (
	MDNSv4 = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353}
	MDNSv6 = &net.UDPAddr{IP: net.ParseIP("ff02::fb"), Port: 5353}
)

// IsLocalName reports whether a host's name is in .local.
func IsLocalName(host string) bool {
	return strings.HasSuffix(strings.ToLower(rooted(host)), ".local.")
}

func rooted(host string) string { return strings.TrimSuffix(host, ".") + "." }

// askNeighbours asks every local network for a host's addresses.
func askNeighbours(ctx context.Context, host string) ([]netip.Addr, error) {
	name, err := dnsmessage.NewName(rooted(host))
	if err != nil {
		return nil, err
	}
	query := dnsmessage.Message{Header: dnsmessage.Header{ID: uint16(rand.Uint32())}, Questions: []dnsmessage.Question{
		{Name: name, Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET},
		{Name: name, Type: dnsmessage.TypeAAAA, Class: dnsmessage.ClassINET},
	}}
	packet, err := query.Pack()
	if err != nil {
		return nil, err
	}
	return firstOf(ctx, []func(context.Context) ([]netip.Addr, error){
		func(ctx context.Context) ([]netip.Addr, error) { return askGroup(ctx, "udp4", packet, host) },
		func(ctx context.Context) ([]netip.Addr, error) { return askGroup(ctx, "udp6", packet, host) },
	}, each(nextAddrAfter), func([]netip.Addr) {})
}

func askGroup(ctx context.Context, network string, query []byte, host string) ([]netip.Addr, error) {
	unknown := &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	conn, err := net.ListenUDP(network, nil)
	if err != nil {
		return nil, unknown // This machine lacks the family.
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	b := make([]byte, MaxMDNSPacket)
	for range localQueries {
		multicast(conn, network, query)
		_ = conn.SetReadDeadline(time.Now().Add(localQueryGap))
		for {
			n, from, err := conn.ReadFromUDPAddrPort(b)
			if err != nil {
				break
			}
			if ips := addrsIn(b[:n], host, from.Addr().Zone()); len(ips) > 0 {
				return ips, nil
			}
		}
	}
	return nil, unknown
}

// multicast names each interface, so that it needs no route. Those without the family fail, which does no harm.
func multicast(conn *net.UDPConn, network string, packet []byte) {
	choose, group := ipv6.NewPacketConn(conn).SetMulticastInterface, MDNSv6
	if network == "udp4" {
		choose, group = ipv4.NewPacketConn(conn).SetMulticastInterface, MDNSv4
	}
	interfaces, _ := net.Interfaces()
	for _, ifi := range interfaces {
		if ifi.Flags&(net.FlagUp|net.FlagMulticast|net.FlagPointToPoint) == net.FlagUp|net.FlagMulticast && choose(&ifi) == nil {
			_, _ = conn.WriteTo(packet, group)
		}
	}
}

// addrsIn returns a host's addresses in an answer. Link-local ones of IPv6 are of use only with the zone that it came from.
func addrsIn(packet []byte, host, zone string) (ips []netip.Addr) {
	var m dnsmessage.Message
	if m.Unpack(packet) != nil || !m.Response {
		return nil
	}
	for _, record := range slices.Concat(m.Answers, m.Additionals) {
		if !strings.EqualFold(record.Header.Name.String(), rooted(host)) {
			continue
		}
		switch body := record.Body.(type) {
		case *dnsmessage.AResource:
			ips = append(ips, netip.AddrFrom4(body.A))
		case *dnsmessage.AAAAResource:
			if ip := netip.AddrFrom16(body.AAAA); !ip.IsLinkLocalUnicast() {
				ips = append(ips, ip)
			} else if zone != "" {
				ips = append(ips, ip.WithZone(zone))
			}
		}
	}
	return ips
}
