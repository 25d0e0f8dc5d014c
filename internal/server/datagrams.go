package server

import (
	"bufio"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/host/direct/reflector"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

// datagrams is the server's second way in. It gives a UDP server its port, clock and keys,
// and takes that UDP server's requests to the Handler and the channels that connections use.
type datagrams struct {
	server *Server
	port   udpport.Port
	files  ticketFiles
	closed chan struct{}
	sooner chan struct{} // the UDP server has work before the time that keep waits for
	leased atomic.Bool   // there has been a lease

	behindUntil atomic.Int64 // a time.Duration
	// fullRefusals are those of bare check-ins that a full disk sends. So few are no crowd.
	fullRefusals *rate.Limiter

	// The reader's own.
	reflector *reflector.Reflector // also on a mailbox, which may be listed as a relay too
	reader    PromptReader         // nil if the Handler is none
	triage    triage
	turn      [wire.MaxBatch]udpserver.Request
	shown     []*wire.CheckedIn // the unsigned answers to the first of those

	mu        sync.Mutex
	udpServer *udpserver.Server
	shut      bool
	due       time.Time
	work      work
	taps      map[udpserver.Member]*tap

	answering bool
	run       []byte // datagrams that are about to leave
	runTo     udpport.Addr
}

// ServeDatagrams makes the server take datagrams on port, and give out tickets for them. It returns at
// once, and may be called once, before Serve. The server closes the port. It keeps the keys of tickets in dir.
func (s *Server) ServeDatagrams(port udpport.Port, dir string) {
	d := &datagrams{
		server: s, port: port, files: ticketFiles{dir: dir, log: s.log}, closed: make(chan struct{}), sooner: make(chan struct{}, 1),
		work: work{channels: map[wire.Name]int{}, sites: map[Source]int{}}, taps: map[udpserver.Member]*tap{},
		fullRefusals: rate.NewLimiter(rate.Every(loneWithin/loneDials), loneDials), reflector: reflector.New(),
	}
	config := udpserver.Config{
		Random: bufio.NewReader(rand.Reader), Send: d.send, Admits: d.admits, Quota: s.welcome().Quota,
		Connected: func(channel wire.Name) bool { return len(s.hub.list(channel)) > 0 },
		Leases:    s.limits.Leases, AddrDatagramRate: s.limits.AddrDatagramRate, AddrByteRate: s.limits.AddrByteRate,
		Traffic: s.traffic, Started: s.started, NearCap: s.nearCap, Behind: d.behind, Crowded: s.ticketsQueue, IsGateway: s.isGateway,
	}
	if s.intercept == nil {
		d.reader, _ = s.handler.(PromptReader)
	}
	d.udpServer = udpserver.New(config, time.Now())
	d.udpServer.SetFloors(d.files.load())
	d.renewKeys()
	s.datagrams.Store(d)
	s.workers.Go(func() { port.Serve(d) })
	s.workers.Go(d.keep)
}

func (d *datagrams) locked(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// send needs the lock. The full pieces of an answer wait for its next, so that they leave by one call.
func (d *datagrams) send(to udpport.Addr, b []byte) {
	if !d.server.countDatagram(len(b)) {
		return
	}
	if d.run, d.runTo = append(d.run, b...), to; !d.answering || len(b) < fullSize(to) {
		d.sendRun()
	}
}

func fullSize(to udpport.Addr) int {
	if to.Tag != (datagram.Tag{}) {
		return datagram.TagOverhead + datagram.MaxSize
	}
	return datagram.MaxSize
}

func (d *datagrams) sendRun() {
	if !d.shut {
		d.port.SendRun(d.runTo, d.run, fullSize(d.runTo))
	}
	d.run = d.run[:0]
}

func (d *datagrams) answer(r *udpserver.Request, m wire.Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answering = true
	d.udpServer.Answer(r, m)
	d.answering = false
	d.sendRun()
}

func (d *datagrams) admits(p *datagram.Pass) bool {
	r := d.server.rules.Load()
	return r.admits(p.Token) && !r.denies(p.Origin.Addr()) && d.server.draining.Err() == nil && !d.server.spent()
}

// ticket returns the one for c's Welcome, or nothing.
func (c *conn) ticket() (ticket string) {
	if d := c.server.datagrams.Load(); d != nil {
		if secret, ok := datagram.Export(new(c.tls.ConnectionState()), c.channel.name); ok {
			d.locked(func() { ticket = d.udpServer.Issue(time.Now(), secret, c.channel.name, c.token, c.addr.Addr()) })
		}
	}
	return ticket
}

func (c *conn) knowsFlags() bool {
	return c.tls != nil && datagram.KnowsFlags(new(c.tls.ConnectionState()))
}

// alone reports whether c's Welcome is to say that nobody else is in its channel.
func (c *conn) alone() bool {
	alone := len(c.channel.list()) == 1 && c.knowsFlags()
	if d := c.server.datagrams.Load(); alone && d != nil && d.leased.Load() {
		d.locked(func() { alone = d.udpServer.OnlyLease(c.member()) })
	}
	return alone
}

// Preview implements udpport.Previewer.
func (d *datagrams) Preview(round []udpport.Datagram) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.udpServer.Preview(round)
}

// Take implements udpport.Reader.
func (d *datagrams) Take(from udpport.Addr, b []byte) {
	s, r := d.server, &d.turn[len(d.shown)]
	if !s.countDatagram(len(b)) || s.rules.Load().denies(from.Remote.Addr()) {
		s.metrics.dropped.denied.Inc()
		return
	}
	if d.reflector.Answer(b, from.Remote) {
		d.locked(func() { d.udpServer.Reflect(time.Now(), from, b) })
		return
	}
	if s.handler != nil && d.port.Behind() {
		d.behindUntil.Store(int64(s.now() + behindFor))
	}
	d.mu.Lock()
	unknown := d.udpServer.Counts.Unknown()
	whole := d.udpServer.Take(time.Now(), from, b, r)
	d.triage.noteDatagram(d.udpServer.Counts.Unknown() != unknown)
	d.mu.Unlock()
	if !whole {
		return
	}
	d.leased.Store(true)
	if read, ok := r.Message.(*wire.ReadBox); ok && d.reader != nil {
		if shown := d.reader.ReadNow(r.Channel, read); shown != nil {
			if d.shown = append(d.shown, shown); len(d.shown) == len(d.turn) {
				d.EndTurn()
			}
			return
		}
	}
	d.visit(*r)
}

// EndTurn signs the turn's receipts as one, and sends them. Nothing waits for a fuller batch.
func (d *datagrams) EndTurn() {
	if len(d.shown) == 0 {
		return
	}
	receipts := make([]*wire.Receipt, 0, wire.MaxBatch)
	for _, shown := range d.shown {
		receipts = append(receipts, &shown.Receipt)
	}
	wire.SignBatch(d.server.key, receipts)
	for i, shown := range d.shown {
		d.answer(&d.turn[i], shown)
	}
	clear(d.shown)
	d.shown = d.shown[:0]
}

// tell passes m to the leases of the sender's channel: all others, or the one with the ID to. It returns how many there were.
func (d *datagrams) tell(from udpserver.Member, to uint32, m wire.Message) (told int) {
	if d == nil || !d.leased.Load() {
		return 0
	}
	d.mu.Lock()
	members := d.udpServer.AppendMembers(make([]udpserver.Member, 0, 8), from.Channel)
	d.mu.Unlock()
	for _, member := range members {
		if member != from && (to == 0 || to == member.ID) {
			d.deliver(member, d.tapOf(member).unasked(m))
			told++
		}
	}
	return told
}

// tellAll passes m to every lease, until ctx ends.
func (d *datagrams) tellAll(ctx context.Context, m wire.Message) {
	var members []udpserver.Member
	for page, more := 0, d != nil; more && ctx.Err() == nil; page++ {
		d.locked(func() { members, more = d.udpServer.Page(page) })
		for _, member := range members {
			d.deliver(member, m)
		}
	}
}

func (d *datagrams) deliver(to udpserver.Member, m wire.Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.udpServer.Tell(time.Now(), to, m)
	if due := d.udpServer.Due(); due.Before(d.due) && len(d.sooner) == 0 {
		d.due = due
		d.sooner <- struct{}{}
	}
}

// keep is the UDP server's clock.
func (d *datagrams) keep() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-d.closed:
			return
		case <-d.sooner:
		case <-timer.C:
		}
		d.locked(func() {
			d.udpServer.Tick(time.Now())
			d.due = d.udpServer.Due()
			timer.Reset(max(time.Until(d.due), minTick))
		})
		d.closeTaps()
		d.renewKeys()
	}
}

func (d *datagrams) renewKeys() {
	if d.files.renew(time.Now()) {
		d.locked(func() { d.udpServer.SetKeys(d.files.keys, d.files.today) })
	}
}

// drain sends the holders of leases elsewhere, once the requests under way have been answered.
func (d *datagrams) drain(ctx context.Context) {
	for working := d != nil; working && ctx.Err() == nil; {
		if d.locked(func() { working = len(d.work.channels) > 0 }); working {
			time.Sleep(minTick)
		}
	}
	d.tellAll(ctx, &wire.Refusal{Code: wire.RefusedDraining})
}

func (d *datagrams) close() {
	wasShut := true
	if d != nil {
		d.locked(func() { wasShut, d.shut = d.shut, true })
	}
	if wasShut {
		return
	}
	close(d.closed)
	_ = d.port.Close() // nothing waits to be written
	d.closeTaps()
	var floors []byte
	d.locked(func() { floors = d.udpServer.Floors() })
	d.files.saveFloors(floors)
}
