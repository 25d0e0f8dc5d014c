package light

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
)

// This file gives a real mailbox a slow processor on the virtual clock. Its queues, its shedding and its pace of handshakes
// imitate those on Linux. So it shows how the rules feed each other, and not what a core can do. See journal/a-storm-that-ends.md.

// What the work costs at full speed, from a profile and by guess.
const (
	costAsk, costPiece, costSend = 5 * time.Microsecond, 10 * time.Microsecond, 10 * time.Microsecond
	costRead, costCheckIn        = 30 * time.Microsecond, 230 * time.Microsecond
	costShed, costHandshake      = 40 * time.Microsecond, 500 * time.Microsecond
)

// The queues.
const (
	asksQueue = iota
	urgentQueue
	restQueue
)

// readingOrder has the queues' shares, as in package udpport.
var readingOrder = []int{urgentQueue, asksQueue, urgentQueue, asksQueue, restQueue, urgentQueue, asksQueue, urgentQueue}

const (
	standingWait           = 200 * time.Millisecond
	shortestQueue, longest = 8, 400
	// A mailbox that is behind accepts and begins so many a second at full speed.
	acceptRate, handshakeRate = 2000, 400
)

// core is the processor, and the port that it reads.
type core struct {
	udpport.Port
	wake chan struct{}

	mu          sync.Mutex
	slower      float64 // than full speed. At 0 the work takes no time
	debt, spent time.Duration
	queues      [3]queue
	run         int // datagrams since all the queues were empty
	behindAt    time.Time
	// The turns that have been given out last until these times.
	accepted, paced time.Time
}

type queue struct {
	waiting      []arrival
	limit, taken int
	emptied      bool
}

type arrival struct {
	from udpport.Addr
	data []byte
}

// install has a server run on the core.
func (c *core) install(o *servercmd.Options) {
	open, wrap := o.OpenPorts, o.WrapHandler
	c.wake = make(chan struct{}, 1)
	for i := range c.queues {
		c.queues[i].limit = longest
	}
	o.OpenPorts = func(addr string, tcpOnly bool) (net.Listener, udpport.Port, error) {
		ln, port, err := open(addr, tcpOnly)
		door := shedding{ln, c, make(chan net.Conn)}
		c.Port = port
		go door.run()
		return door, c, err
	}
	o.WrapHandler = func(h server.Handler, key ed25519.PrivateKey) server.Handler { return chargedHandler{wrap(h, key), c} }
}

func (c *core) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *core) charge(cost time.Duration) {
	c.locked(func() { c.debt += time.Duration(float64(cost) * c.slower) })
	c.ring()
}

func (c *core) ring() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *core) Behind() bool { return c.behindWithin(0) }

func (c *core) behindWithin(ago time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.run >= 48 || c.debt > standingWait/2 {
		c.behindAt = time.Now()
	}
	return time.Since(c.behindAt) <= ago
}

func (c *core) Send(to udpport.Addr, b []byte) { c.SendRun(to, b, len(b)) }

func (c *core) SendRun(to udpport.Addr, run []byte, size int) {
	c.charge(costSend * time.Duration((len(run)+size-1)/size))
	c.Port.SendRun(to, run, size)
}

// Take is the kernel's part, which costs the core nothing.
func (c *core) Take(from udpport.Addr, b []byte) {
	inner, q := b, &c.queues[restQueue]
	if _, rest, tagged := datagram.CutTag(datagram.TypeFromGateway, b); tagged {
		inner = rest
	}
	if kind := datagram.TypeOf(inner); kind == datagram.TypeUp {
		q = &c.queues[asksQueue]
	} else if kind == datagram.TypeUrgent {
		q = &c.queues[urgentQueue]
	}
	c.locked(func() {
		if len(q.waiting) < q.limit {
			q.waiting = append(q.waiting, arrival{from, bytes.Clone(b)})
		}
	})
	c.ring()
}

func (c *core) EndTurn() {}

