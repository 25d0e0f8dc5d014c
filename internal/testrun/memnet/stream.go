package memnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"keystead.example/keystead/internal/host/sleep"
)

type listener struct {
	network *Network
	addr    netip.AddrPort
	waiting *queue
}

// Listen opens a port for streams.
func (n *Network) Listen(addr string) (net.Listener, error) {
	l, err := claim(n, &n.listeners, addr, func(addr netip.AddrPort) *listener { return &listener{n, addr, newQueue()} })
	if err != nil {
		return nil, err
	}
	return l, nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	p := l.waiting.take()
	return p.conn, p.err
}

func (l *listener) Close() error {
	release(l.network, &l.network.listeners, l.addr.Port(), l)
	for _, p := range l.waiting.abandon() {
		_ = p.conn.Close()
	}
	return nil
}

func (n *Network) dialStream(ctx context.Context, w way, port uint16) (net.Conn, error) {
	for w.dark() {
		if err := sleep.For(ctx, time.Second); err != nil { // The system repeats its SYN.
			return nil, err
		}
	}
	if time.Sleep(2 * (Latency + w.delay())); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if l := find(n, &n.listeners, port); l != nil {
		up, down, from := newQueue(), newQueue(), net.TCPAddrFromAddrPort(netip.AddrPortFrom(loopback, n.choose()))
		if broken := new(atomic.Bool); l.waiting.offer(packet{conn: &stream{up, down, l.Addr(), from, w, broken}}) {
			return &stream{down, up, from, l.Addr(), w, broken}, nil
		}
	}
	return nil, os.NewSyscallError("connect", syscall.ECONNREFUSED)
}

// stream is one end of a connection.
type stream struct {
	in, out       *queue
	local, remote net.Addr
	way           way
	broken        *atomic.Bool // something has been lost, either way
}

func (s *stream) Read(b []byte) (n int, err error) {
	q := s.in
	q.change(func() {
		if err = q.await(); err == nil {
			err = q.packets[0].err // which is the last, and stays
		}
		for err == nil && n < len(b) && q.arrived() && q.packets[0].err == nil {
			p := &q.packets[0]
			copied := copy(b[n:], p.data)
			if n, p.data = n+copied, p.data[copied:]; len(p.data) == 0 {
				q.packets = q.packets[1:]
			}
		}
		q.bytes -= n
	})
	return n, err
}

// Write waits while the reader is far behind.
func (s *stream) Write(b []byte) (n int, err error) {
	if s.loses() {
		return len(b), nil
	}
	q := s.out
	q.mu.Lock()
	defer q.mu.Unlock()
	for ; ; q.changed.Wait() {
		switch {
		case q.unwritten:
			return 0, net.ErrClosed
		case q.writeBy.passed():
			return 0, os.ErrDeadlineExceeded
		case q.unread || len(b) == 0: // The writer learns of the end by reading.
			return len(b), nil
		case q.bytes < capacity:
			q.add(packet{data: bytes.Clone(b), delay: s.way.delay()})
			return len(b), nil
		}
	}
}

// loses reports whether what is sent now is lost. Once the way is open again, that draws a reset.
func (s *stream) loses() bool {
	if s.way.dark() {
		s.broken.Store(true)
	} else if s.broken.Load() {
		s.in.offer(packet{err: io.EOF, delay: 2 * s.way.delay()})
	}
	return s.broken.Load()
}

func (s *stream) Close() error {
	s.in.abandon()
	lost := s.loses()
	s.out.change(func() {
		if s.out.unwritten = true; !lost {
			s.out.add(packet{err: io.EOF, delay: s.way.delay()})
		}
	})
	return nil
}

func (s *stream) LocalAddr() net.Addr  { return s.local }
func (s *stream) RemoteAddr() net.Addr { return s.remote }

func (s *stream) SetReadDeadline(t time.Time) error  { return s.in.setDeadline(&s.in.readBy, t) }
func (s *stream) SetWriteDeadline(t time.Time) error { return s.out.setDeadline(&s.out.writeBy, t) }

func (s *stream) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}
