package server

import (
	"net"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/monthly"
)

// This file keeps the monthly cap. Package monthly has the count and the stages.

// spentRetryAfter is more than any device honours, since each return costs a handshake.
const spentRetryAfter = time.Hour

// leastRationRate still carries a household's edits.
const leastRationRate = 10_000

// ration returns what one site may use at full speed, and the bytes a second that it then has. That is a quarter of the cap and an eighth
// more in a month, so it cannot bring the cap near even by a relay and a mailbox that share one. A household may have all of its own server's.
func (c *Config) ration() (bytes, rate int64) {
	const month = 31 * 24 * 60 * 60
	limit := c.Month.Cap()
	if limit == 0 || !c.Public || len(c.Access.Tokens) > 0 {
		return 0, 0
	}
	return limit / 4, max(limit/8/month, leastRationRate)
}

func (s *Server) nearCap() bool { return s.month.Stage() >= monthly.Low }
func (s *Server) spent() bool   { return s.month.Stage() >= monthly.Spent }

// followMonth calls f with the stage whenever that is another, until the server stops.
func (s *Server) followMonth(f func(monthly.Stage)) {
	for last := monthly.Ample; s.month != nil && s.draining.Err() == nil; {
		changed := s.month.Changed()
		if stage := s.month.Stage(); stage != last {
			last = stage
			f(stage)
		}
		select {
		case <-changed:
		case <-s.draining.Done():
		}
	}
}

// announce ends every connection and lease, since a device hears of the stage only as it comes.
func (s *Server) announce(stage monthly.Stage) {
	for _, c := range s.gate.list(nil) {
		if stage == monthly.Shut {
			c.abort(s.metrics.refused.month)
		} else if c.joined.Load() && !c.refuseIfSpent() {
			c.refuse(wire.RefusedBusy, s.metrics.refused.month)
		}
	}
	s.datagrams.Load().tellAll(s.draining, &wire.Refusal{Code: wire.RefusedBusy})
}

// refuseIfSpent uses a code that every release knows, and adds the reason for those that can show it.
func (c *conn) refuseIfSpent() bool {
	spent := c.server.spent()
	if spent && c.finish(&wire.Refusal{Code: wire.RefusedBusy, Limit: wire.LimitMonth, RetryAfter: spentRetryAfter}) {
		c.server.metrics.refused.month.note(c.addr)
	}
	return spent
}

// countDatagram counts one that has come or is about to go, unless the server is silent. It reports whether it did.
func (s *Server) countDatagram(size int) bool {
	if s.month.Stage() == monthly.Shut {
		return false
	}
	s.month.Datagram(size)
	return true
}

// billed returns nc with its traffic counted.
func (s *Server) billed(nc net.Conn) net.Conn {
	if s.month == nil {
		return nc
	}
	return billedConn{counted{nc, s.month.Stream}}
}

type billedConn struct{ counted }

func (c billedConn) Write(p []byte) (int, error) {
	c.report(len(p))
	return c.Conn.Write(p)
}
