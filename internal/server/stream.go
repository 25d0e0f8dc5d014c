package server

import (
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// stream is the link for any net.Conn: one goroutine that reads, and another
// while there is something to write.
type stream struct {
	net.Conn
	conn    *conn
	tls     *tls.Conn
	stop    context.CancelFunc
	ctx     context.Context // ends with the connection
	resumed chan struct{}
	flushes atomic.Int32                // calls of flush that the writer has yet to see to
	tunnel  atomic.Pointer[wire.Tunnel] // if its WebSocket has asked for one
	intake
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// serveStreams accepts connections until ln is closed.
func (s *Server) serveStreams(ln net.Listener) error {
	for {
		nc, err := ln.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			s.metrics.refused.accept.note(netip.AddrPort{})
			time.Sleep(acceptPause)
			continue
		}
		if tcp, ok := nc.(*net.TCPConn); ok {
			_ = tcp.SetKeepAlive(false) // probes would only drain a phone's battery
		}
		s.serveStream(nc)
	}
}

func (s *Server) serveStream(nc net.Conn) {
	addr, _ := netip.ParseAddrPort(nc.RemoteAddr().String()) // other networks count as loopback
	switch st := s.admitStream(addr); {
	case st == nil:
		_ = nc.Close()
	case s.web != nil:
		go st.sort(nc)
	default:
		st.start(s.billed(nc))
	}
}

func (s *Server) admitStream(addr netip.AddrPort) (st *stream) {
	s.admit(addr, func(c *conn) link {
		ctx, stop := context.WithCancel(context.Background())
		st = &stream{conn: c, stop: stop, ctx: ctx, resumed: make(chan struct{}, 1)}
		return st
	})
	return st
}

func (st *stream) start(nc net.Conn) {
	context.AfterFunc(st.ctx, func() { _ = nc.Close() })
	if asked := st.tunnel.Load(); asked != nil {
		go st.runTunnel(nc, asked)
		return
	}
	st.Conn = nc
	st.tls = tls.Server(st, st.conn.server.tls)
	st.conn.tls = st.tls
	go func() {
		if st.handshake() {
			go st.read() // on a new stack, since the handshake has grown this one
		} else {
			st.end()
		}
	}()
}

func (st *stream) end() {
	st.stop()
	st.conn.ended()
}

// awaitPlace returns a place among the handshakes, or nil if the connection ends first.
func (st *stream) awaitPlace() *list.Element {
	place := st.conn.startHandshake(handshakeGrace)
	for ; place == nil; place = st.conn.startHandshake(handshakeGrace) {
		select {
		case <-time.After(handshakeRetry + rand.N(handshakeGrace/4)):
		case <-st.ctx.Done():
			return nil
		}
	}
	return place
}

func (st *stream) handshake() bool {
	place := st.awaitPlace()
	if place == nil {
		return false
	}
	err := st.tls.Handshake()
	st.conn.endHandshake(place, err)
	st.shaken = true
	return err == nil
}

// Read is how crypto/tls reads the network.
func (st *stream) Read(p []byte) (int, error) {
	st.conn.chargeTLS(len(p))
	if err := st.objection(); err != nil {
		return 0, err
	}
	if len(st.input) > 0 {
		return st.feed(p), nil
	}
	st.input = nil // or an idle connection would keep its storage
	n, err := st.Conn.Read(p)
	if n == 0 {
		return 0, err
	}
	st.input = p[:n]
	n = st.feed(p)
	st.input = bytes.Clone(st.input)
	return n, nil // a failure comes again with the next read
}

func (st *stream) read() {
	defer st.end()
	small := make([]byte, 512)
	for {
		n, err := st.decrypt(st.tls, small)
		if !st.deliver(small[:n]) || err != nil {
			return
		}
		for len(st.conn.partial) > 0 || st.conn.skip > 0 {
			ch := newChunk()
			n, err := st.decrypt(st.tls, ch.buf[:])
			ok := st.deliver(ch.buf[:n])
			if chunks.Put(ch); !ok || err != nil {
				return
			}
		}
	}
}

func (st *stream) deliver(data []byte) bool {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	defer b.flush()
	for ; !st.conn.receive(data, b); data = nil {
		b.flush()
		select {
		case <-st.resumed:
		case <-st.ctx.Done():
			return false
		}
	}
	return true
}

func (st *stream) flush() {
	if st.tunnel.Load() != nil { // All that is ever queued for one is a refusal, which it cannot carry.
		st.stop()
	} else if st.flushes.Add(1) == 1 {
		go st.write()
	}
}

func (st *stream) write() {
	for seen := st.flushes.Load(); seen > 0; seen = st.flushes.Add(-seen) {
		for st.conn.writeChunk(st.tls) {
		}
	}
}

func (st *stream) resume() {
	select {
	case st.resumed <- struct{}{}:
	default:
	}
}

func (st *stream) abort() { st.stop() }
