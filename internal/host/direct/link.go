package direct

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

// Why a link was closed. Only after codeFailed does the other end seek another.
const (
	codeLeaving quic.ApplicationErrorCode = iota
	codeFailed
)

const (
	// QUIC acknowledges whatever arrives, however busy the application is. If a
	// send meets only silence, a probe follows after probeAfter, and the link is
	// dead after deadAfter and three round trips.
	probeAfter = 400 * time.Millisecond
	deadAfter  = 1200 * time.Millisecond
)

// linkNumbers is shared so that no two links of a process have the same Path.
var linkNumbers atomic.Uint64

// link is an authenticated connection. Small packets and bulk have a stream each.
type link struct {
	number      uint64
	node        nodeID
	key         *key
	conn        *quic.Conn
	stream      *quic.Stream
	bulkStream  *quic.SendStream
	small, bulk *transport.Outbox
	closing     atomic.Bool
	handled     atomic.Bool // its Up event has been

	mu       sync.Mutex
	timer    *time.Timer
	received uint64    // QUIC's count of packets, when last looked at
	heard    time.Time // when that count was last seen to have risen
	sent     time.Time // of the last Packet
	waiting  time.Time // since when a sign of life is owed; zero if none is
	probed   bool
}

func newLink(conn *quic.Conn, stream *quic.Stream, node nodeID, key *key) (*link, error) {
	bulk, err := conn.OpenUniStream()
	if err != nil {
		return nil, err
	}
	l := &link{number: linkNumbers.Add(1), node: node, key: key, conn: conn, stream: stream, bulkStream: bulk, heard: time.Now()}
	// A write fails only once the link is closing, which the readers report.
	l.small, l.bulk = transport.NewOutbox(stream, func(error) {}), transport.NewOutbox(bulk, func(error) {})
	l.timer = time.AfterFunc(time.Hour, l.check)
	l.timer.Stop()
	return l, nil
}

func (l *link) remote() netip.AddrPort { return addrPort(l.conn.RemoteAddr()) }

// close does not wait.
func (l *link) close(code quic.ApplicationErrorCode) {
	if !l.closing.Swap(true) {
		go func() { _ = l.conn.CloseWithError(code, "") }()
	}
}

func (l *link) send(packet *wire.Packet) {
	l.mu.Lock()
	l.sent = time.Now()
	l.expect()
	l.mu.Unlock()
	if transport.IsBulk(packet) {
		l.bulk.Put(packet)
	} else {
		l.small.Put(packet)
	}
}

// receive delivers packets, one at a time, until the link ends, and says why it did.
func (l *link) receive(deliver func(*wire.Packet)) error {
	var (
		wg   sync.WaitGroup
		turn sync.Mutex
	)
	read := func(stream io.Reader) {
		r := bufio.NewReaderSize(stream, 256)
		for {
			message, err := wire.Read(r)
			packet, ok := message.(*wire.Packet)
			if !ok {
				if !errors.Is(err, io.EOF) {
					l.close(codeFailed)
				}
				return
			}
			packet.Peer = 0
			turn.Lock()
			l.mu.Lock()
			l.look()
			l.mu.Unlock()
			deliver(packet)
			turn.Unlock()
		}
	}
	wg.Go(func() {
		if bulk, err := l.conn.AcceptUniStream(l.conn.Context()); err == nil {
			read(bulk)
		}
	})
	read(l.stream)
	wg.Wait()
	l.close(codeLeaving) // if both streams ended, this is the receipt that finish waits for
	<-l.conn.Context().Done()
	l.timer.Stop()
	return context.Cause(l.conn.Context())
}

// finish closes the link once the other end has read all, or ctx ends.
func (l *link) finish(ctx context.Context) {
	l.small.Flush(ctx)
	l.bulk.Flush(ctx)
	l.mu.Lock()
	recent := time.Since(l.sent) < deadAfter
	l.mu.Unlock()
	if recent && !l.small.Busy() && !l.bulk.Busy() {
		_, _ = l.stream.Close(), l.bulkStream.Close()
		select {
		case <-l.conn.Context().Done():
		case <-ctx.Done():
		}
	}
	_ = l.conn.CloseWithError(codeLeaving, "")
}

// look notes any sign of life since the last look. It needs l.mu.
func (l *link) look() {
	if n := l.conn.ConnectionStats().PacketsReceived; n != l.received {
		l.received, l.heard, l.waiting, l.probed = n, time.Now(), time.Time{}, false
	}
}

// expect starts the clock on a sign of life. It needs l.mu.
func (l *link) expect() {
	l.look()
	if l.waiting.IsZero() {
		l.waiting = time.Now()
		l.timer.Reset(probeAfter)
	}
}

// probe tests the link now.
func (l *link) probe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.expect(); !l.probed {
		l.timer.Reset(0)
	}
}

// probeIfQuiet tests the link unless it has just been in use.
func (l *link) probeIfQuiet() {
	l.mu.Lock()
	quiet := time.Since(l.heard) > searchEvery/5 // a skipped round must still end within 30 s
	l.mu.Unlock()
	if quiet {
		l.probe()
	}
}

func (l *link) check() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.look()
	switch {
	case l.closing.Load():
	case l.waiting.IsZero():
		if l.small.Busy() || l.bulk.Busy() {
			l.expect()
		}
	case !l.probed:
		l.probed = true
		go func() { _ = l.conn.SendDatagram([]byte{0}) }()
		l.timer.Reset(deadAfter - probeAfter + 3*l.conn.ConnectionStats().SmoothedRTT)
	default:
		l.close(codeFailed)
	}
}
