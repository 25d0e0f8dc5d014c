package light

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// synGap is how often a system repeats a SYN, and so how soon a dial finds that a silent server is back.
	synGap = time.Second
	// A real device tests a connection at each heartbeat, and gives it up after noticeSilence.
	heartbeat, noticeSilence = 25 * time.Second, 5 * time.Second
	// writeWithin keeps a server that has stopped reading from holding up all other devices for long.
	writeWithin = time.Second
)

// route keeps a path connected for as long as the delivery client wants that, by the product's rules for redials.
type route struct {
	*path
	conn     *transport.Conn
	corked   []byte // what leaves with Hello
	forwards []byte // see forward
	dropped  bool
	retry    paths.Backoff
	dialled  time.Time
	cancel   context.CancelFunc // ends the dial that is under way
	waiting  bool               // for the next
	timer    *time.Timer
}

func (p *path) connect() {
	p.route = &route{path: p}
	p.route.dial()
}

func (p *path) hangUp() {
	if r := p.route; r != nil {
		if r.cancel != nil {
			r.cancel()
		}
		r.drop()
		p.route = nil
	}
}

// drop closes the connection. Its reader reports that.
func (r *route) drop() {
	if r.conn != nil {
		r.dropped = true
		_ = r.conn.Close() // nothing is buffered
	}
}

func (r *route) write(m wire.Message) {
	if m, ok := m.(*wire.Forward); ok {
		r.forward(m)
		return
	}
	if r.corked != nil {
		r.corked = wire.Append(r.corked, m)
	} else if r.conn != nil {
		r.send(wire.Append(nil, m))
	}
}

func (r *route) send(frames []byte) {
	err := r.conn.SetWriteDeadline(time.Now().Add(writeWithin))
	for ; len(frames) > 0 && err == nil; frames = frames[min(len(frames), wire.RecordSize):] {
		_, err = r.conn.Write(frames[:min(len(frames), wire.RecordSize)])
	}
	if errors.Join(err, r.conn.SetWriteDeadline(time.Time{})) != nil {
		_ = r.conn.Close() // Its reader reports that.
	}
}

// tell runs an event under the crowd's lock, and reports false if the route has been given up.
func (r *route) tell(event func()) bool {
	c := r.device.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.route != r || c.ctx.Err() != nil {
		return false
	}
	event()
	r.device.step()
	return true
}

func (r *route) dial() {
	r.device.crowd.count(Dials)
	r.noteOffered("dials")
	r.dialled, r.dropped, r.waiting = time.Now(), false, false
	r.knock(r.dialled.Add(r.device.budget.ConnectWithin(r.dialled, &r.retry)))
}

// knock stands in for the SYNs that a silent server leaves unanswered, and then really dials.
func (r *route) knock(connectBy time.Time) {
	if left := time.Until(connectBy); left <= 0 {
		r.failed(context.DeadlineExceeded, r.dialled)
		return
	} else if silence := r.silentFor(); silence > 0 {
		r.after(min(left, silence.Truncate(synGap)+synGap), func() { r.knock(connectBy) })
		return
	}
	ctx, cancel := context.WithDeadline(context.Background(), r.dialled.Add(paths.LongestDial))
	r.cancel = cancel
	dialer := transport.Dialer{
		AsksTicket: r.device.delivery.WantsTicket(r.Path),
		CanWait:    r.device.delivery.Dialling(r.Path),
		ForTicket:  r.device.delivery.DiallingForTicket(r.Path),
		Dial:       func(ctx context.Context, _, _ string) (net.Conn, error) { return r.reach(ctx, connectBy) },
	}
	go func() {
		defer cancel()
		if conn, err := r.join(ctx, dialer); err != nil {
			r.tell(func() { r.failed(err, r.dialled) })
		} else {
			go r.read(conn) // without the large stack of the handshake
		}
	}()
}

