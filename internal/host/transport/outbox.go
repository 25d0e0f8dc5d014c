package transport

import (
	"context"
	"errors"
	"io"
	"sync"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// batchSize bounds the frames that are gathered into one write.
	batchSize = 16 << 10
	// laneLimit bounds the bytes waiting in each lane.
	laneLimit = 8 << 20
)

// ErrBacklog ends a connection that does not take its requests.
var ErrBacklog = errors.New("the server is not reading requests")

// The lanes, most urgent first. Each keeps its order.
const (
	laneSmall = iota
	laneRequest
	laneUpload
	laneBulk
	lanes
)

// Outbox writes messages to a stream without making the sender wait. When idle
// it holds no goroutine and no buffer.
type Outbox struct {
	w    io.Writer
	fail func(error)

	mu     sync.Mutex
	frames [lanes][][]byte
	bytes  [lanes]int
	idle   chan struct{} // non-nil while writing; closed when done
	broken bool
}

// NewOutbox returns an Outbox that calls fail, which must not block, when the
// stream is no longer usable.
func NewOutbox(w io.Writer, fail func(error)) *Outbox { return &Outbox{w: w, fail: fail} }

// IsBulk reports whether smaller messages may overtake m.
func IsBulk(m wire.Message) bool {
	p, ok := m.(*wire.Packet)
	return ok && len(p.Data) > wire.SmallPacket
}

// LaneOf ranks a message: it overtakes those of a higher lane.
func LaneOf(m wire.Message) int {
	switch m.(type) {
	case *wire.CheckIn, *wire.ReadBox, *wire.FetchRange:
		return laneRequest
	case *wire.Upload:
		return laneUpload
	}
	if IsBulk(m) {
		return laneBulk
	}
	return laneSmall
}

// Put queues a copy of m. A full queue drops a Packet, and fails on a request,
// since a missing answer would put all later ones out of step.
func (o *Outbox) Put(m wire.Message) {
	lane, frame := LaneOf(m), wire.Append(nil, m)

	o.mu.Lock()
	full := o.bytes[lane] >= laneLimit
	if !full && !o.broken {
		o.bytes[lane] += len(frame)
		o.frames[lane] = append(o.frames[lane], frame)
		if o.idle == nil {
			o.idle = make(chan struct{})
			go o.write()
		}
	}
	o.mu.Unlock()
	if full && (lane == laneRequest || lane == laneUpload) {
		o.abandon(ErrBacklog)
	}
}

// Gather runs f on an Outbox that has had no message yet, and writes nothing
// until it returns, so that what is put meanwhile can share a packet.
func (o *Outbox) Gather(f func()) {
	o.mu.Lock()
	o.idle = make(chan struct{})
	o.mu.Unlock()
	f()
	go o.write()
}

func (o *Outbox) abandon(err error) {
	o.mu.Lock()
	o.broken, o.frames, o.bytes = true, [lanes][][]byte{}, [lanes]int{}
	o.mu.Unlock()
	o.fail(err)
}

func (o *Outbox) write() {
	parallel.GrowStack()
	for batch := o.next(); batch != nil; batch = o.next() {
		if _, err := o.w.Write(batch); err != nil {
			o.abandon(err)
		}
	}
}

// next takes the most urgent frame and any others that fit in one small write.
func (o *Outbox) next() (batch []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for lane := range o.frames {
		for len(o.frames[lane]) > 0 {
			frame := o.frames[lane][0]
			switch {
			case batch == nil:
				batch = frame
			case len(batch)+len(frame) > batchSize:
				return batch
			default:
				batch = append(batch, frame...)
			}
			o.frames[lane][0] = nil
			o.frames[lane], o.bytes[lane] = o.frames[lane][1:], o.bytes[lane]-len(frame)
		}
	}
	if batch == nil {
		close(o.idle)
		o.idle = nil
	}
	return batch
}

// Busy reports whether anything is queued or being written.
func (o *Outbox) Busy() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.idle != nil
}

// Flush waits until the stream has taken all that is queued, or ctx ends.
func (o *Outbox) Flush(ctx context.Context) {
	o.mu.Lock()
	idle := o.idle
	o.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-ctx.Done():
		}
	}
}
