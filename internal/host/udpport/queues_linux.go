package udpport

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// perTurn bounds the datagrams that are read before the turn ends and other goroutines run.
const perTurn = 128

// A round reads each queue that has anything: one datagram, or as many as fit in the turn if the last turn was full. See journal/more-from-each-core.md.
const perRound, mostFromOne = perTurn, 8

// A reader that has had behindAfter full turns is behind, and then takes turnsInARow. Other goroutines' work only waits, and its own is lost.
const behindAfter, turnsInARow = 2, 4

// After a turn that found company datagrams or more, the next begins no sooner than restFor after it did. A wake for each
// datagram costs more than its answer, and those of one turn share a signature and a call. See journal/a-mailbox-in-batches.md.
const company, restFor = 4, time.Millisecond

// queues is a Port of many sockets, which the kernel fills by kind and source address, and Serve reads
// in turn. So one address can fill only one of them for each kind, and delays the others by that many datagrams.
type queues struct {
	sockets   []int
	backlogs  [MaxQueues]backlog // of each socket
	polls     int                // since trimmedAt
	trimmedAt time.Time
	epoll     int
	// bell watches epoll, so that waiting parks a goroutine and not a thread. It is muted while the reader rests, or the runtime would wake for each datagram.
	bell    *os.File
	muted   bool
	closing atomic.Bool
	in      inbox
	out     outbox

	fullTurns int // since the sockets were last empty

	cutsRuns bool // A kernel before 4.18 would send a run as one datagram.
}

// Listen opens a port with n queues. The caller must hold the TCP port of that number,
// since the kernel would let another process of this user's share this one.
func Listen(addr netip.AddrPort, n int) (Port, error) {
	addr = netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{Events: unix.EPOLLIN}))
	q := &queues{epoll: epoll, bell: os.NewFile(uintptr(bell), "epoll")}
	// Setting a deadline fails if the runtime could not take the file into its poller.
	for err = errors.Join(err, q.bell.SetDeadline(time.Time{})); err == nil && len(q.sockets) < n; {
		err = q.add(addr)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen udp %s: %w", addr, err), q.Close())
	}
	q.out.socket, q.out.post.ipv6 = q.sockets[0], addr.Addr().Is6()
	// Without these the port is less fair, or drops more of a burst, but it works.
	_ = steer(q.sockets[0], n)
	_ = unix.SetsockoptInt(q.sockets[0], unix.SOL_SOCKET, unix.SO_SNDBUF, 4*queueSize)
	_, err = unix.GetsockoptInt(q.sockets[0], unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	q.cutsRuns = err == nil
	return q, nil
}

func (q *queues) add(addr netip.AddrPort) error {
	family, level, tellAddress := unix.AF_INET6, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	var at unix.Sockaddr = &unix.SockaddrInet6{Addr: addr.Addr().As16(), Port: int(addr.Port())}
	if addr.Addr().Is4() {
		family, level, tellAddress = unix.AF_INET, unix.IPPROTO_IP, unix.IP_PKTINFO
		at = &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	q.sockets = append(q.sockets, fd)
	set := func(level, option, value int) { err = errors.Join(err, unix.SetsockoptInt(fd, level, option, value)) }
	set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	set(unix.SOL_SOCKET, unix.SO_RCVBUF, queueSize)
	q.backlogs[len(q.sockets)-1].size = queueSize
	if family == unix.AF_INET6 {
		set(level, unix.IPV6_V6ONLY, 0)
	}
	if addr.Addr().IsUnspecified() {
		set(level, tellAddress, 1)
	}
	return errors.Join(err, unix.Bind(fd, at), unix.EpollCtl(q.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(len(q.sockets) - 1)}))
}

