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
	s.line = lineFor(s.conn.account.unfinished())
	s.queued, s.came = l.lines[s.line].PushBack(s), s.conn.server.now()
}

func lineFor(unfinished int64) int { return min(bits.Len64(uint64(unfinished))/2, lobbyLines-1) }

// longestWait returns how long the oldest in a line has waited.
func (l *lobby) longestWait(line int, now time.Duration) time.Duration {
	if oldest := l.lines[line].Front(); oldest != nil {
		return now - oldest.Value.(*socket).came
	}
	return 0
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

// Dials that are only for a ticket have a lobby of their own, and one turn in ticketsEvery while others wait. Once a line of it
// is ticketsWait long, newcomers are turned away: they will come again, and meanwhile hold no connection. See journal/lost-ticket-keys.md.
const ticketsEvery, ticketsWait = 8, 500 * time.Millisecond

// From a wait of ticketsCrowd on, refusals ask devices not to make such dials yet.
const ticketsCrowd = 100 * time.Millisecond

// lobbies is both of a loop's.
type lobbies struct {
	usual, tickets lobby
	calls          int
}

func (l *lobbies) of(s *socket) *lobby {
	if s.forTicket {
		return &l.tickets
	}
	return &l.usual
}

func (l *lobbies) call(now time.Duration) *socket {
	first, second := &l.usual, &l.tickets
	if l.calls++; l.calls%ticketsEvery == 0 {
		first, second = second, first
	}
	if s := first.call(now); s != nil {
		return s
	}
	return second.call(now)
}

// overdue returns a dial for a ticket that has waited so long that it had better come again, or nil.
func (l *lobbies) overdue(now time.Duration) *socket {
	for i := range l.tickets.lines {
		if l.tickets.longestWait(i, now) >= handshakeGrace {
			return l.tickets.lines[i].Front().Value.(*socket)
		}
	}
	return nil
}

// reviewTickets sends away the dials for tickets that are overdue, and notes whether those of small sites are queueing.
func (l *loop) reviewTickets() {
	now := l.server.now()
	for range workPerYield {
		s := l.waiting.overdue(now)
		if s == nil {
			break
		}
		s.conn.abort(l.server.metrics.refused.canWait)
		s.close()
	}
	if max(l.waiting.tickets.longestWait(0, now), l.waiting.tickets.longestWait(1, now)) >= ticketsCrowd {
		l.server.ticketsQueueUntil.Store(int64(now + behindFor))
	}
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
