package direct

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"

	"keystead.example/keystead/internal/proto/wire"
)

const (
	alpn          = "keystead-direct/1"
	handshakeTime = 5 * time.Second
)

var (
	errStranger = errors.New("the other end does not know the meeting secret")

	quicConfig = &quic.Config{
		HandshakeIdleTimeout: handshakeTime,
		// A link is tested when it is used, so an idle one sends nothing.
		MaxIdleTimeout:  12 * time.Hour,
		EnableDatagrams: true, // for probes, which flow control must not hold up
		// The least that QUIC allows fits every tunnel, and probing for more would
		// cost a waking device more bytes than its handshake.
		InitialPacketSize:       1200,
		DisablePathMTUDiscovery: true,
		MaxIncomingStreams:      1,
		MaxIncomingUniStreams:   1,
		// The connection's window exceeds both streams', so bulk cannot use it up.
		InitialStreamReceiveWindow:     1 << 20,
		MaxStreamReceiveWindow:         4 << 20,
		InitialConnectionReceiveWindow: 10 << 20,
		MaxConnectionReceiveWindow:     10 << 20,
	}
)

// calleeTLS has a throwaway key. The proofs, not the certificate, say who is there.
func calleeTLS() *tls.Config {
	_, key, _ := ed25519.GenerateKey(nil)
	config := must(wire.ServerTLS(key))
	config.NextProtos = []string{alpn}
	return config
}

func dialerTLS() *tls.Config {
	config := wire.ClientTLS(wire.Key{})
	config.NextProtos, config.VerifyConnection = []string{alpn}, nil
	return config
}

// admit spares the cost of a handshake for all who have not knocked.
func (e *Endpoint) admit(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.expected[addrPort(client.RemoteAddr)] || !e.knocks.allow(time.Now(), addrPort(client.RemoteAddr), 5) {
		return nil, errStranger
	}
	return ctx, nil
}

func (e *Endpoint) accept(s *socket) error {
	for {
		conn, err := s.listener.Accept(s.ctx)
		if err != nil {
			return err
		}
		e.wg.Go(func() {
			l, err := e.greet(conn, nil)
			if err != nil {
				e.config.Logger.Debug("direct link refused", "addr", conn.RemoteAddr(), "error", err)
			} else if e.adopt(l) {
				e.serve(l)
			}
		})
	}
}

func (e *Endpoint) dial(node nodeID, addr netip.AddrPort, key *key) {
	l, err := e.connect(addr, key)
	adopted := err == nil && e.adopt(l)
	e.mu.Lock()
	delete(e.dialling, node)
	e.mu.Unlock()
	if adopted {
		e.serve(l)
	} else {
		e.config.Logger.Debug("direct link failed", "addr", addr, "error", err)
	}
}

func (e *Endpoint) connect(addr netip.AddrPort, key *key) (*link, error) {
	s := e.socket.Load()
	if s == nil {
		return nil, net.ErrClosed
	}
	conn, err := s.Dial(s.ctx, net.UDPAddrFromAddrPort(addr), dialerTLS(), quicConfig)
	if err != nil {
		return nil, err
	}
	return e.greet(conn, key)
}

// greet exchanges proofs. The dialler passes the key that its knock was answered
// under; the callee passes nil, and says nothing until it has seen a good proof.
func (e *Endpoint) greet(conn *quic.Conn, dialWith *key) (*link, error) {
	refuse := func() { _ = conn.CloseWithError(codeFailed, "") }
	timeout := time.AfterFunc(handshakeTime, refuse)
	defer timeout.Stop()
	l, err := e.exchangeProofs(conn, dialWith)
	if err != nil {
		refuse()
	}
	return l, err
}

func (e *Endpoint) exchangeProofs(conn *quic.Conn, dialWith *key) (*link, error) {
	state := conn.ConnectionState().TLS
	binding, err := state.ExportKeyingMaterial("EXPORTER-keystead-direct", nil, 32)
	if err != nil {
		return nil, err
	}
	var stream *quic.Stream
	prove := func(k *key, p purpose) error {
		_, err := stream.Write(append(e.id[:], k.prove(p, binding, e.id)...))
		return err
	}
	keys, theirs := []*key{dialWith}, forCallee
	if dialWith == nil {
		keys, theirs = e.currentKeys(), forDialer
		stream, err = conn.AcceptStream(e.ctx)
	} else if stream, err = conn.OpenStream(); err == nil {
		err = prove(dialWith, forDialer)
	}
	if err != nil {
		return nil, err
	}
	var greeting [len(e.id) + proofSize]byte
	if _, err := io.ReadFull(stream, greeting[:]); err != nil {
		return nil, err
	}
	node, proof := nodeID(greeting[:len(e.id)]), greeting[len(e.id):]
	for _, k := range keys {
		if node == e.id || !hmac.Equal(proof, k.prove(theirs, binding, node)) {
			continue
		}
		if dialWith == nil {
			if err := prove(k, forCallee); err != nil {
				return nil, err
			}
		}
		return newLink(conn, stream, node, k)
	}
	return nil, errStranger
}

// adopt makes l the link to its endpoint. It replaces any link with the same
// node or address, whose other end has evidently lost it or restarted.
func (e *Endpoint) adopt(l *link) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.holds(l.key) || e.barred[l.node] || len(e.links) >= maxNodes && e.links[l.node] == nil {
		l.close(codeLeaving)
		return false
	}
	for node, old := range e.links {
		if node == l.node || old.remote() == l.remote() {
			old.close(codeLeaving)
			delete(e.links, node)
		}
	}
	e.links[l.node] = l
	delete(e.expected, l.remote())
	delete(e.broken, l.node.tag())
	addrs := []netip.AddrPort{l.remote()}
	if c := e.cards[l.node.tag()]; c != nil && c.node == l.node {
		addrs = append(addrs, c.addrs...)
	}
	e.remember(l.node, l.key, addrs)
	if c := e.calls[l.node]; c != nil {
		c.cancel()
		delete(e.calls, l.node)
	}
	return true
}

// serve delivers a link's events until it ends, and then seeks another if one is needed.
func (e *Endpoint) serve(l *link) {
	e.config.Logger.Debug("path up", "role", "direct", "addr", l.remote())
	e.config.Handle(Event{Link: l.number, Up: true})
	l.handled.Store(true)
	err := l.receive(func(p *wire.Packet) { e.config.Handle(Event{Link: l.number, Message: p}) })
	e.config.Logger.Debug("path down", "role", "direct", "addr", l.remote(), "error", err)

	e.mu.Lock()
	if e.links[l.node] == l {
		delete(e.links, l.node)
	}
	for _, p := range e.peers {
		if p.node == l.node {
			wake(p.changed)
		}
	}
	closed, _ := errors.AsType[*quic.ApplicationError](err)
	failed := (closed == nil || closed.ErrorCode != codeLeaving) && !e.linked(l.node)
	if failed {
		e.noteFailed(l.node.tag())
	}
	if failed && !e.spares(l.node.tag()) {
		e.call(l.node, l.key, []netip.AddrPort{l.remote()})
		e.mirror.stale.Store(true)
		e.searchAgain()
	}
	e.mu.Unlock()
	e.config.Handle(Event{Link: l.number, Down: true})
}
