package server

import (
	"crypto/tls"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/gateway"
	"keystead.example/keystead/internal/server/udpserver"
)

// link moves a connection's bytes. It passes what it reads to conn.receive,
// writes by conn.writeChunk, and calls conn.ended at the end. Its methods
// never block, and may be called from any goroutine.
type link interface {
	// flush says that writeChunk may have something new.
	flush()
	// resume asks for a call of receive, and for more reading if that agrees.
	resume()
	// abort ends the connection.
	abort()
}

// conn is the protocol's side of a connection, whatever its link.
type conn struct {
	server  *Server
	link    link
	tls     *tls.Conn // for what the handshake has agreed
	addr    netip.AddrPort
	account *account // nil on loopback
	leaving bool     // it has made way for another; guarded by gate.mu
	memory  atomic.Int64

	// Set by Hello, before other goroutines can reach the connection.
	channel  *channel
	id       uint32
	token    tokenID
	tap      Interceptor
	ticketed bool

	// The reader's own.
	partial   []byte // input that could not be used yet
	skip      int    // bytes still to come of a dropped packet
	waited    bool   // for a rate, and has done nothing since
	reads     int    // by crypto/tls, since the last call of receive
	tlsBuffer int

	askedEdition bool
	passenger    *gateway.Client // nil until it has had a datagram forwarded

	failed bool // a request was refused, so a later answer would pass for that one's. The serving goroutine's own

	// For timeouts, so that the paths that carry data read no clock.
	joined, heard, midFrame, closing atomic.Bool
	silent                           atomic.Int64  // a time.Duration
	stalled                          time.Duration // guarded by mu

	mu      sync.Mutex
	queue   queue
	request requestState
	gone    chan struct{} // while serving; closed if the connection ends
	waiting bool          // the reader has another request, and wants a resume
	behind  *followers    // while serving an Upload, if more may join
	last    []byte        // a Refusal, to write after everything else
	writing bool          // the link has not come back since take gave it something
	done    bool          // nothing more will be written
}

type requestState uint8

const (
	noRequest requestState = iota
	serving
	replying // the reply is queued, and holds back the next request until it leaves
)

func (c *conn) ID() uint32         { return c.id }
func (c *conn) Channel() wire.Name { return c.channel.name }
func (c *conn) Source() Source     { return SourceOf(c.addr.Addr()) }
func (c *conn) Spend(bytes int)    { c.spend(bytes) }
func (c *conn) Close()             { c.link.abort() }

func (c *conn) Send(m wire.Message) {
	c.enqueue(m)
	c.link.flush()
}

func (c *conn) member() udpserver.Member { return udpserver.Member{Channel: c.channel.name, ID: c.id} }

func (c *conn) Notify(m wire.Message) { c.spend(c.server.notify(c.member(), c.channel.list(), m)) }

// notify sends m to a channel's connections and leases, all but from, and returns what that cost.
func (s *Server) notify(from udpserver.Member, conns []*conn, m wire.Message) (cost int) {
	for _, to := range conns {
		if to.id != from.ID && to.joined.Load() && !to.closing.Load() {
			cost += to.enqueue(to.outbound(m))
			to.link.flush()
		}
	}
	return cost + s.datagrams.Load().tell(from, 0, m)*udpserver.HeaderSize
}

func (c *conn) outbound(m wire.Message) wire.Message {
	if c.tap == nil || m == nil {
		return m
	}
	return c.tap.Outbound(m)
}

// enqueue queues a message of the server's own, if m is not nil, and returns its
// size. The caller flushes.
func (c *conn) enqueue(m wire.Message) int {
	if m == nil {
		return 0
	}
	scratch := newChunk()
	defer chunks.Put(scratch)
	frame := wire.Append(scratch.buf[:0], m)
	f := outFrame{body: frame}
	if &frame[0] != &scratch.buf[0] { // it did not fit
		f = outFrame{whole: frame}
	}
	if !c.put(fromServer, &f, nil) {
		c.refuse(wire.RefusedBusy, c.server.metrics.closed.backlog)
	}
	return len(frame)
}

// outFrame is a frame on its way to one queue or many. It is given whole, or in
// two borrowed pieces, which are joined only if some queue has to keep them.
type outFrame struct{ head, body, whole []byte }