func (q *queues) Serve(r Reader) {
	raw, err := q.bell.SyscallConn()
	if err != nil {
		return
	}
	due := make(chan struct{}, 1)
	defer close(due)
	go func() {
		for range due {
			q.out.flush()
		}
	}()
	_ = raw.Read(func(bell uintptr) bool { // fails only once the port is closed
		// Only a bell that has been found silent is sure to ring for what comes next.
		for rung := make([]unix.EpollEvent, 1); !q.closing.Load() && PollNow(int(bell), rung) > 0; {
			q.out.gather(true)
			q.work(int(bell), r, due)
			q.out.gather(false)
			q.out.flush()
			q.mute(int(bell), false)
		}
		return q.closing.Load()
	})
}

// work takes turns until few datagrams come. While more are waiting it leaves the sending to whoever reads due.
func (q *queues) work(bell int, r Reader, due chan<- struct{}) {
	for !q.closing.Load() {
		began := time.Now()
		taken := q.turn(r)
		if taken < perTurn {
			if q.fullTurns = 0; taken < company {
				return
			}
			q.mute(bell, true)
			q.out.flush()
			time.Sleep(restFor - time.Since(began))
			continue
		}
		if len(due) == 0 {
			due <- struct{}{}
		}
		if q.fullTurns++; !q.Behind() || q.fullTurns%turnsInARow == 0 {
			runtime.Gosched()
		}
	}
}

func (q *queues) mute(bell int, on bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	if on {
		event.Events = 0
	}
	if on != q.muted {
		q.muted = on
		_ = unix.EpollCtl(bell, unix.EPOLL_CTL_MOD, q.epoll, &event) // It takes no memory, and both are open.
	}
}

func (q *queues) Behind() bool { return q.fullTurns >= behindAfter }

// turn returns about how many datagrams it has read. If that is perTurn or more, others may be waiting.
func (q *queues) turn(r Reader) (taken int) {
	defer r.EndTurn()
	q.trim()
	var events [MaxQueues]unix.EpollEvent
	for taken < perTurn {
		ready := events[:PollNow(q.epoll, events[:])]
		if q.polls++; len(ready) == 0 {
			break
		}
		round := q.round(ready, perTurn-taken)
		if p, ok := r.(Previewer); ok && len(round) > 1 {
			p.Preview(round)
		}
		for _, d := range round {
			r.Take(d.From, d.Data)
		}
		taken += max(len(round), 1)
	}
	return taken
}

func (q *queues) round(ready []unix.EpollEvent, left int) []Datagram {
	each := 1
	if q.fullTurns > 0 {
		each = min(max(left/len(ready), 1), mostFromOne)
	}
	q.in.read = q.in.read[:0]
	for _, e := range ready {
		q.backlogs[e.Fd].note(q.in.receive(q.sockets[e.Fd], each), each)
	}
	return q.in.read
}

// trim gives each socket the buffer that suits how fast it is being read.
func (q *queues) trim() {
	elapsed := time.Since(q.trimmedAt)
	if elapsed < trimEvery || q.polls < leastPolls {
		return
	}
	for i, fd := range q.sockets {
		if b := &q.backlogs[i]; b.resize(q.polls, elapsed) {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, b.size) // The old size works too.
		}
	}
	q.polls, q.trimmedAt = 0, time.Now()
}

func (q *queues) Send(to Addr, b []byte) { q.out.add(to, b, 0) }

// SendRun has the kernel cut the run up, after one pass through its routing and filters.
func (q *queues) SendRun(to Addr, run []byte, size int) {
	if len(run) <= size || !q.cutsRuns {
		sendEach(q, to, run, size)
	} else {
		q.out.add(to, run, size)
	}
}

func (q *queues) Close() error {
	if q.closing.Swap(true) {
		return nil
	}
	err := q.bell.Close() // waits for Serve's turn to end
	q.out.flush()         // and for its sender
	err = errors.Join(err, unix.Close(q.epoll))
	for _, fd := range q.sockets {
		err = errors.Join(err, unix.Close(fd))
	}
	return err
}
