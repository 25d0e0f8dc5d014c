package server

import (
	"container/list"
	"math/bits"
	"time"

	"golang.org/x/sys/unix"
)

const lobbyLines, oldestEvery = 6, 4

// lobby holds the sockets that wait for a handshake. They stand in lines by how many others of their
// site were waiting when they came, and the lines take turns, so a site with thousands holds up only its like.
// In each line the newest goes first: under a load that the server cannot meet, the oldest are about to give up.
// But one that has waited for handshakeGrace gets one turn in oldestEvery,
// or a steady load that the server just meets would leave it to time out.
type lobby struct {
	lines  [lobbyLines]list.List // of *socket
	served [lobbyLines]int       // from each
	next   int
}

func (l *lobby) enter(s *socket) {
	s.line = min(bits.Len64(uint64(s.conn.account.unfinished()))/2, len(l.lines)-1)
	s.queued, s.came = l.lines[s.line].PushBack(s), s.conn.server.now()
}

func (l *lobby) leave(s *socket) {
	if s.queued != nil {
		l.lines[s.line].Remove(s.queued)
		s.queued = nil
	}
}

// serve is leave for one that gets its handshake.
func (l *lobby) serve(s *socket) {
	l.leave(s)
	l.served[s.line]++
}

// call returns the socket whose turn it is, or nil if none waits.
func (l *lobby) call(now time.Duration) *socket {
	for range l.lines {
		l.next = (l.next + 1) % len(l.lines)
		line := &l.lines[l.next]
		if line.Len() == 0 {
			continue
		}
		if oldest := line.Front().Value.(*socket); l.served[l.next]%oldestEvery == 0 && now-oldest.came >= handshakeGrace {
			return oldest
		}
		return line.Back().Value.(*socket)
	}
	return nil
}

// grace returns how long s may keep its place. In a crowd that goes by its round trip, so that
// those who dawdle cannot keep out their own neighbours, and yet a distant crowd has time to finish.
func (s *socket) grace() time.Duration {
	if s.conn.account.unfinished() <= household {
		return handshakeGrace
	}
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return handshakeGrace
	}
	return min(leastGrace+3*time.Duration(info.Rtt)*time.Microsecond, handshakeGrace)
}

// clientHasGone reports whether a socket's other end is closed, which reading would show only after its ClientHello.
func clientHasGone(fd int) bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return err == nil && n > 0
}
