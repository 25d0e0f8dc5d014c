package server

import (
	"container/list"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// errNoInput is temporary, so crypto/tls keeps its place and can be called again.
var errNoInput error = unix.EAGAIN

// inputEvents are edge-triggered, as all of a socket's are. Otherwise the kernel
// would look at each socket again in the next turn, to find it empty.
const inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP

// socket is the link for a TCP connection on an event loop. To crypto/tls it is
// a net.Conn that never blocks: it reads what the loop has fetched, and keeps
// what the kernel will not take yet.
type socket struct {
	net.Conn // nil: crypto/tls calls only the methods below
	conn     *conn
	loop     *loop
	tls      *tls.Conn

	forTicket bool // its ClientHello says that it is only for one

	// The loop's own.
	queued *list.Element // in loop.waiting
	line   int           // likewise
	came   time.Duration // likewise
	worker *worker       // during the handshake
	ended  bool          // TLS has no more input, and the socket closes once it is resumed
	intake

	aborted, resumed atomic.Bool

	flushing sync.Mutex // keeps chunks in order; taken before any other lock

	mu     sync.Mutex
	fd     int    // -1 once closed
	held   []byte // a loop's buffer, from hold to release
	unsent []byte
	paused bool
}

func (s *socket) abort() {
	if !s.aborted.Swap(true) {
		s.loop.post(s)
	}
}

func (s *socket) resume() {
	if !s.resumed.Swap(true) {
		s.loop.post(s)
	}
}

// attend is the loop's answer to a new socket, and to abort and resume.
func (s *socket) attend() {
	switch {
	case s.fd < 0:
	case s.aborted.Load():
		s.close()
	case s.tls == nil && s.queued == nil:
		s.loop.waiting.of(s).enter(s)
	case s.resumed.Swap(false) && s.conn.receive(nil, &s.loop.batch):
		if s.ended {
			s.close()
		} else {
			s.setPaused(false)
		}
	}
}

func (s *socket) start(place *list.Element) {
	l := s.loop
	l.waiting.of(s).serve(s)
	s.tls, s.worker = tls.Server(s, s.conn.server.tls), l.takeWorker(s, place)
	s.conn.tls = s.tls
	l.sockets = append(l.sockets, make([]*socket, max(0, s.fd+1-len(l.sockets)))...)
	l.sockets[s.fd] = s
	if l.watch(unix.EPOLL_CTL_ADD, s.fd, int32(s.fd), unix.EPOLLET|inputEvents) != nil {
		s.close()
		return
	}
	s.read(false)
}

func (s *socket) ready(events uint32) {
	if events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 && s.paused {
		s.close()
		return
	}
	if events&unix.EPOLLOUT != 0 && s.sendUnsent() && s.worker == nil {
		s.flush()
	}
	if events&^unix.EPOLLOUT != 0 && !s.paused {
		s.read(events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0)
	}
}

// read fetches input, for the loop to have digested before the turn ends.
// If the client's side has ended, that may lie behind the input.
func (s *socket) read(hungUp bool) {
	l := s.loop
	n, errno := recv(s.fd, l.cipher[l.used:][:readSize])
	if errno == unix.EAGAIN {
		return
	} else if n == 0 {
		// The client has gone. A reset says all that a FIN and its acknowledgement would.
		_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		s.close()
		return
	}
	s.conn.server.month.Stream(n)
	if hungUp || n == readSize {
		s.setPaused(false) // watching anew brings an event for what is left
	}
	s.input, l.fetched = l.cipher[l.used:][:n], append(l.fetched, s)
	if l.used += n; len(l.cipher)-l.used < readSize {
		l.deliver()
	}
}

func (s *socket) digest() {
	if s.fd < 0 || s.worker != nil && !s.shake() {
		return
	}
	var (
		l        = s.loop
		n, plain int
		err      error
	)
	// crypto/tls is given one record at a time, so it has none left when the input is gone.
	for err == nil && len(s.input) > 0 && plain < len(l.plain) {
		n, err = s.decrypt(s.tls, l.plain[plain:])
		plain += n
	}
	if plain > 0 && !s.conn.receive(l.plain[:plain], &l.batch) {
		s.setPaused(true)
	}
	if err != nil && err != errNoInput || len(s.input) > 0 { //nolint:errorlint // crypto/tls passes it on as it is.
		if s.input, s.ended = nil, true; !s.paused {
			s.close()
		}
	}
}

// shake runs the handshake as far as the input goes, and reports whether it has succeeded.
func (s *socket) shake() bool {
	w := s.worker
	if done, _ := w.next(); !done {
		return false
	}
	s.worker, s.shaken = nil, true
	s.conn.endHandshake(w.place, w.err)
	s.loop.releaseWorker(w)
	if w.err != nil {
		s.close()
	}
	return w.err == nil
}

func (s *socket) close() {
	s.aborted.Store(true)
	if s.worker != nil {
		s.input = nil
		s.shake() // fails, and calls close again
		return
	}
	s.loop.waiting.of(s).leave(s)
	if s.tls != nil {
		// Closing alone would leave it watched while a child process holds a copy.
		_ = s.loop.watch(unix.EPOLL_CTL_DEL, s.fd, 0, 0)
		s.loop.sockets[s.fd] = nil
	}
	s.mu.Lock()
	s.sendHeld()
	_ = unix.Close(s.fd)
	s.fd = -1
	s.setUnsent(nil)
	s.mu.Unlock()
	s.conn.ended()
}

// Read is how crypto/tls gets its input.
func (s *socket) Read(p []byte) (int, error) {
	s.conn.chargeTLS(len(p))
	if err := s.objection(); err != nil {
		return 0, err
	}
	for len(s.input) == 0 {
		if s.worker == nil {
			return 0, errNoInput
		} else if s.aborted.Load() {
			return 0, net.ErrClosed
		}
		s.worker.yield(false)
	}
	return s.feed(p), nil
}

func (s *socket) setPaused(paused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paused = paused
	s.rewatch()
}

func (s *socket) rewatch() {
	var events uint32 = unix.EPOLLET
	if !s.paused {
		events |= inputEvents
	}
	if len(s.unsent) > 0 {
		events |= unix.EPOLLOUT
	}
	if s.loop.watch(unix.EPOLL_CTL_MOD, s.fd, int32(s.fd), events) != nil {
		s.abort()
	}
}
