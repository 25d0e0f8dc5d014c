package direct

import (
	"bytes"
	"encoding/base32"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"keystead.example/keystead/internal/transport"
)

const (
	serviceName = "_keystead._udp.local."
	// nameTTL is short because each name is used once.
	nameTTL = 10
	// sparedStep pads the list of spared devices, so that its length says little.
	sparedStep = 8
	maxSpared  = 4 * sparedStep
)

var (
	// announceGaps repeat an announcement, since Wi-Fi does not retry multicast.
	announceGaps = []time.Duration{250 * time.Millisecond, 2 * time.Second}

	nameEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	groupV4      = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353}
	groupV6      = &net.UDPAddr{IP: net.ParseIP("ff02::fb"), Port: 5353}
)

// multicaster is what IPv4 and IPv6 sockets have in common.
type multicaster interface {
	JoinGroup(*net.Interface, net.Addr) error
	SetMulticastInterface(*net.Interface) error
	SetMulticastLoopback(bool) error
}

type family struct {
	conn    net.PacketConn
	options multicaster
	group   *net.UDPAddr
}

// discovery announces an endpoint by mDNS and hears others. It never queries:
// a newcomer announces itself, and those who can read its name knock. A name is
// the node ID sealed under a fresh nonce, so no two can be linked without the
// secret. A nil discovery does nothing.
type discovery struct {
	local    netip.AddrPort
	families []family
	mu       sync.Mutex // the outgoing interface is a setting of the socket
}

// openDiscovery does without any family whose socket cannot be opened.
func openDiscovery(local netip.AddrPort) *discovery {
	d := &discovery{local: local}
	// Go binds a multicast address as the wildcard, shared with other responders.
	if conn, err := net.ListenUDP("udp4", groupV4); err == nil {
		options := ipv4.NewPacketConn(conn)
		_ = options.SetMulticastTTL(255)
		d.families = append(d.families, family{conn, options, groupV4})
	}
	if conn, err := net.ListenUDP("udp6", groupV6); err == nil {
		options := ipv6.NewPacketConn(conn)
		_ = options.SetMulticastHopLimit(255)
		d.families = append(d.families, family{conn, options, groupV6})
	}
	for _, f := range d.families {
		_ = f.options.SetMulticastLoopback(true) // for two devices on one machine
	}
	return d
}

func (d *discovery) close() {
	if d != nil {
		for _, f := range d.families {
			_ = f.conn.Close()
		}
	}
}

func (d *discovery) listen(wg *sync.WaitGroup, heard func(name, spared []byte, addr netip.AddrPort)) {
	if d == nil {
		return
	}
	for _, f := range d.families {
		wg.Go(func() {
			b := make([]byte, 1500)
			for {
				n, from, err := f.conn.ReadFrom(b)
				if errors.Is(err, net.ErrClosed) {
					return
				} else if err != nil {
					continue
				}
				ip := addrPort(from).Addr()
				if ip.IsUnspecified() { // how Linux sends multicast on loopback
					ip = netip.AddrFrom4([4]byte{127, 0, 0, 1})
				}
				a := decodeAnnouncement(b[:n])
				for _, s := range a.services {
					heard(s.name, a.spared, netip.AddrPortFrom(ip, s.port))
				}
			}
		})
	}
}

// each visits every interface and family in which the endpoint can be reached.
func (d *discovery) each(visit func(*net.Interface, family)) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	interfaces, _ := net.Interfaces()
	for i := range interfaces {
		ifi := &interfaces[i]
		lan := ifi.Flags&(net.FlagMulticast|net.FlagPointToPoint) == net.FlagMulticast
		if ifi.Flags&net.FlagUp == 0 || !lan && ifi.Flags&net.FlagLoopback == 0 {
			continue
		}
		addrs := transport.InterfaceAddrs(ifi)
		for _, f := range d.families {
			if d.serves(f, addrs) {
				visit(ifi, f)
			}
		}
	}
}

func (d *discovery) join() {
	d.each(func(ifi *net.Interface, f family) { _ = f.options.JoinGroup(ifi, f.group) }) // fails if it is joined already
}

// announce names each interface explicitly, so it needs no route, and returns
// how many packets it sent.
func (e *Endpoint) announce() (sent int) {
	e.mu.Lock()
	keys, spared := e.keys, e.spared()
	e.mu.Unlock()
	if len(keys) == 0 {
		return 0
	}
	e.socket.discovery.join()
	e.socket.discovery.each(func(ifi *net.Interface, f family) {
		a := announcement{spared: keys[0].seal(nil, forSpared, encodeSpared(e.id, spared))}
		for _, k := range keys {
			a.services = append(a.services, service{k.seal(nil, forName, e.id[:]), e.socket.local.Port()})
		}
		if f.options.SetMulticastInterface(ifi) == nil {
			if _, err := f.conn.WriteTo(a.encode(), f.group); err == nil {
				sent++
			}
		}
	})
	return sent
}

