package paths

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// passage is what a trial of datagrams to one server has shown.
type passage uint8

const (
	untried passage = iota // the server was not reached at all
	notOffered
	nonePass
	smallPass
	allPass
)

// tryDatagrams sends a small Ping and a full one, under the ticket that a connection has brought.
func (m *Manager) tryDatagrams(ctx context.Context, path wire.Path, conn *transport.Conn) passage {
	ticket := conn.Ticket(path.Channel)
	if ticket == nil || !conn.IsDirect() {
		return notOffered
	}
	socket, err := m.dialUDP(ctx, path.Server, conn.Addr())
	if err != nil {
		return nonePass
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	switch {
	case !answersPing(socket, ticket, 0, conn.RTT):
		return nonePass
	case !answersPing(socket, ticket, 1, conn.RTT):
		return smallPass
	}
	return allPass
}

func answersPing(socket net.Conn, ticket *datagram.Ticket, padTo int, trip time.Duration) bool {
	const tries, slack = 3, 300 * time.Millisecond
	x, _ := datagram.NewExchange(ticket, &wire.Ping{})
	b := make([]byte, datagram.MaxSize+1)
	for range tries {
		for _, out := range x.Try(rand.Reader, time.Now(), padTo) {
			_, _ = socket.Write(out) // The silence that follows says enough.
		}
		_ = socket.SetReadDeadline(time.Now().Add(2*trip + slack))
		for n, err := socket.Read(b); err == nil; n, err = socket.Read(b) {
			if p, ok := x.Take(b[:n]); ok && p.Answer != nil {
				return true
			}
		}
	}
	return false
}

// checkDatagrams never fails, since connections do all that datagrams do.
func (m *Manager) checkDatagrams(trials []passage) []Check {
	var count [allPass + 1]int
	for _, p := range trials {
		count[p]++
	}
	tried := count[nonePass] + count[smallPass] + count[allPass]
	check := Check{Name: "datagrams", OK: true, Detail: fmt.Sprintf("%d of %d servers answer over UDP", count[allPass], tried+count[notOffered])}
	fallback := "TCP is used"
	m.mu.Lock()
	if hasGateway(m.wants) {
		fallback = "relays pass them on"
	}
	m.mu.Unlock()
	switch {
	case count[untried] == len(trials):
		return nil
	case m.config.Tickets == nil || m.config.NoUDP:
		check.Detail = "turned off, so " + fallback
	case tried == 0:
		check.Detail = "not used: the servers take none, or are reached through a proxy"
	case count[smallPass] > 0:
		check.Detail += fmt.Sprintf("; the way to %d loses those of %d bytes, so TCP is used, and a wake takes longer", count[smallPass], datagram.MaxSize)
	case count[nonePass] > 0:
		check.Detail += fmt.Sprintf("; a firewall here or there blocks it for %d, so %s, and a wake takes longer", count[nonePass], fallback)
	}
	return []Check{check}
}
