package server

import (
	"time"

	"keystead.example/keystead/internal/server/share"
)

// payer is for the reader, and for any goroutine once c has joined.
func (c *conn) payer() share.Payer {
	p := share.Payer{Addr: c.addr.Addr()}
	if c.channel != nil {
		p.Vault = c.channel.name
	}
	return p
}

// spend counts cost against the byte rates, and reports whether to stop reading.
func (c *conn) spend(cost int) (wait bool) {
	return c.server.traffic.Spend(c.server.now(), c.payer(), cost)
}

// reading is a connection's reader, as it waits for the rates.
type reading struct{ *conn }

func (r reading) Resume() { r.link.resume() }

// signal is a share.Waiter for a goroutine.
type signal chan struct{}

func (s signal) Resume() { close(s) }

// awaitRates resumes w once enough of the debt of c's vault is paid.
func (c *conn) awaitRates(w share.Waiter) {
	s := c.server
	s.metrics.throttled.Inc()
	s.traffic.Await(c.payer(), w)
	select {
	case s.indebted <- struct{}{}:
	default:
	}
}

// payDebts is the clock of the rates. It stands still while nobody waits.
func (s *Server) payDebts() {
	for {
		select {
		case <-s.gate.empty:
			return
		case <-s.indebted:
		}
		for s.traffic.Settle(s.now()) {
			time.Sleep(share.Tick)
		}
	}
}