func (r *route) reach(ctx context.Context, deadline time.Time) (net.Conn, error) {
	c := r.device.crowd
	limited, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	time.Sleep(r.trip)
	conn, err := c.network.Dial(limited, r.device.addr, c.network.Servers[r.server])
	if err == nil && r.trip > 0 {
		conn = farConn{conn, &c.far, r.trip}
	}
	var wait time.Duration
	if limited.Err() == nil {
		r.tell(func() {
			if r.device.budget.Answered(deadline, time.Since(r.dialled)); err == nil {
				wait = r.device.delivery.Reached(r.Path, time.Since(r.dialled))
			}
		})
	}
	if time.Sleep(wait); err == nil && ctx.Err() != nil {
		return nil, errors.Join(ctx.Err(), conn.Close())
	}
	return conn, err
}

func (r *route) join(ctx context.Context, dialer transport.Dialer) (*transport.Conn, error) {
	d := r.device
	late := time.AfterFunc(paths.LateDial, func() { r.tell(func() { d.delivery.Late(r.Path) }) })
	conn, err := dialer.Open(ctx, r.Server)
	if late.Stop(); err != nil {
		return nil, err
	}
	wanted := r.tell(func() {
		r.conn, r.corked = conn, wire.Append(nil, transport.Hello(r.Server, r.Channel))
		d.delivery.Opened(r.Path, min(conn.RTT, paths.LateDial))
		d.step()
		r.send(r.corked)
		r.corked = nil
	})
	if !wanted {
		return nil, errors.Join(context.Canceled, conn.Close())
	}
	if err := conn.AwaitWelcome(ctx, conn); err != nil {
		return nil, err
	}
	r.tell(func() { d.delivery.Welcomed(r.Path, conn.Welcome, conn.Ticket(r.Channel), conn.Addr()) })
	return conn, nil
}

func (r *route) read(conn *transport.Conn) {
	for {
		m, err := wire.Read(conn)
		if r.silentFor() > 0 {
			time.Sleep(rand.N(heartbeat) + noticeSilence)
			err = errors.Join(err, context.DeadlineExceeded)
		}
		if err != nil {
			r.tell(func() { r.lost(err) })
			return
		}
		r.tell(func() {
			if m, ok := m.(*wire.Forwarded); ok {
				r.takeForwarded(m)
				return
			}
			r.device.delivery.Read(r.Path, m)
		})
	}
}

func (r *route) lost(err error) {
	if r.retry.Lasted(time.Since(r.dialled)) && !r.dropped {
		r.device.delivery.Suspect()
	}
	r.failed(err, time.Now())
}

// failed plans the next dial. since is when the last began, or the connection ended.
func (r *route) failed(err error, since time.Time) {
	d, c := r.device, r.device.crowd
	if since.Equal(r.dialled) && !r.dropped {
		c.count(FailedDials)
	}
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		c.count(Exhausted)
	}
	spare := d.anyPath(r.Role, func(p *path) bool { return p.welcomed && p != r.path })
	delay := r.retry.Next(paths.Failure{At: time.Now(), Spare: spare, Dropped: r.dropped}, c.upTo)
	r.drop()
	r.conn, r.waiting = nil, true
	d.delivery.Closed(r.Path)
	asked := paths.RetryAfter(err)
	r.after(max(time.Until(since.Add(delay)), 0)+asked, func() {
		r.after(time.Until(d.budget.Turn(time.Now(), since.Add(asked), c.upTo)), r.dial)
	})
}

// after replaces whatever the route was waiting for.
func (r *route) after(wait time.Duration, then func()) {
	var timer *time.Timer
	timer = time.AfterFunc(wait, func() {
		r.tell(func() {
			if r.timer == timer {
				then()
			}
		})
	})
	r.timer = timer
}

// endOutage hurries the device's other paths, when the first of a role has come back.
func (d *device) endOutage() {
	if !d.budget.EndsOutage(time.Now()) {
		return
	}
	for i := range d.paths {
		if r := d.paths[i].route; r != nil && r.waiting {
			r.retry = paths.Backoff{}
			r.after(d.crowd.upTo(paths.AfterOutage), r.dial)
		}
	}
	d.delivery.Suspect()
}