// put queues f, and reports whether there was room. If nothing was queued before,
// so that no flush is due, it adds c to b.
func (c *conn) put(from uint32, f *outFrame, b *batch) bool {
	head, body := f.head, f.body
	if f.whole != nil {
		head, body = nil, f.whole
	}
	size, dropped := len(head)+len(body), &c.server.metrics.dropped
	if !c.hasRoom(size, size > chunkSize) {
		dropped.memory.Inc()
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done {
		return true
	}
	before := c.queue.bytes()
	if before == 0 && b != nil {
		b.touch(c)
	}
	ok := c.queue.copyIn(head, body)
	if !ok {
		if f.whole == nil {
			f.whole = append(append(make([]byte, 0, size), head...), body...)
		}
		var lost int
		if ok, lost = c.queue.push(from, f.whole); !ok {
			lost++
		}
		dropped.queue.Add(float64(lost))
	}
	if grown := c.queue.bytes() - before; grown != 0 {
		c.charge(grown)
	}
	return ok
}

// writeChunk writes the next chunk, and reports whether there was one. If so,
// the link calls it again when it can write more.
func (c *conn) writeChunk(t *tls.Conn) bool {
	ch, last := c.take()
	if ch == nil {
		return false
	}
	_, err := t.Write(ch.buf[:ch.n])
	chunks.Put(ch)
	if err == nil && last {
		err = t.CloseWrite()
	}
	if err != nil {
		c.link.abort()
	}
	return err == nil
}

func (c *conn) take() (ch *chunk, last bool) {
	c.mu.Lock()
	if before := c.queue.bytes(); before > 0 {
		ch = c.queue.pop()
		c.charge(c.queue.bytes() - before)
	} else if c.last != nil && c.request != serving && !c.done {
		ch, last, c.done = newChunk(), true, true
		ch.add(c.last)
	}
	c.writing, c.stalled = ch != nil, 0
	resume := false
	if c.request == replying && c.queue.lane(fromServer) == nil {
		c.request, resume, c.waiting = noRequest, c.waiting, false
	}
	c.mu.Unlock()
	if resume {
		c.link.resume()
	}
	return ch, last
}

// refuse ends the connection with a reason, after what is owed to it. Input is
// read and discarded meanwhile, since closing with unread input sends a reset,
// which can overtake the reason.
func (c *conn) refuse(code wire.RefusalCode, why *cause) {
	m := &wire.Refusal{Code: code}
	if code == wire.RefusedBusy || code == wire.RefusedDraining || code == wire.RefusedStorage {
		m.RetryAfter = retryAfter
	}
	if c.finish(m) {
		why.note(c.addr)
	}
}

func (c *conn) finish(m *wire.Refusal) (first bool) {
	if c.closing.Swap(true) {
		return false
	}
	c.silent.Store(0)
	c.mu.Lock()
	c.last = wire.Append(nil, m)
	c.mu.Unlock()
	c.link.flush()
	return true
}

func (c *conn) abort(why *cause) {
	if !c.closing.Swap(true) {
		why.note(c.addr)
	}
	c.link.abort()
}

// ended releases all that c holds. The link's reader calls it, once.
func (c *conn) ended() {
	c.closing.Store(true)
	if c.channel != nil {
		c.server.hub.leave(c)
	}
	c.mu.Lock()
	c.charge(-c.queue.bytes())
	c.queue, c.done = queue{}, true
	if c.gone != nil {
		close(c.gone)
	}
	c.mu.Unlock()
	if c.keep(nil); c.passenger != nil {
		c.server.gateway.Leave(c.passenger)
	}
	c.server.traffic.Cancel(c.payer(), reading{c})
	c.memory.Add(-int64(c.tlsBuffer))
	c.server.memory.Add(-int64(c.tlsBuffer))
	if c.tap != nil {
		c.tap.Closed()
	}
	c.server.gate.leave(c)
}

func (c *conn) silence() time.Duration {
	if c.heard.Load() {
		return -1
	}
	return time.Duration(c.silent.Load())
}

// tick applies the timeouts, after step more time has passed.
func (c *conn) tick(step time.Duration) {
	limits, closed := &c.server.limits, &c.server.metrics.closed
	limit, why := limits.IdleTimeout, closed.idle
	if !c.joined.Load() || c.closing.Load() {
		limit, why = limits.HandshakeTimeout, closed.handshakeTimeout
	} else if c.heard.Swap(false) {
		c.silent.Store(-int64(step))
	} else if c.midFrame.Load() {
		limit, why = limits.StallTimeout, closed.stalled
	}
	c.mu.Lock()
	if c.writing {
		c.stalled += step
	}
	stalled := c.stalled
	c.mu.Unlock()
	if time.Duration(c.silent.Add(int64(step))) > limit {
		c.abort(why)
	} else if stalled > limits.StallTimeout {
		c.abort(closed.stalled)
	}
}
