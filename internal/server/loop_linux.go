package server

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/host/udpport"
)

// An event's tag is its socket's descriptor, or one of these.
const (
	wakeTag     = -1
	listenerTag = -2
)

const (
	// readSize is the most that is read from one connection in one turn.
	readSize = 4 * chunkSize
	// eventsPerTurn bounds the connections that are read before any is written to.
	eventsPerTurn = 256
	// heldSize is the most that waits for the end of a turn, for one connection.
	heldSize = 1500
	// handshakesPerTurn keeps a herd from delaying packets by more than half a millisecond.
	handshakesPerTurn = 4
	// restPerHandshake is a loop's pace while the port's reader is behind. Most who dial then do so because their datagrams were
	// dropped, and each handshake would have ten more dropped. It leaves room for devices without UDP. See journal/overloaded-mailboxes.md.
	restPerHandshake = 2500 * time.Microsecond
	// longWait is the wait for a handshake after which it pays to ask whether the client is still there.
	longWait = 100 * time.Millisecond
	// workPerYield is how many events a busy loop handles before other goroutines run.
	workPerYield = 64
)

// loop serves a share of the connections on one goroutine. Only it reads and
// closes them; any goroutine may write.
//
// A turn does one kind of work at a time: all its reads, then all the TLS and
// forwarding, then all its writes, those of handshakes too. That costs less than
// going back and forth between the kernel's code and ours for each message.
type loop struct {
	server   *Server
	epoll    int
	file     *os.File // epoll again, so that waiting parks a goroutine and not a thread
	acceptor *acceptor

	mu    sync.Mutex
	wake  int // an eventfd, or -1 once closed
	inbox []*socket

	sockets []*socket // by descriptor
	waiting lobbies
	retry   *time.Timer
	workers []*worker // idle ones
	stopped bool

	restUntil time.Duration // from handshakes, if the port's reader is behind

	fetched []*socket // their input is in cipher[:used]
	used    int
	holding []*socket // their output is in held
	batch   batch

	cipher [3 * readSize]byte
	plain  [readSize + 2*chunkSize]byte // with room for a record begun in an earlier read
	held   [eventsPerTurn][heldSize]byte
}

func newLoop(s *Server) (*loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	wake, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	l := &loop{server: s, epoll: epoll, wake: wake}
	err = errors.Join(unix.SetNonblock(epoll, true), l.watch(unix.EPOLL_CTL_ADD, wake, wakeTag, unix.EPOLLIN))
	l.file = os.NewFile(uintptr(epoll), "epoll")
	l.retry = time.AfterFunc(handshakeRetry, l.signal)
	// Setting a deadline fails if the runtime could not take the file into its poller.
	if err := errors.Join(err, l.file.SetDeadline(time.Time{})); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *loop) close() {
	l.retry.Stop()
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = unix.Close(l.wake), l.file.Close()
	l.wake = -1
}

func (l *loop) watch(op, fd int, tag int32, events uint32) error {
	return unix.EpollCtl(l.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: tag})
}

// post has the loop attend to s, or stop if s is nil.
func (l *loop) post(s *socket) {
	l.mu.Lock()
	l.inbox = append(l.inbox, s)
	first := len(l.inbox) == 1
	l.mu.Unlock()
	if first {
		l.signal()
	}
}

func (l *loop) signal() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wake >= 0 {
		_, _ = unix.Write(l.wake, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // fails only if it is signalled already
	}
}

func (l *loop) run() {
	raw, err := l.file.SyscallConn()
	if err == nil {
		err = raw.Read(l.turns)
	}
	if err != nil {
		panic("server: event loop: " + err.Error())
	}
	for _, w := range l.workers {
		w.stop()
	}
}

// turns works until there is nothing to do, and reports whether the loop has stopped.
func (l *loop) turns(uintptr) bool {
	var events [eventsPerTurn]unix.EpollEvent
	for work := 0; !l.stopped; {
		n := udpport.PollNow(l.epoll, events[:])
		for _, e := range events[:n] {
			l.handle(e)
		}
		l.deliver()
		started := l.startHandshakes()
		l.deliver()
		if n == 0 && started == 0 {
			return false
		}
		if work += n + started*workPerYield/handshakesPerTurn; work >= workPerYield {
			work = 0
			runtime.Gosched()
		}
	}
	return true
}

// deliver acts on all that has been read, and writes what comes of it.
func (l *loop) deliver() {
	for _, s := range l.fetched {
		if s.worker != nil {
			l.hold(s)
		}
		s.digest()
	}
	for _, c := range l.batch.touched {
		if s, ok := c.link.(*socket); ok {
			l.hold(s)
		}
	}
	l.batch.flush()
	for _, s := range l.holding {
		s.release()
	}
	clear(l.fetched)
	clear(l.holding)
	l.fetched, l.holding, l.used = l.fetched[:0], l.holding[:0], 0
}

// hold has s's small writes wait for the end of deliver, if there is a buffer left.
func (l *loop) hold(s *socket) {
	if n := len(l.holding); n < len(l.held) {
		s.hold(l.held[n][:0])
		l.holding = append(l.holding, s)
	}
}

func (l *loop) handle(e unix.EpollEvent) {
	switch e.Fd {
	case listenerTag:
		_ = l.acceptor.control(l.acceptor.accept) // fails once the listener is closed
	case wakeTag:
		l.mu.Lock()
		_, _ = unix.Read(l.wake, l.plain[:8])
		inbox := l.inbox
		l.inbox = nil
		l.mu.Unlock()
		for _, s := range inbox {
			if s == nil {
				l.stopped = true
			} else {
				s.attend()
			}
		}
	default:
		// The socket may have been closed since, but its descriptor cannot be
		// watched again before startHandshakes.
		if s := l.sockets[e.Fd]; s != nil {
			s.ready(e.Events)
		}
	}
}

// startHandshakes returns how many it has started. It closes those on its way whose client has gone.
func (l *loop) startHandshakes() (started int) {
	l.reviewTickets()
	if rest := l.restUntil - l.server.now(); rest > 0 && l.server.datagrams.Load().needsTheCore() {
		l.retry.Reset(rest)
		return 0
	}
	for placeless, gone := 0, 0; started < handshakesPerTurn && placeless < lobbyLines; {
		now := l.server.now()
		s := l.waiting.call(now)
		if s == nil {
			break
		}
		if now-s.came > longWait && clientHasGone(s.fd) {
			s.conn.abort(l.server.metrics.closed.handshakeTimeout)
			if s.close(); gone == workPerYield {
				l.signal() // to go on in the next turn
				break
			}
			gone++
		} else if place := s.conn.startHandshake(s.grace()); place != nil {
			s.start(place)
			started++
			l.restUntil = now + time.Duration(started)*restPerHandshake
		} else {
			l.retry.Reset(handshakeRetry)
			placeless++
		}
	}
	return started
}
