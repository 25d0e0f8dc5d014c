package server

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

var errLongHandshake = errors.New("handshake too long")

// stream is the link for any net.Conn: one goroutine that reads, and another
// while there is something to write.
type stream struct {
	net.Conn
	conn    *conn
	tls     *tls.Conn
	stop    context.CancelFunc
	ctx     context.Context // ends with the connection
	resumed chan struct{}
	flushes atomic.Int32 // calls of flush that the writer has yet to see to
	budget  int          // bytes that the handshake may still read; negative after it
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
		addr, _ := netip.ParseAddrPort(nc.RemoteAddr().String()) // other networks count as loopback
		if st := s.admitStream(addr); st != nil {
			st.start(nc)
		} else {
			_ = nc.Close()
		}
	}
}

func (s *Server) admitStream(addr netip.AddrPort) (st *stream) {
	s.admit(addr, func(c *conn) link {
		ctx, stop := context.WithCancel(context.Background())
		st = &stream{conn: c, stop: stop, ctx: ctx, resumed: make(chan struct{}, 1), budget: maxHandshakeBytes}
		return st
	})
	return st
}

func (st *stream) start(nc net.Conn) {
	st.Conn = nc
	st.tls = tls.Server(st, st.conn.server.tls)
	context.AfterFunc(st.ctx, func() { _ = nc.Close() })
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

func (st *stream) handshake() bool {
	place := st.conn.startHandshake()
	for ; place == nil; place = st.conn.startHandshake() {
		select {
		case <-time.After(handshakeRetry + rand.N(handshakeGrace/4)):
		case <-st.ctx.Done():
			return false
		}
	}
	err := st.tls.Handshake()
	st.conn.endHandshake(place, err)
	st.budget = -1
	return err == nil
}

// Read is how crypto/tls reads the network.
func (st *stream) Read(p []byte) (int, error) {
	st.conn.chargeTLS(len(p))
	if st.budget < 0 {
		return st.Conn.Read(p)
	} else if st.budget == 0 {
		return 0, errLongHandshake
	}
	n, err := st.Conn.Read(p[:min(len(p), st.budget)])
	st.budget -= n
	return n, err
}

func (st *stream) read() {
	defer st.end()
	small := make([]byte, 512)
	for {
		n, err := st.tls.Read(small)
		if !st.deliver(small[:n]) || err != nil {
			return
		}
		for len(st.conn.partial) > 0 || st.conn.skip > 0 {
			ch := newChunk()
			n, err := st.tls.Read(ch.buf[:])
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
	if st.flushes.Add(1) == 1 {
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
