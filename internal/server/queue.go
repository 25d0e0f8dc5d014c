package server

import (
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/wire"
)

// fromServer is the lane of the server's own messages, which are never dropped.
const fromServer = 0

// A chunk is up to one TLS record of frames, ready to write.
type chunk struct {
	n   int
	buf [chunkSize]byte
}

var chunks = sync.Pool{New: func() any { return new(chunk) }}

func newChunk() *chunk {
	ch := chunks.Get().(*chunk)
	ch.n = 0
	return ch
}

func (ch *chunk) add(b []byte) (rest []byte) {
	n := copy(ch.buf[ch.n:], b)
	ch.n += n
	return b[n:]
}

// queue holds the frames that wait for one connection. While the connection
// keeps up they are copied straight into one chunk. Past that, each sender has
// a lane, and lanes take turns frame by frame. Within a lane, small packets go
// first. An empty queue holds no memory.
type queue struct {
	ready   *chunk // older than everything in lanes
	current []byte // the rest of the frame that is being written
	size    int    // cost of the whole of that frame
	lanes   []lane // the next to be served is first
}

type lane struct {
	from   uint32
	size   int
	frames [][]byte
	small  int // how many of them, at the front, are small packets
}

func cost(frame []byte) int { return len(frame) + frameOverhead }

// bytes is the memory that q holds.
func (q *queue) bytes() int {
	n := q.size
	if q.ready != nil {
		n += chunkSize
	}
	for i := range q.lanes {
		n += q.lanes[i].size
	}
	return n
}

func (q *queue) backlog() bool { return len(q.lanes) > 0 || len(q.current) > 0 }

func (q *queue) lane(from uint32) *lane {
	for i := range q.lanes {
		if q.lanes[i].from == from {
			return &q.lanes[i]
		}
	}
	return nil
}

// copyIn copies in a frame, given in two pieces, if it can go out with the next write.
func (q *queue) copyIn(head, body []byte) bool {
	n := len(head) + len(body)
	if q.ready != nil {
		n += q.ready.n
	}
	if n > chunkSize || q.backlog() {
		return false
	}
	if q.ready == nil {
		q.ready = newChunk()
	}
	q.ready.add(head)
	q.ready.add(body)
	return true
}

// push keeps frame in its sender's lane. When the queue is full, room is made at
// the expense of senders that have more waiting, and their losses are counted.
func (q *queue) push(from uint32, frame []byte) (ok bool, displaced int) {
	want := cost(frame)
	if l := q.lane(from); l != nil {
		want += l.size
	}
	if want > maxLane {
		return false, 0
	}
	for ; q.bytes()+cost(frame) > maxQueue; displaced++ {
		longest := q.longest()
		if longest == nil || from != fromServer && longest.size <= want {
			return false, displaced
		}
		q.dropNewest(longest)
	}
	l := q.lane(from)
	if l == nil {
		q.lanes = append(q.lanes, lane{from: from})
		l = &q.lanes[len(q.lanes)-1]
	}
	at := len(l.frames)
	if from != fromServer && isSmall(frame) {
		at = l.small
		l.small++
	}
	l.frames, l.size = slices.Insert(l.frames, at, frame), want
	return true, displaced
}

func isSmall(packet []byte) bool {
	h, _ := wire.ParseHeader(packet) // The server has made this frame.
	p, _ := wire.DecodePacket(packet[h.Size:])
	return len(p.Data) <= wire.SmallPacket
}

func (q *queue) longest() (longest *lane) {
	for i := range q.lanes {
		if l := &q.lanes[i]; l.from != fromServer && (longest == nil || l.size > longest.size) {
			longest = l
		}
	}
	return longest
}

func (q *queue) dropNewest(l *lane) {
	last := len(l.frames) - 1
	l.size -= cost(l.frames[last])
	l.frames = slices.Delete(l.frames, last, last+1)
	l.small = min(l.small, last)
	q.lanes = slices.DeleteFunc(q.lanes, func(l lane) bool { return l.size == 0 })
}

// pop returns the next bytes to write, or nil.
func (q *queue) pop() *chunk {
	ch := q.ready
	q.ready = nil
	if ch == nil && q.backlog() {
		ch = newChunk()
	}
	for q.backlog() && ch.n < chunkSize {
		if len(q.current) == 0 {
			q.nextFrame()
		}
		if q.current = ch.add(q.current); len(q.current) == 0 {
			q.current, q.size = nil, 0
		}
	}
	return ch
}

func (q *queue) nextFrame() {
	l := q.lanes[0]
	q.current, q.size = l.frames[0], cost(l.frames[0])
	l.frames[0] = nil
	l.frames, l.size, l.small = l.frames[1:], l.size-q.size, max(l.small-1, 0)
	if q.lanes = slices.Delete(q.lanes, 0, 1); l.size > 0 {
		q.lanes = append(q.lanes, l)
	} else if len(q.lanes) == 0 {
		q.lanes = nil
	}
}
