package sim

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

// Sizes of TCP and TLS over IPv4.
const (
	segmentSize  = 1448
	packetHeader = 52
	recordHeader = 22
	// connectionBytes is what connecting and leaving take, less Hello and Welcome.
	connectionBytes = 1050
	firstWindow     = 10 * segmentSize
	// unsentLimit is what the kernel has taken already, so that nothing can overtake it.
	unsentLimit = 16 << 10
	// A pipe's queue holds queueTime's worth or minQueue bytes, whichever is more.
	minQueue   = 48_000
	queueTime  = 500 * time.Millisecond
	minTimeout = 200 * time.Millisecond
)

// pipe is one direction of a device's link, shared by all of its connections. The
// zero pipe has no limit, delay or loss.
type pipe struct {
	rate  int // bytes a second
	delay time.Duration
	loss  float64 // of each packet

	free  time.Duration // when all that is queued will have left
	flows []*flow       // those that wait for room in the queue, in turn
	armed bool          // something will serve them
	bytes int           // of IP, with the acknowledgements that they cause
}

func (l *pipe) shaped() bool { return l.rate != 0 || l.delay != 0 || l.loss != 0 }

func (l *pipe) timeFor(bytes int) time.Duration {
	if l.rate == 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(l.rate)
}

// trip is how long a small packet takes that is sent now.
func (l *pipe) trip(now time.Duration) time.Duration { return max(l.free-now, 0) + l.delay }

// burst is how much a flow sends at a time: one packet, or several on a fast pipe to save events.
func (l *pipe) burst() int {
	if l.rate == 0 {
		return firstWindow
	}
	return min(max(l.rate/200/segmentSize, 1)*segmentSize, firstWindow)
}

func packetsFor(bytes int) int { return (bytes + segmentSize - 1) / segmentSize }

// count adds a stretch of a stream to the pipe's bytes, and returns how much of that it must carry.
func (l *pipe) count(w *world, size int) int {
	packets := packetsFor(size)
	carried, acks := size+packets*packetHeader, (packets+1)/2*packetHeader
	l.bytes += carried + acks
	w.stats["bytes"] += carried + acks
	return carried
}

// serve lets the flows fill the queue, a burst at a time.
func (l *pipe) serve(w *world) {
	for len(l.flows) > 0 && !l.armed {
		if wait := l.free - w.now - max(queueTime, l.timeFor(minQueue)); wait > 0 {
			l.armed = true
			w.after(wait, func() {
				l.armed = false
				l.serve(w)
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

// flow is one direction of one connection: a reliable stream with a window, behind an outbox.
type flow struct {
	w          *world
	pipe, back *pipe
	latency    time.Duration // beyond the device's link; each trip takes one to two times this
	recordSize int

	waiting  []*frame // with bytes still to send, the next first
	flying   []*frame // begun, and not delivered
	last     time.Duration
	window   int
	unacked  int
	lostOnce bool
}

type frame struct {
	lane         int
	unsent, owed int // bytes that have not left, and that have not arrived
	begun        bool
	arrive       func()
}

// send runs arrive when m has crossed.
func (f *flow) send(m wire.Message, arrive func()) {
	size := len(wire.Append(nil, m))
	size += (size + f.recordSize - 1) / f.recordSize * recordHeader
	if !f.pipe.shaped() && len(f.waiting)+len(f.flying) == 0 {
		f.pipe.count(f.w, size)
		f.inOrder(f.jittered(), arrive)
		return
	}
	next := &frame{lane: transport.LaneOf(m), unsent: size, owed: size, arrive: arrive}
	at, ahead := 0, 0
	for at < len(f.waiting) && (ahead < unsentLimit || f.waiting[at].lane <= next.lane) {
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

func (f *flow) jittered() time.Duration { return f.latency + f.w.upTo(f.latency) }

// inOrder runs do after a delay, but not before what went earlier.
func (f *flow) inOrder(delay time.Duration, do func()) {
	f.last = max(f.last, f.w.now+delay)
	f.w.after(f.last-f.w.now, do)
}

func (f *flow) ready() bool { return len(f.waiting) > 0 && f.unacked < max(f.window, 2*segmentSize) }

func (f *flow) wake() {
	if f.ready() && !slices.Contains(f.pipe.flows, f) {
		f.pipe.flows = append(f.pipe.flows, f)
		f.pipe.serve(f.w)
	}
}

func (f *flow) sendBurst() {
	head := f.waiting[0]
	if !head.begun {
		head.begun, f.flying = true, append(f.flying, head)
	}
	size := min(head.unsent, f.pipe.burst())
	if head.unsent -= size; head.unsent == 0 {
		f.waiting = f.waiting[1:]
	}
	f.unacked += size
	f.transmit(head, size)
}

// transmit puts some bytes of a frame on the pipe, and again if they are lost.
func (f *flow) transmit(of *frame, size int) {
	w, l := f.w, f.pipe
	l.free = max(l.free, w.now) + l.timeFor(l.count(w, size))
	there := l.trip(w.now)
	back := 2*f.latency + f.back.trip(w.now)
	if l.loss > 0 && w.random.Float64() < l.loss*float64(packetsFor(size)) {
		w.stats["packets lost"]++
		// Later packets show the loss within a round trip. After the last, only a timeout does.
		if len(f.waiting) == 0 {
			back += minTimeout + l.delay + f.back.delay
		}
		w.after(there+back, func() {
			f.window, f.lostOnce = f.window*7/10, true
			f.transmit(of, size)
		})
		return
	}
	w.after(there, func() {
		for of.owed -= size; len(f.flying) > 0 && f.flying[0].owed == 0; f.flying = f.flying[1:] {
			f.inOrder(f.jittered(), f.flying[0].arrive)
		}
	})
	w.after(there+back, func() { f.acknowledged(size) })
}

// acknowledged grows a window that is in use: twofold each round trip until the first loss, and then by a segment.
func (f *flow) acknowledged(size int) {
	switch inUse := 2*f.unacked >= f.window; {
	case inUse && f.lostOnce:
		f.window += size * segmentSize / max(f.window, segmentSize)
	case inUse:
		f.window += size
	}
	f.unacked -= size
	f.wake()
}

// abandon drops what the kernel has not taken, beyond keep bytes.
func (f *flow) abandon(keep int) {
	f.waiting = slices.DeleteFunc(f.waiting, func(fr *frame) bool {
		keep -= fr.unsent
		return keep < 0
	})
}
