package paths

import (
	"context"
	"errors"
	"net"
	"time"

	"keystead.example/keystead/internal/doorbell"
	"keystead.example/keystead/internal/wire"
)

// A quiet mailbox connection is parked: closed, and watched by datagrams. The path stays up meanwhile. A ring or a
// message to send dials again, and Opening then makes the core read the box and repeat what it meant to send.
const (
	parkAfter = 5 * time.Second
	askTries  = 3
)

var errParked = errors.New("watched by datagrams")

type parking struct {
	lease   *doorbell.Lease
	socket  net.Conn
	replies chan []byte
	wake    chan struct{}
	wait    time.Duration // for a reply
}

// parkWhenQuiet runs until a session ends. Where datagrams get no answer, the connection stays.
func (r *route) parkWhenQuiet(ctx context.Context, s *session) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		used := s.used.Load()
		if time.Since(time.Unix(0, used)) < parkAfter {
			continue
		}
		socket, err := net.Dial("udp", r.path.Server.Addr)
		if err != nil {
			return
		}
		p := &parking{doorbell.NewLease(), socket, make(chan []byte, 4), make(chan struct{}, 1), time.Second + s.conn.RTT}
		go p.read()
		s.send(&p.lease.Watch)
		time.Sleep(s.conn.RTT + 100*time.Millisecond) // so that the lease arrives first
		kind, answered := p.confirm(ctx)
		r.m.mu.Lock()
		parks := kind == doorbell.Nothing && r.session == s && s.used.Load() == used
		if parks {
			r.session, r.parked = nil, p
		}
		r.m.mu.Unlock()
		if parks {
			s.fail(errParked)
			return
		}
		if _ = socket.Close(); !answered {
			return
		}
	}
}

func (p *parking) read() {
	for {
		buffer := make([]byte, 32)
		n, err := p.socket.Read(buffer)
		if err != nil { // also when the port is closed
			p.rouse()
			return
		}
		select {
		case p.replies <- buffer[:n]:
		default:
		}
	}
}

func (p *parking) rouse() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// listen returns the first true reply within a time. Being roused counts as a ring.
func (p *parking) listen(ctx context.Context, within time.Duration) (kind doorbell.Kind, heard bool) {
	for timeout := time.After(within); ; {
		select {
		case <-ctx.Done():
			return doorbell.Ring, true
		case <-p.wake:
			return doorbell.Ring, true
		case <-timeout:
			return 0, false
		case reply := <-p.replies:
			if kind, ok := p.lease.Open(reply); ok {
				return kind, true
			}
		}
	}
}

func (p *parking) confirm(ctx context.Context) (kind doorbell.Kind, answered bool) {
	for try := 0; try < askTries && !answered; try++ {
		_, _ = p.socket.Write(p.lease.Ask(true))
		kind, answered = p.listen(ctx, p.wait)
	}
	return kind, answered
}

// watch returns when there is a reason to connect.
func (p *parking) watch(ctx context.Context) {
	defer p.socket.Close()
	for {
		if kind, heard := p.listen(ctx, doorbell.Every); heard && kind != doorbell.Nothing {
			return
		}
		if doorbell.Mode() == "quiet" {
			_, _ = p.socket.Write(p.lease.Ask(false))
		} else if kind, _ := p.confirm(ctx); kind != doorbell.Nothing {
			return
		}
	}
}

// stayParked reports whether the session that has just ended was parked, and the route should now dial.
func (r *route) stayParked(ctx context.Context) bool {
	r.m.mu.Lock()
	p := r.parked
	r.m.mu.Unlock()
	if p == nil {
		return false
	}
	p.watch(ctx)
	r.m.mu.Lock()
	r.parked = nil
	r.m.mu.Unlock()
	return ctx.Err() == nil
}

// noteSend keeps a path's connection open, or brings it back. Calls do neither, since the asks take their place.
func (m *Manager) noteSend(path wire.Path, message wire.Message) {
	if packet, ok := message.(*wire.Packet); ok && len(packet.Data) <= callSize {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch r := m.wanted[path]; {
	case r == nil:
	case r.parked != nil:
		r.parked.rouse()
	case r.session != nil:
		r.session.used.Store(time.Now().UnixNano())
	}
}
