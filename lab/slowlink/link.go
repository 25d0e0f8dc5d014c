// Package slowlink puts real connections behind a link with a delay and a rate.
package slowlink

import (
	"bytes"
	"cmp"
	"net"
	"sync"
	"time"

	"keystead.example/keystead/lab/workload"
)

const (
	// A line carries pieces of about pieceTime's worth, so that its connections take turns.
	pieceTime          = 50 * time.Millisecond
	minPiece, maxPiece = 512, 32 << 10
	// piecesInFlight bounds what one connection has on its way, as TCP's window would.
	piecesInFlight = 128
)

// Link is what all of a device's connections to servers pass through.
type Link struct{ up, down line }

// line is one direction of a link.
type line struct {
	delay time.Duration
	rate  int // bytes a second; zero is no limit

	mu   sync.Mutex
	free time.Time // when the last piece booked will have left
}

// New returns nil for a device that is next to the servers.
func New(class *workload.LinkClass) *Link {
	if class == nil {
		return nil
	}
	const bytesPerKbit = 125
	delay := class.RoundTrip.D() / 2
	return &Link{
		up:   line{delay: delay, rate: cmp.Or(class.UpKbit, class.Kbit) * bytesPerKbit},
		down: line{delay: delay, rate: class.Kbit * bytesPerKbit},
	}
}

// Shape puts a new connection behind the link, after the round trip of TCP's handshake.
func (l *Link) Shape(server net.Conn) net.Conn {
	if l == nil {
		return server
	}
	time.Sleep(l.up.delay + l.down.delay)
	device, inner := net.Pipe()
	go l.up.carry(server, inner)
	go l.down.carry(inner, server)
	return device
}

// book returns when size more bytes will have left.
func (l *line) book(size int) time.Time {
	if l.rate == 0 {
		return time.Now()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// A sleeper wakes a little late, which must not lower the rate of a fast line.
	if slack := time.Now().Add(-2 * time.Millisecond); l.free.Before(slack) {
		l.free = slack
	}
	l.free = l.free.Add(time.Duration(size) * time.Second / time.Duration(l.rate))
	return l.free
}

func (l *line) pieceSize() int {
	if l.rate == 0 {
		return maxPiece
	}
	return min(max(l.rate/int(time.Second/pieceTime), minPiece), maxPiece)
}

type piece struct {
	data    []byte
	arrives time.Time
}

// carry copies until from ends, and closes to once all has arrived.
func (l *line) carry(to, from net.Conn) {
	inFlight := make(chan piece, piecesInFlight)
	defer close(inFlight)
	go func() {
		defer to.Close()
		for p := range inFlight {
			time.Sleep(time.Until(p.arrives))
			_, _ = to.Write(p.data) // The other direction meets the same failure, and closes from.
		}
	}()
	buffer := make([]byte, l.pieceSize())
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			left := l.book(n)
			inFlight <- piece{bytes.Clone(buffer[:n]), left.Add(l.delay)}
			time.Sleep(time.Until(left))
		}
		if err != nil {
			return
		}
	}
}
