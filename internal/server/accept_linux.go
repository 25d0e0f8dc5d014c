package server

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/proto/datagram"
)

const (
	// maxLoops is more than any one server's share of the load needs.
	maxLoops = 8
	// acceptsPerTurn keeps a flood of connections from delaying packets, and from spending on
	// those that will never get a handshake the time that handshakes need. It is for each loop.
	acceptsPerTurn = 2 * handshakesPerTurn
	// crowdDiscount is how many connections of a site with many waiting count as one of those. The
	// kernel's backlog is first come, first served, so one site must not be able to keep it full.
	crowdDiscount = 16
	// standingWait is about how long a connection waits in a backlog that never empties.
	standingWait = 200 * time.Millisecond
)

// acceptor takes connections on the first loop, and deals them out to all.
type acceptor struct {
	server   *Server
	listener syscall.RawConn
	loops    []*loop
	dealt    int
	hello    [512]byte

	taken int           // since the backlog was last empty, or cut
	since time.Duration // when the first of those was
	cut   bool
}

// serveTCP runs an event loop for each core. An idle connection then costs no
// goroutine and no buffer, and a packet is read and written with no hand-over.
func (s *Server) serveTCP(ln *net.TCPListener) error {
	raw, err := ln.SyscallConn()
	if err != nil {
		return err
	}
	a := &acceptor{server: s, listener: raw}
	for range min(runtime.GOMAXPROCS(0), maxLoops) {
		l, err := newLoop(s)
		if err != nil {
			return fmt.Errorf("making an event loop: %w", err)
		}
		defer l.close()
		a.loops = append(a.loops, l)
	}
	a.loops[0].acceptor = a
	if err := errors.Join(a.control(a.setOptions), a.control(a.watch)); err != nil && s.draining.Err() == nil {
		return fmt.Errorf("setting up the listener: %w", err)
	}
	var running sync.WaitGroup
	for _, l := range a.loops {
		running.Go(l.run)
	}
	<-s.gate.empty
	for _, l := range a.loops {
		l.post(nil)
	}
	running.Wait()
	return nil
}

// control calls f with the listener's descriptor, unless that has been closed.
func (a *acceptor) control(f func(fd int) error) (err error) {
	if closed := a.listener.Control(func(fd uintptr) { err = f(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

// setOptions sets what connections inherit, which spares each a system call.
func (a *acceptor) setOptions(fd int) error {
	set := func(option, value int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value) }
	limits := &a.server.limits
	// These only save work and memory, so a kernel may lack them.
	_ = set(unix.TCP_DEFER_ACCEPT, int(limits.HandshakeTimeout.Seconds())) // wake for the ClientHello
	_ = set(unix.TCP_NOTSENT_LOWAT, chunkSize)                             // keep a backlog in the fair queue
	_ = set(unix.TCP_QUICKACK, 0)                                          // the answer to ClientHello acknowledges it
	_ = set(unix.TCP_USER_TIMEOUT, int(2*limits.StallTimeout.Milliseconds()))
	return set(unix.TCP_NODELAY, 1)
}

func (a *acceptor) watch(fd int) error {
	return a.loops[0].watch(unix.EPOLL_CTL_ADD, fd, listenerTag, unix.EPOLLIN)
}

func (a *acceptor) accept(listener int) error {
	for budget := acceptsPerTurn * crowdDiscount * len(a.loops); budget > 0; budget-- {
		// unix.Accept4 would spend a system call on asking for the socket's protocol.
		fd, from, err := syscall.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if errors.Is(err, unix.EAGAIN) {
			return a.fitBacklog(listener, true)
		} else if errors.Is(err, unix.ECONNABORTED) {
			continue
		} else if err != nil {
			a.server.metrics.refused.accept.note(netip.AddrPort{})
			time.AfterFunc(acceptPause, func() { _ = a.control(a.watch) })
			return a.loops[0].watch(unix.EPOLL_CTL_DEL, listener, 0, 0)
		}
		if a.taken++; a.taken == 1 {
			a.since = a.server.now()
		}
		hello := a.peek(fd)
		if a.server.web != nil && !speaksOurs(hello) {
			a.passOn(fd)
			budget -= crowdDiscount - 1
			continue
		}
		s := a.admit(fd, addrPort(from), hello)
		if s != nil && !s.forTicket && s.conn.account.unfinished() <= household {
			budget -= crowdDiscount - 1
		}
		if s == nil {
			_ = unix.Close(fd) // a reset, since its ClientHello is unread
		} else if s.loop == a.loops[0] {
			s.attend()
		} else {
			s.loop.post(s)
		}
	}
	return a.fitBacklog(listener, false)
}

// admit returns a socket for fd, or nil if it is turned away.
func (a *acceptor) admit(fd int, from netip.AddrPort, hello []byte) (s *socket) {
	forTicket := datagram.SaysForTicket(hello)
	if forTicket && a.ticketsQueue(from.Addr()) || datagram.SaysCanWait(hello) && a.server.mayShed() && a.server.sheds() {
		a.server.month.Connection()
		a.server.metrics.refused.canWait.note(from)
		return nil
	}
	a.server.admit(from, func(c *conn) link {
		a.dealt = (a.dealt + 1) % len(a.loops)
		s = &socket{conn: c, loop: a.loops[a.dealt], fd: fd, forTicket: forTicket}
		return s
	})
	return s
}

// ticketsQueue reports whether a dial for a ticket would join a long line. The first loop's stands for those of all.
func (a *acceptor) ticketsQueue(from netip.Addr) bool {
	line := lineFor(a.server.gate.unfinishedAt(SourceOf(from)) + 1)
	return a.loops[0].waiting.tickets.longestWait(line, a.server.now()) >= ticketsWait
}

// peek looks at the ClientHello, which the kernel has waited for, up to its key shares. That is good until the next call.
func (a *acceptor) peek(fd int) []byte {
	n, _ := transfer(unix.SYS_RECVFROM, fd, a.hello[:], unix.MSG_PEEK) // A failure shows again when it is read.
	return a.hello[:n]
}

// passOn gives a goroutine to what is probably a browser. If it is a device whose ClientHello came in pieces, it is served all the same.
func (a *acceptor) passOn(fd int) {
	file := os.NewFile(uintptr(fd), "")
	defer file.Close()
	if nc, err := net.FileConn(file); err == nil {
		_ = nc.(*net.TCPConn).SetKeepAlive(false) // probes would only drain a phone's battery
		a.server.serveStream(nc)
	} else {
		a.server.metrics.refused.accept.note(netip.AddrPort{})
	}
}

// fitBacklog cuts a backlog that does not empty down to what is taken from it in standingWait. If it
// stayed long and full, every client would have given up before its turn. An empty one gets its length back.
func (a *acceptor) fitBacklog(listener int, empty bool) error {
	length, stood := math.MaxInt32, a.server.now()-a.since // The system lowers that to its own limit.
	if !empty && stood < standingWait {
		return nil
	} else if !empty {
		length = max(int(time.Duration(a.taken)*standingWait/stood), acceptsPerTurn)
	}
	wasCut := a.cut
	if a.taken, a.cut = 0, !empty; empty && !wasCut {
		return nil
	}
	return unix.Listen(listener, length)
}

func addrPort(sa syscall.Sockaddr) netip.AddrPort {
	switch sa := sa.(type) {
	case *syscall.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(sa.Addr), uint16(sa.Port))
	case *syscall.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(sa.Addr), uint16(sa.Port))
	}
	return netip.AddrPort{}
}
