package direct

import (
	"bytes"
	"encoding/base32"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"keystead.example/keystead/internal/host/sleep"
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
)

// announce names each interface explicitly, so it needs no route, and returns
// how many packets it sent.
func (e *Endpoint) announce() (sent int) {
	e.mu.Lock()
	keys, spared := e.keys, e.spared()
	e.mu.Unlock()
	s := e.socket.Load()
	if len(keys) == 0 || s == nil {
		return 0
	}
	for _, c := range s.discovery.join() {
		a := announcement{spared: keys[0].seal(nil, forSpared, encodeSpared(e.id, spared))}
		for _, k := range keys {
			a.services = append(a.services, service{k.seal(nil, forName, e.id[:]), s.local.Port()})
		}
		if _, err := c.conn.WriteTo(a.encode(), c.group); err == nil {
			sent++
		}
	}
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

// heardName knocks for a newcomer, unless each spares the other. It announces in
// turn, so that the newcomer knocks too and opens its own firewall.
func (e *Endpoint) heardName(name, spared []byte, addr netip.AddrPort) {
	keys := e.currentKeys()
	plain, key := unseal(keys, forName, name)
	if len(plain) != len(e.id) || nodeID(plain) == e.id || !e.knocks.allow(time.Now(), addr, 1) {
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
	_ = sleep.For(e.ctx, firstGap)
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
