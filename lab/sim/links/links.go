// Package links times the bytes on a simulated device's link, and on each of its connections.
package links

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/sim/env"
)

// Sizes of TCP and TLS over IPv4.
const (
	segmentSize  = 1448
	packetHeader = 52
	recordHeader = 22
	// ConnectionBytes is what connecting and leaving take, less Hello and Welcome.
	ConnectionBytes = 1050
	FirstWindow     = 10 * segmentSize
	// UnsentLimit is what the kernel has taken already, so that nothing can overtake it.
	UnsentLimit = 16 << 10
	// A pipe's queue holds QueueTime's worth or MinQueue bytes, whichever is more.
	MinQueue   = 48_000
	QueueTime  = 500 * time.Millisecond
	minTimeout = 200 * time.Millisecond
)

// Pipe is one direction of a device's link, shared by all of its connections. The
// zero pipe has no limit, delay or loss.
type Pipe struct {
	Rate  int // bytes a second
	Delay time.Duration
	Loss  float64 // of each packet

	Free  time.Duration // when all that is queued will have left
	flows []*Flow       // those that wait for room in the queue, in turn
	armed bool          // something will serve them
	Bytes int           // of IP, with the acknowledgements that they cause
}

func (l *Pipe) shaped() bool { return l.Rate != 0 || l.Delay != 0 || l.Loss != 0 }

func (l *Pipe) TimeFor(bytes int) time.Duration {
	if l.Rate == 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(l.Rate)
}

// Trip is how long a small packet takes that is sent now.
func (l *Pipe) Trip(now time.Duration) time.Duration { return max(l.Free-now, 0) + l.Delay }

// Burst is how much a flow sends at a time: one packet, or several on a fast pipe to save events.
func (l *Pipe) Burst() int {
	if l.Rate == 0 {
		return FirstWindow
	}
	return min(max(l.Rate/200/segmentSize, 1)*segmentSize, FirstWindow)
}

func packetsFor(bytes int) int { return (bytes + segmentSize - 1) / segmentSize }

// count adds a stretch of a stream to the pipe's bytes, and returns how much of that it must carry.
func (l *Pipe) count(e *env.Env, size int) int {
	packets := packetsFor(size)
	carried, acks := size+packets*packetHeader, (packets+1)/2*packetHeader
	l.Bytes += carried + acks
	e.Stats["bytes"] += carried + acks
	return carried
}

// serve lets the flows fill the queue, a burst at a time.
func (l *Pipe) serve(e *env.Env) {
	for len(l.flows) > 0 && !l.armed {
		if wait := l.Free - e.Now - max(QueueTime, l.TimeFor(MinQueue)); wait > 0 {
			l.armed = true
			e.After(wait, func() {
				l.armed = false
				l.serve(e)
			})
			return
		}
		f := l.flows[0]
		l.flows = l.flows[1:]
		if f.ready() {
			f.sendBurst()
		}
		if f.ready() {
			l.flows = append(l.flows, f)
		}
	}
}

// Flow is one direction of one connection: a reliable stream with a window, behind an outbox.
type Flow struct {
	Env        *env.Env
	Pipe, Back *Pipe
	Latency    time.Duration // beyond the device's link; each trip takes one to two times this
	RecordSize int
	Arrived    int64 // bytes, on a pipe that is shaped

	waiting  []*frame // with bytes still to send, the next first
	flying   []*frame // begun, and not delivered
	last     time.Duration
	Window   int
	unacked  int
	lostOnce bool
}

type frame struct {
	lane         int
	unsent, owed int // bytes that have not left, and that have not arrived
	begun        bool
	arrive       func()
}

// Send runs arrive when m has crossed.
func (f *Flow) Send(m wire.Message, arrive func()) {
	size := len(wire.Append(nil, m))
	size += (size + f.RecordSize - 1) / f.RecordSize * recordHeader
	if !f.Pipe.shaped() && len(f.waiting)+len(f.flying) == 0 {
		f.Pipe.count(f.Env, size)
		f.inOrder(f.jittered(), arrive)
		return
	}
	next := &frame{lane: transport.LaneOf(m), unsent: size, owed: size, arrive: arrive}
	at, ahead := 0, 0
	for at < len(f.waiting) && (ahead < UnsentLimit || f.waiting[at].lane <= next.lane) {
		ahead += f.waiting[at].unsent
		at++
	}
	// Even then, it keeps its place behind those of its own lane.
	for i := at; i < len(f.waiting); i++ {
		if f.waiting[i].lane <= next.lane {
			at = i + 1
		}
	}
	f.waiting = slices.Insert(f.waiting, at, next)
	f.wake()
}

func (f *Flow) jittered() time.Duration { return f.Latency + f.Env.UpTo(f.Latency) }

// inOrder runs do after a delay, but not before what went earlier.
func (f *Flow) inOrder(delay time.Duration, do func()) {
	f.last = max(f.last, f.Env.Now+delay)
	f.Env.After(f.last-f.Env.Now, do)
}

func (f *Flow) ready() bool { return len(f.waiting) > 0 && f.unacked < max(f.Window, 2*segmentSize) }

func (f *Flow) wake() {
	if f.ready() && !slices.Contains(f.Pipe.flows, f) {
		f.Pipe.flows = append(f.Pipe.flows, f)
		f.Pipe.serve(f.Env)
	}
}

func (f *Flow) sendBurst() {
	head := f.waiting[0]
	if !head.begun {
		head.begun, f.flying = true, append(f.flying, head)
	}
	size := min(head.unsent, f.Pipe.Burst())
	if head.unsent -= size; head.unsent == 0 {
		f.waiting = f.waiting[1:]
	}
	f.unacked += size
	f.transmit(head, size)
}

// transmit puts some bytes of a frame on the pipe, and again if they are lost.
func (f *Flow) transmit(of *frame, size int) {
	e, l := f.Env, f.Pipe
	l.Free = max(l.Free, e.Now) + l.TimeFor(l.count(e, size))
	there := l.Trip(e.Now)
	back := 2*f.Latency + f.Back.Trip(e.Now)
	if l.Loss > 0 && e.Random.Float64() < l.Loss*float64(packetsFor(size)) {
		e.Stats["packets lost"]++
		// Later packets show the loss within a round trip. After the last, only a timeout does.
		if len(f.waiting) == 0 {
			back += minTimeout + l.Delay + f.Back.Delay
		}
		e.After(there+back, func() {
			f.Window, f.lostOnce = f.Window*7/10, true
			f.transmit(of, size)
		})
		return
	}
	e.After(there, func() {
		f.Arrived += int64(size)
		for of.owed -= size; len(f.flying) > 0 && f.flying[0].owed == 0; f.flying = f.flying[1:] {
			f.inOrder(f.jittered(), f.flying[0].arrive)
		}
	})
	e.After(there+back, func() { f.acknowledged(size) })
}

// acknowledged grows a window that is in use: twofold each round trip until the first loss, and then by a segment.
func (f *Flow) acknowledged(size int) {
	switch inUse := 2*f.unacked >= f.Window; {
	case inUse && f.lostOnce:
		f.Window += size * segmentSize / max(f.Window, segmentSize)
	case inUse:
		f.Window += size
	}
	f.unacked -= size
	f.wake()
}

// Abandon drops what the kernel has not taken, beyond keep bytes.
func (f *Flow) Abandon(keep int) {
	f.waiting = slices.DeleteFunc(f.waiting, func(fr *frame) bool {
		keep -= fr.unsent
		return keep < 0
	})
}
