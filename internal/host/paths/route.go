package paths

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/direct"
	"keystead.example/keystead/internal/proto/wire"
)

// route keeps one server path connected. One goroutine dials, reads and
// delivers its events, which is what keeps them in order.
type route struct {
	m      *Manager
	path   wire.Path
	cancel context.CancelFunc
	done   chan struct{}
	hurry  chan time.Duration // asks for the next dial within this long

	endsOutage bool        // the latest session is the first of its role since they failed
	slowName   atomic.Bool // its name is being looked up, or took long to find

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
		asked := retryAfter(err)
		if cutShort := r.wait(ctx, asked, since.Add(delay)); !cutShort {
			r.wait(ctx, 0, r.turn(since.Add(asked)))
		}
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
	if r.endsOutage {
		m.outageEnded(r) // only now, since the device has just given up most of its spare servers
	}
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
	return r.retry.Next(Failure{time.Now(), m.roleUp(r.path.Role), errors.Is(err, errDropped)}, upTo)
}

// turn books the route's next dial in the device's budget.
func (r *route) turn(since time.Time) time.Time {
	r.m.mu.Lock()
	defer r.m.mu.Unlock()
	return r.m.budget.Turn(time.Now(), since, upTo)
}

// wait sleeps for what the server asked, and then until the next dial is due, unless the route is hurried or ended.
func (r *route) wait(ctx context.Context, asked time.Duration, due time.Time) (cutShort bool) {
	earliest := time.Now().Add(asked)
	due = due.Add(asked)
	timer := time.NewTimer(max(time.Until(due), asked))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return true
		case <-timer.C:
			return cutShort
		case within := <-r.hurry:
			cutShort = true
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

// roleFailed reports whether a path of a role is down after a failure. It needs m.mu.
func (m *Manager) roleFailed(role wire.Role) bool {
	for path, r := range m.wanted {
		if r.err != nil && path.Role == role {
			return true
		}
	}
	return false
}

// roleUp needs m.mu.
func (m *Manager) roleUp(role wire.Role) bool {
	for path, r := range m.wanted {
		if r.session != nil && path.Role == role {
			return true
		}
	}
	return false
}
