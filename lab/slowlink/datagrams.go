package slowlink

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// A line's queue holds queueTime's worth of datagrams or minQueue bytes, whichever is more, and drops the rest.
const (
	queueTime = 500 * time.Millisecond
	minQueue  = 48_000
)

// datagrams is a connected UDP socket behind a link. It cannot be read again once a deadline has passed.
type datagrams struct {
	net.Conn
	link     *Link
	up, down chan flying
	closed   chan struct{}
	close    func()
}

type flying struct {
	piece
	err error
}

// ShapeDatagrams puts a connected UDP socket behind the link, which it shares with the device's connections.
func (l *Link) ShapeDatagrams(server net.Conn) net.Conn {
	if l == nil {
		return server
	}
	const inFlight = 32
	d := &datagrams{Conn: server, link: l, up: make(chan flying, inFlight), down: make(chan flying, inFlight), closed: make(chan struct{})}
	d.close = sync.OnceFunc(func() { close(d.closed) })
	go d.send()
	go d.receive()
	return d
}

// post puts a datagram or an error on its way, unless the line's queue is full.
func (l *line) post(to chan<- flying, data []byte, err error) {
	l.mu.Lock()
	full := l.rate > 0 && time.Until(l.free) > max(queueTime, minQueue*time.Second/time.Duration(l.rate))
	l.mu.Unlock()
	if full {
		return
	}
	select {
	case to <- flying{piece{bytes.Clone(data), l.book(len(data)).Add(l.delay)}, err}:
	default:
	}
}

// send closes the socket once all that was written before Close has arrived.
func (d *datagrams) send() {
	defer d.Conn.Close()
	for open := true; open || len(d.up) > 0; {
		select {
		case f := <-d.up:
			time.Sleep(time.Until(f.arrives))
			if _, err := d.Conn.Write(f.data); err != nil {
				d.link.down.post(d.down, nil, err)
			}
		case <-d.closed:
			open = false
		}
	}
}

func (d *datagrams) receive() {
	for buffer := make([]byte, 1500); ; {
		n, err := d.Conn.Read(buffer)
		if d.link.down.post(d.down, buffer[:n], err); err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			return
		}
	}
}

func (d *datagrams) Write(b []byte) (int, error) {
	d.link.up.post(d.up, b, nil)
	return len(b), nil
}

func (d *datagrams) Read(b []byte) (int, error) {
	select {
	case f := <-d.down:
		time.Sleep(time.Until(f.arrives))
		return copy(b, f.data), f.err
	case <-d.closed:
		return 0, net.ErrClosed
	}
}

func (d *datagrams) Close() error {
	d.close()
	return nil
}
