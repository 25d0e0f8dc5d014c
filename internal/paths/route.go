package paths

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"keystead.example/keystead/internal/direct"
	"keystead.example/keystead/internal/transport"
	"keystead.example/keystead/internal/wire"
)

// route keeps one server path connected. One goroutine dials, reads and
// delivers its events, which is what keeps them in order.
type route struct {
	m      *Manager
	path   wire.Path
	cancel context.CancelFunc
	done   chan struct{}
	hurry  chan time.Duration // asks for the next dial within this long

	// Guarded by m.mu.
	session *session
	opening *session // one that the server has yet to welcome
	err     error
	trouble trouble
	idle    idleLimit
	retry   Backoff
	dialled time.Time          // when the latest dial began
	abandon context.CancelFunc // ends that dial
}

// startRoute needs m.mu.
func (m *Manager) startRoute(path wire.Path) *route {
	ctx, cancel := context.WithCancel(m.ctx)
	r := &route{m: m, path: path, cancel: cancel, done: make(chan struct{}), hurry: make(chan time.Duration, 1)}
	previous := m.leaving[path]
	m.wg.Go(func() {
		if previous != nil {
			<-previous.done
		}
		r.run(ctx)
		m.mu.Lock()
		if m.leaving[path] == r {
			delete(m.leaving, path)
		}
		m.mu.Unlock()
		close(r.done)
	})
	return r
}

// leave ends the route once its last messages have left. It needs m.mu.
func (r *route) leave() {
	r.cancel()
	if s := r.session; s != nil {
		r.m.wg.Go(func() {
			ctx, cancel := context.WithTimeout(r.m.ctx, flushTime)
			defer cancel()
			s.outbox.Flush(ctx)
			s.fail(errUnwanted)
		})
	}
}

func (r *route) run(ctx context.Context) {
	for ctx.Err() == nil {
		since := time.Now()
		s, err := r.dial(ctx)
		if err == nil {
			err = r.serve(ctx, s)
			since = time.Now()
		} else if s == nil && ctx.Err() != nil {
			return
		}
		delay := r.failed(err)
		r.m.handle(Event{Path: r.path, Down: true})
		// A dial that timed out has done its waiting, so the delay counts from its start.
		r.wait(ctx, retryAfter(err), since.Add(delay))
	}
}

// serve delivers a session's messages, and lends a relay's to hole punching.
func (r *route) serve(ctx context.Context, s *session) error {
	m := r.m
	relay := &direct.Relay{Proxied: s.conn.Proxied, Send: s.send}
	if !strings.Contains(r.path.Server.Addr, "://") {
		relay.Reflector = r.path.Server.Addr
	}
	if r.path.Role == wire.Relay {
		m.direct.AddRelay(relay)
		defer m.direct.RemoveRelay(relay)
	}
	r.hear(s.conn.Welcome)
	r.keepOpen(s)
	m.handle(Event{Path: r.path, Up: true, Message: s.conn.Welcome})
	return s.receive(ctx, func(message wire.Message) {
		switch packet, ok := message.(*wire.Packet); {
		case !ok:
			r.hear(message)
		case direct.IsSignal(packet) && !m.direct.Forged(packet): // The device logs a forgery like any other.
			m.direct.Signal(relay, packet)
			return
		}
		m.handle(Event{Path: r.path, Message: message})
	})
}

// hear keeps track of what the server says is wrong, and logs each new kind of it.
func (r *route) hear(message wire.Message) {
	r.m.mu.Lock()
	defer r.m.mu.Unlock()
	before := r.trouble.err
	r.trouble.hear(r.path.Role, message)
	if now := r.trouble.err; now != nil && (before == nil || before.Error() != now.Error()) {
		r.m.log.Info("server does not serve", "role", r.path.Role.String(), "addr", r.path.Server.Addr, "error", now)
	}
}

// dial returns a session if Opening was due, even with an error.
func (r *route) dial(ctx context.Context) (*session, error) {
	m := r.m
	m.mu.Lock()
	attempt, cancel := context.WithTimeout(ctx, r.retry.DialTimeout())
	defer cancel()
	r.dialled, r.abandon = time.Now(), cancel
	m.mu.Unlock()

	// The handshake needs a large stack, which this long-lived goroutine would keep.
	var (
		conn *transport.Conn
		err  error
		done = make(chan struct{})
	)
	go func() {
		defer close(done)
		conn, err = m.dialer.Open(attempt, r.path.Server)
	}()
	<-done
	if err != nil {
		return nil, err
	}

	s := newSession(conn, &m.carried)
	err = r.join(attempt, s)

	m.mu.Lock()
	defer m.mu.Unlock()
	r.opening = nil
	if err = cmp.Or(err, ctx.Err()); err != nil {
		s.fail(err)
		return s, err
	}
	if r.err != nil && m.count(r.path.Role).roleUp == 0 {
		m.outageEnded(r)
	}
	m.log.Debug("path up", "role", r.path.Role.String(), "addr", r.path.Server.Addr)
	r.session, r.err = s, nil
	return s, nil
}

// join sends Hello with the device's first messages, and waits for Welcome.
func (r *route) join(ctx context.Context, s *session) error {
	m := r.m
	s.outbox.Gather(func() {
		s.send(transport.Hello(r.path.Server, r.path.Channel))
		m.mu.Lock()
		r.opening = s
		m.mu.Unlock()
		if m.config.Opening != nil && m.ctx.Err() == nil {
			m.config.Opening(r.path, s.conn.RTT)
		}
	})
	return s.conn.AwaitWelcome(ctx, s)
}

// failed records the end of a dial or session, and returns the back-off.
func (r *route) failed(err error) time.Duration {
	m := r.m
	m.mu.Lock()
	defer m.mu.Unlock()
	s, wanted := r.session, !m.closed && m.wanted[r.path] == r
	r.session, r.err = nil, err
	if errors.Is(err, errLost) {
		r.idle.closedAfter(time.Since(s.lastHeard()))
	}
	if s != nil && r.retry.Lasted(time.Since(r.dialled)) {
		select {
		case <-r.hurry:
		default:
		}
		if wanted && !errors.Is(err, errDropped) {
			m.suspectAll()
		}
	}
	if wanted && r.retry.failures == 0 {
		m.log.Info("path down", "role", r.path.Role.String(), "addr", r.path.Server.Addr, "error", r.trouble.explain(err))
	}
	c := m.count(r.path.Role)
	return r.retry.Next(Failure{time.Now(), c.down, c.roleUp > 0, errors.Is(err, errDropped)}, upTo)
}

// wait sleeps for what the server asked, and then until the next dial is due.
func (r *route) wait(ctx context.Context, asked time.Duration, due time.Time) {
	earliest := time.Now().Add(asked)
	due = due.Add(asked)
	timer := time.NewTimer(max(time.Until(due), asked))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			return
		case within := <-r.hurry:
			if sooner := time.Now().Add(max(time.Until(earliest), 0) + upTo(within)); sooner.Before(due) {
				due = sooner
				timer.Reset(time.Until(due))
			}
		}
	}
}

// redial starts the back-off afresh. It needs m.mu.
func (r *route) redial(within time.Duration) {
	r.retry = Backoff{}
	select {
	case r.hurry <- within:
	default:
	}
}

type census struct{ down, roleUp int }

// count needs m.mu.
func (m *Manager) count(role wire.Role) (c census) {
	for path, r := range m.wanted {
		if r.session == nil {
			c.down++
		} else if path.Role == role {
			c.roleUp++
		}
	}
	return c
}