func (c *core) Serve(r udpport.Reader) {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		c.Port.Serve(c)
	}()
	for trimmedAt := time.Now(); ; {
		busy := false
		for _, kind := range readingOrder {
			if a, ok := c.next(kind); ok {
				c.charge(map[bool]time.Duration{true: costAsk, false: costPiece}[kind == asksQueue])
				r.Take(a.from, a.data)
				r.EndTurn()
				busy = true
			}
		}
		if since := time.Since(trimmedAt); since >= standingWait {
			c.trim(since)
			trimmedAt = time.Now()
		}
		if busy {
			continue
		}
		c.locked(func() { c.run = 0 })
		select {
		case <-c.wake:
		case <-closed:
			return
		}
	}
}

// next waits until the core is free, and then reads a queue.
func (c *core) next(kind int) (a arrival, ok bool) {
	var debt time.Duration
	c.locked(func() { debt, c.debt, c.spent = c.debt, 0, c.spent+c.debt })
	time.Sleep(debt)
	c.locked(func() {
		q := &c.queues[kind]
		if ok = len(q.waiting) > 0; ok {
			a, q.waiting, q.taken, c.run = q.waiting[0], q.waiting[1:], q.taken+1, c.run+1
		}
		q.emptied = q.emptied || !ok
	})
	return a, ok
}

// trim cuts a queue that never empties down to what is read in standingWait.
func (c *core) trim(since time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.queues {
		q := &c.queues[i]
		if q.limit = min(2*q.limit, longest); !q.emptied {
			q.limit = max(int(time.Duration(q.taken)*standingWait/since), shortestQueue)
		}
		q.emptied, q.taken = false, 0
	}
}

// turn books the next of some that come at a rate while the core is behind. It returns the wait, unless that would be longer than most.
func (c *core) turn(booked *time.Time, rate float64, most time.Duration) (wait time.Duration, ok bool) {
	if !c.behindWithin(50 * time.Millisecond) {
		return 0, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if wait = max(time.Until(*booked), 0); wait <= most {
		*booked = time.Now().Add(wait + time.Duration(c.slower/rate*float64(time.Second)))
	}
	return wait, wait <= most
}

// awaitBacklog repeats a SYN until the listener has room for it.
func (c *core) awaitBacklog(ctx context.Context) error {
	for {
		if _, ok := c.turn(&c.accepted, acceptRate, standingWait); ok {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(synGap):
		}
	}
}

type chargedHandler struct {
	server.Handler
	core *core
}

func (h chargedHandler) Serve(c server.Client, request wire.Message) wire.Message {
	_, writes := request.(*wire.CheckIn)
	h.core.charge(map[bool]time.Duration{true: costCheckIn, false: costRead}[writes])
	return h.Handler.Serve(c, request)
}

// shedding does what the event loop of Linux does with a dial.
type shedding struct {
	net.Listener
	core  *core
	ready chan net.Conn
}

func (l shedding) Accept() (net.Conn, error) {
	if conn, ok := <-l.ready; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l shedding) run() {
	var all sync.WaitGroup
	defer close(l.ready)
	defer all.Wait()
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return
		}
		all.Go(func() {
			if !l.admit(conn) {
				_ = conn.Close() // nothing was written
			}
		})
	}
}

func (l shedding) admit(conn net.Conn) bool {
	hello := make([]byte, 4096)
	giveUp := time.AfterFunc(10*time.Second, func() { _ = conn.Close() }) // Its reader reports that.
	n, err := conn.Read(hello)
	giveUp.Stop()
	wait, admitted := time.Duration(0), err == nil && (!datagram.SaysCanWait(hello[:n]) || !l.core.behindWithin(2*time.Second))
	if admitted {
		wait, admitted = l.core.turn(&l.core.paced, handshakeRate, 4*time.Second)
	}
	if !admitted {
		l.core.charge(costShed)
		return false
	}
	time.Sleep(wait)
	l.core.charge(costHandshake)
	select {
	case l.ready <- peeked{conn, io.MultiReader(bytes.NewReader(hello[:n]), conn)}:
		return true
	case <-time.After(time.Second):
		return false
	}
}

type peeked struct {
	net.Conn
	rest io.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.rest.Read(b) }
