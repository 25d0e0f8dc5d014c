package server

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

var halfFrame = wire.Append(nil, packet(0, "cut short"))[:5]

// These run on the real clock. Each has one client, which must be closed, so none needs to be punctual.
func TestTimeoutsEndConnections(t *testing.T) {
	testrun.Long(t)
	const short = 300 * time.Millisecond
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		expectEnd := func(what string, in io.Reader, why *cause) {
			t.Helper()
			if _, err := io.ReadAll(in); errors.Is(err, os.ErrDeadlineExceeded) || count(why.counter) != 1 {
				t.Errorf("%s: %v, and %d closed for it", what, err, count(why.counter))
			}
		}
		// On a busy machine the timeout can rightly end the connection before the client has begun its handshake.
		var r *rig
		var nc net.Conn
		for tries := 1; ; tries++ {
			r = start(Config{Limits: Limits{HandshakeTimeout: short}})
			var err error
			if nc, err = r.connect(); err == nil {
				_, err = nc.Write([]byte{22})
			}
			if err == nil {
				break
			} else if tries == 20 {
				t.Fatal(err)
			}
		}
		expectEnd("an unfinished handshake", nc, r.metrics.closed.handshakeTimeout)

		r = start(Config{Limits: Limits{StallTimeout: short}})
		p := must(r.dial())
		p.write(append(wire.Append(nil, hello(1)), halfFrame...))
		expectEnd("an unfinished frame", p, r.metrics.closed.stalled)

		r = start(Config{Limits: Limits{IdleTimeout: 3 * short}})
		p = must(r.dial())
		p.send(hello(1))
		expectEnd("silence", p, r.metrics.closed.idle)
	})
}

// A test that also needs some clients to stay moves the time itself. On the real
// clock, a busy machine makes a punctual client late, and the server rightly closes it.
const byHand = 10 * time.Hour

// elapse applies the timeouts as if step had passed.
func (r *rig) elapse(step time.Duration) {
	for _, c := range r.gate.list(nil) {
		c.tick(step)
	}
}

// awaitWrites returns once no link is still busy with what its client has already read.
func (r *rig) awaitWrites() {
	r.t.Helper()
	for _, c := range r.gate.list(nil) {
		r.eventually("the reply has left", func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return !c.writing
		})
	}
}

func TestOnlyStalledConnectionsAreClosed(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Limits: Limits{HandshakeTimeout: byHand, StallTimeout: byHand, IdleTimeout: 100_000 * byHand}})
		idle, halfway := r.join(1), r.join(2)
		r.awaitWrites()
		halfway.write(halfFrame)
		r.eventually("the unfinished frame is given up", func() bool {
			r.elapse(byHand / 4)
			return count(r.metrics.closed.stalled.counter) == 1
		})
		halfway.expectClosed()

		r.join(3) // and never reads
		flood := r.join(3)
		r.eventually("the one that never reads is closed", func() bool {
			flood.send(bulk)
			flood.quiet()
			r.elapse(byHand / 4)
			return count(r.metrics.dropped.noPeer) > 0
		})
		flood.quiet()
		idle.quiet()
		if n := count(r.metrics.closed.stalled.counter); n != 2 {
			t.Errorf("%d closed as stalled", n)
		}
	})
}

func TestOnlySilentConnectionsAreClosed(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Limits: Limits{HandshakeTimeout: byHand, StallTimeout: byHand, IdleTimeout: byHand}})
		pinging, silent := r.join(1), r.join(1)
		r.awaitWrites()
		for quarters := range 8 {
			if closed := count(r.metrics.closed.idle.counter); quarters <= 4 && closed > 0 {
				t.Fatalf("closed after %d quarters of the timeout", quarters)
			}
			pinging.quiet()
			r.elapse(byHand / 4)
		}
		silent.expectClosed()
		pinging.quiet()
	})
}
