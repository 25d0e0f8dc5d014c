package light

import (
	"container/heap"
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// Distance is what lies between devices and servers. Each vault has a round trip to each server, drawn from Least to Most.
type Distance struct {
	Least, Most time.Duration
	Loss        float64 // of datagrams, each way
}

func (c *Crowd) loses() bool { return c.Distance.Loss > 0 && c.random.Float64() < c.Distance.Loss }

// delayLine runs what is put in it after its delay, in order, and without the crowd's lock.
type delayLine struct {
	sooner chan struct{}

	mu    sync.Mutex
	calls delayedCalls
	added int
}

type delayedCall struct {
	at     time.Time
	number int
	do     func()
}

func (l *delayLine) after(delay time.Duration, do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.added++
	if heap.Push(&l.calls, delayedCall{time.Now().Add(delay), l.added, do}); l.calls[0].number == l.added && len(l.sooner) == 0 {
		l.sooner <- struct{}{}
	}
}

// next takes the first call if it is due by a time, or else returns how long that will be.
func (l *delayLine) next(by time.Time) (do func(), wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.calls) == 0 {
		return nil, time.Hour
	} else if wait = l.calls[0].at.Sub(by); wait > 0 {
		return nil, wait
	}
	return heap.Pop(&l.calls).(delayedCall).do, 0
}

func (l *delayLine) run(ctx context.Context) {
	const gather = 500 * time.Microsecond // A wake for each datagram would cost more than its sealing.
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		do, wait := l.next(time.Now())
		if do != nil {
			do()
			continue
		}
		timer.Reset(max(wait, gather))
		select {
		case <-timer.C:
		case <-l.sooner:
		case <-ctx.Done():
		}
	}
}

// flush runs all that is left, which closes connections.
func (l *delayLine) flush() {
	end := time.Now().Add(time.Hour)
	for do, _ := l.next(end); do != nil; do, _ = l.next(end) {
		do()
	}
}

// delayedCalls is a heap.
type delayedCalls []delayedCall

func (q delayedCalls) Len() int      { return len(q) }
func (q delayedCalls) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *delayedCalls) Push(x any)   { *q = append(*q, x.(delayedCall)) }

func (q delayedCalls) Less(i, j int) bool {
	return q[i].at.Before(q[j].at) || q[i].at.Equal(q[j].at) && q[i].number < q[j].number
}

func (q *delayedCalls) Pop() any {
	last := (*q)[len(*q)-1]
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return last
}

// farConn puts the whole round trip on what the device writes. No device writes enough to fill a socket's buffer.
type farConn struct {
	net.Conn
	line *delayLine
	trip time.Duration
}

func (c farConn) Write(b []byte) (int, error) {
	b = slices.Clone(b)
	c.line.after(c.trip, func() { _, _ = c.Conn.Write(b) }) // Its reader reports a failure.
	return len(b), nil
}

func (farConn) SetWriteDeadline(time.Time) error { return nil }

func (c farConn) Close() error {
	c.line.after(c.trip, func() { _ = c.Conn.Close() })
	return c.SetReadDeadline(time.Unix(1, 0))
}
