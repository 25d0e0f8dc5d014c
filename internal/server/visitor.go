package server

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

// visitor is the Client of one request that came by datagram.
type visitor struct {
	d       *datagrams
	request udpserver.Request
}

func (v *visitor) ID() uint32         { return v.request.ID }
func (v *visitor) Channel() wire.Name { return v.request.Channel }
func (v *visitor) Source() Source     { return SourceOf(v.request.Payer) }
func (v *visitor) Close()             { v.d.deliver(v.request.Member, &wire.Refusal{Code: wire.RefusedBusy}) }

func (v *visitor) Spend(bytes int) {
	v.d.locked(func() { v.d.udpServer.Spend(&v.request, bytes) })
}

func (v *visitor) Send(m wire.Message) {
	if asker := v.d.tapOf(v.request.Member).awaiting(m); asker != nil {
		asker.answer(m)
	} else {
		v.d.deliver(v.request.Member, m)
	}
}

func (v *visitor) Notify(m wire.Message) {
	s := v.d.server
	v.Spend(s.notify(v.request.Member, s.hub.list(v.request.Channel), m))
}

func (v *visitor) answer(m wire.Message) {
	refusal, _ := m.(*wire.Refusal)
	switch d := v.d; {
	case m == nil:
	case refusal != nil && refusal.Limit == wire.LimitDisk && isBare(v.request.Message) && !d.fullRefusals.Allow():
		// A device dials to believe a refusal. A full disk would so bring a crowd's dials, for check-ins that nobody waits for.
		d.server.metrics.dropped.busy.Inc()
		d.locked(func() { d.udpServer.Busy(&v.request, maxBusy) })
	default:
		d.answer(&v.request, m)
	}
}

// isBare reports whether a request is a check-in that brings no edit.
func isBare(request wire.Message) bool {
	checkIn, ok := request.(*wire.CheckIn)
	return ok && len(checkIn.Upload) == 0
}

// visit does for a request what conn.handle does for a frame.
func (d *datagrams) visit(r udpserver.Request) {
	s, v := d.server, &visitor{d, r}
	tap := d.openTap(v)
	switch m := tap.inbound(v, r.Message).(type) {
	case *wire.Ping:
		v.answer(tap.reply(v, &wire.Pong{}))
	case *wire.Packet:
		if !r.Answered {
			v.answer(tap.reply(v, &wire.Pong{})) // first, since the peers' answers need its lease and what it leaves of the credit
		}
		if d.behind() && d.triage.drops(m) {
			s.metrics.dropped.busy.Inc()
			return
		}
		var b batch
		s.forward(r.Member, s.hub.list(r.Channel), *m, &b)
		b.flush()
		v.Spend(b.cost)
	case *wire.ReadBox, *wire.CheckIn:
		if s.handler == nil {
			v.answer(&wire.Refusal{Code: wire.RefusedMalformed})
			return
		}
		_, writes := m.(*wire.CheckIn)
		began := s.now()
		if !d.beginWork(v, writes, began) {
			return
		}
		v.Spend(requestCost)
		s.workers.Go(func() {
			s.checkIns.with(v, d.closed, func() { v.answer(tap.reply(v, s.handler.Serve(v, m))) })
			d.locked(func() { d.work.end(v.Source().Site(), r.Channel, writes, s.now()-began) })
		})
	}
}

// beginWork reports whether there is room for a request. If not, a check-in is told when to come
// back. A read is dropped, since a refusal costs half of what an answer does.
func (d *datagrams) beginWork(v *visitor, writes bool, now time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	wait := d.triage.wait(v.request.Message, d.triage.atPeak(d.port.Behind(), now))
	if wait == 0 {
		wait = d.work.begin(v.Source().Site(), v.request.Channel, writes, d.turnsFor(v.request.Message), now)
	}
	if wait == 0 {
		return true
	}
	if d.server.metrics.dropped.busy.Inc(); writes {
		d.udpServer.Busy(&v.request, wait)
	}
	return false
}

// turnsFor returns how many check-ins may be under way, for another to begin. A mailbox that keeps up with its
// port has its turns full only because its disk is slow, and one fsync does for any number.
func (d *datagrams) turnsFor(request wire.Message) int {
	switch {
	case !isBare(request):
		return turnsWithEdits
	case d.behindWithin(strainedFor):
		return maxCheckIns
	}
	return turnsAtDisk
}

// work counts the requests by datagram that wait for the Handler or are in it. Unlike
// a connection, a sender of datagrams cannot be made to wait by not reading from it.
type work struct {
	reads, writes int
	channels      map[wire.Name]int
	sites         map[Source]int
	writeTakes    time.Duration // lately
	booked        time.Duration // until when those who were refused will keep the disk busy
}

// begin counts a request and returns 0, or else returns how long its sender should wait.
func (w *work) begin(site Source, channel wire.Name, writes bool, turns int, now time.Duration) time.Duration {
	turn := min(max(w.writeTakes, minBusy), maxBusy)
	// A site leaves room for others, and its vaults that are being served leave room for their neighbours.
	siteLimit := maxCheckIns - maxCheckIns/4
	if w.channels[channel] > 0 {
		siteLimit = maxCheckIns / 2
	}
	switch {
	case w.channels[channel] >= workPerChannel, !writes && w.reads >= maxCheckIns:
		return turn
	case !site.Exempt() && w.sites[site] >= siteLimit:
		return turn // and books none, or it would put off everybody else
	case !writes:
		w.reads++
	case w.writes >= turnsWithEdits:
		return turn // An edit does not queue behind the turns that bare check-ins have booked.
	case w.writes >= turns:
		// Each refusal books the next free turn, so that a crowd comes back at the pace of the disk.
		w.booked = min(max(w.booked, now+turn)+turn/time.Duration(turns), now+maxBusy)
		return w.booked - now
	default:
		w.writes++
	}
	w.channels[channel]++
	w.sites[site]++
	return 0
}

func (w *work) end(site Source, channel wire.Name, writes bool, took time.Duration) {
	if w.channels[channel]--; w.channels[channel] == 0 {
		delete(w.channels, channel)
	}
	if w.sites[site]--; w.sites[site] == 0 {
		delete(w.sites, site)
	}
	if writes {
		w.writes, w.writeTakes = w.writes-1, w.writeTakes+(took-w.writeTakes)/64
	} else {
		w.reads--
	}
}