// encodeSpared pads with the sender's own tag. No device spares its own copies, so that has no effect.
func encodeSpared(from nodeID, spared []Tag) []byte {
	b, spared := from[:], spared[:min(len(spared), maxSpared)]
	for i := 0; i < max(len(spared), 1) || i%sparedStep != 0; i++ {
		tag := from.tag()
		if i < len(spared) {
			tag = spared[i]
		}
		b = append(b, tag[:]...)
	}
	return b
}

// isSpared reports whether list is from's, and names tag.
func isSpared(list []byte, from nodeID, tag Tag) bool {
	tags, ok := bytes.CutPrefix(list, from[:])
	return ok && slices.ContainsFunc(slices.Collect(slices.Chunk(tags, len(tag))), func(t []byte) bool { return bytes.Equal(t, tag[:]) })
}

// serves reports whether the QUIC socket can be reached, in f's family, on an
// interface with these addresses.
func (d *discovery) serves(f family, addrs []netip.Addr) bool {
	bound := d.local.Addr().WithZone("")
	return slices.ContainsFunc(addrs, func(a netip.Addr) bool {
		return a.Is4() == (f.group == groupV4) && (bound.IsUnspecified() || a == bound)
	})
}

// heardName knocks for a newcomer, unless each spares the other. It announces in
// turn, so that the newcomer knocks too and opens its own firewall.
func (e *Endpoint) heardName(name, spared []byte, addr netip.AddrPort) {
	keys := e.currentKeys()
	plain, key := unseal(keys, forName, name)
	if len(plain) != len(e.id) || nodeID(plain) == e.id || !e.knocks.Allow() {
		return
	}
	node := nodeID(plain)
	list, _ := unseal(keys, forSpared, spared)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.spares(node.tag()) && isSpared(list, node, e.id.tag()) {
		return
	}
	if l := e.links[node]; l != nil {
		l.probeIfQuiet() // the other end may have given up on it
		return
	}
	fresh := e.calls[node] == nil
	calling := e.call(node, key, []netip.AddrPort{addr})
	if calling && fresh && !e.answering {
		e.answering = true
		e.wg.Go(func() { e.announceBack(node) })
	}
}

func (e *Endpoint) announceBack(node nodeID) {
	sleep(e.ctx, firstGap)
	e.mu.Lock()
	linked := e.linked(node)
	e.answering = false
	e.mu.Unlock()
	if !linked {
		e.announce()
	}
}

type service struct {
	name []byte
	port uint16
}

type announcement struct {
	services []service
	spared   []byte // sealed
}

// encode makes one SRV record for each service, and a TXT record. The hearer takes
// the address from the packet, so no host name is given away.
func (a announcement) encode() []byte {
	m := dnsmessage.Message{Header: dnsmessage.Header{Response: true, Authoritative: true}}
	for _, s := range a.services {
		m.Answers = append(m.Answers, dnsmessage.Resource{
			Header: dnsmessage.ResourceHeader{
				Name:  dnsmessage.MustNewName(nameEncoding.EncodeToString(s.name) + "." + serviceName),
				Class: dnsmessage.ClassINET, TTL: nameTTL,
			},
			Body: &dnsmessage.SRVResource{Port: s.port, Target: dnsmessage.MustNewName("keystead.local.")},
		})
	}
	m.Answers = append(m.Answers, dnsmessage.Resource{Header: m.Answers[0].Header, Body: &dnsmessage.TXTResource{TXT: []string{string(a.spared)}}})
	return must(m.Pack())
}

// decodeAnnouncement stops at the first record that is not one of ours, which
// makes other services' traffic cheap to ignore.
func decodeAnnouncement(packet []byte) (a announcement) {
	var p dnsmessage.Parser
	if header, err := p.Start(packet); err != nil || !header.Response || p.SkipAllQuestions() != nil {
		return a
	}
	for {
		header, err := p.AnswerHeader()
		if err != nil {
			break
		}
		label, ours := strings.CutSuffix(header.Name.String(), "."+serviceName)
		name, err := nameEncoding.DecodeString(label)
		if !ours || err != nil {
			break
		}
		if header.Type == dnsmessage.TypeTXT {
			if txt, err := p.TXTResource(); err == nil && len(txt.TXT) == 1 {
				a.spared = []byte(txt.TXT[0])
			}
			break
		}
		srv, err := p.SRVResource()
		if err != nil || len(a.services) == maxSecrets {
			break
		}
		a.services = append(a.services, service{name, srv.Port})
	}
	return a
}
