package memnet

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// capacity is how many bytes may be on their way to a reader, or unread.
const capacity = 1 << 20

// packet is some bytes, a new connection or an error.
type packet struct {
	data []byte
	from net.Addr
	conn net.Conn
	err  error
	// It takes delay beside the Latency, and so comes at due.
	delay time.Duration
	due   time.Time
}

// queue is what has been sent to one reader.
type queue struct {
	mu      sync.Mutex
	changed sync.Cond
	packets []packet
	bytes   int
	// unread and unwritten are set once the reader, and the writer, have closed.
	unread, unwritten bool
	readBy, writeBy   deadline
}

type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && !d.at.After(time.Now()) }

func newQueue() *queue {
	q := new(queue)
	q.changed.L = &q.mu
	return q
}

// change runs f under the lock, and has all that wait look again.
func (q *queue) change(f func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	f()
	q.changed.Broadcast()
}

func (q *queue) wake() { q.change(func() {}) }

func (q *queue) setDeadline(d *deadline, at time.Time) error {
	q.change(func() {
		if d.at = at; d.timer != nil {
			d.timer.Stop()
		}
		if !at.IsZero() {
			d.timer = time.AfterFunc(time.Until(at), q.wake)
		}
	})
	return nil
}

// add needs the lock.
func (q *queue) add(p packet) {
	p.due = time.Now().Add(Latency + p.delay)
	at := len(q.packets)
	for at > 0 && q.packets[at-1].due.After(p.due) {
		at--
	}
	if at == 0 || q.packets[at-1].due.Before(p.due) {
		time.AfterFunc(Latency+p.delay, q.wake)
	}
	q.packets, q.bytes = slices.Insert(q.packets, at, p), q.bytes+len(p.data)
}

// offer adds a packet, unless the queue is full or has no reader.
func (q *queue) offer(p packet) (taken bool) {
	q.change(func() {
		if taken = !q.unread && q.bytes < capacity; taken {
			q.add(p)
		}
	})
	return taken
}

// arrived needs the lock.
func (q *queue) arrived() bool { return len(q.packets) > 0 && !q.packets[0].due.After(time.Now()) }

// await needs the lock. It returns nil once the first packet has arrived.
func (q *queue) await() error {
	for ; ; q.changed.Wait() {
		switch {
		case q.unread:
			return net.ErrClosed
		case q.readBy.passed():
			return os.ErrDeadlineExceeded
		case q.arrived():
			return nil
		}
	}
}

// take waits for a whole packet.
func (q *queue) take() (p packet) {
	q.change(func() {
		if p.err = q.await(); p.err == nil {
			p, q.packets = q.packets[0], q.packets[1:]
			q.bytes -= len(p.data)
		}
	})
	return p
}

// abandon is the reader's Close, and returns what was not read.
func (q *queue) abandon() (left []packet) {
	q.change(func() { left, q.packets, q.unread = q.packets, nil, true })
	return left
}
