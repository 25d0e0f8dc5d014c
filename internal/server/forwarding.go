package server

import (
	"bytes"
	"crypto/rand"
	"math"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/gateway"
	"keystead.example/keystead/internal/server/share"
)

// This file joins a relay's connections to its gateway.

// fromGateway is the lane of forwarded datagrams, which may be dropped.
const fromGateway = math.MaxUint32

// ServeGateway makes a relay a gateway. It may be called once, before Serve. The server sets config.Count, and closes the gateway.
func (s *Server) ServeGateway(config gateway.Config, registry prometheus.Registerer) *gateway.Gateway {
	config.Count = s.countDatagram
	g := gateway.New(config)
	s.gateway = g
	s.workers.Go(func() {
		<-s.gate.empty
		_ = g.Close() // nothing waits to be written
	})
	auto := promauto.With(registry)
	for outcome, count := range map[string]func(gateway.Counts) uint64{
		"sent": func(c gateway.Counts) uint64 { return c.Sent }, "returned": func(c gateway.Counts) uint64 { return c.Returned },
		"refused": func(c gateway.Counts) uint64 { return c.Refused }, "unproved": func(c gateway.Counts) uint64 { return c.Unproved },
		"address_rate": func(c gateway.Counts) uint64 { return c.Limited }, "stray": func(c gateway.Counts) uint64 { return c.Stray },
	} {
		opts := prometheus.CounterOpts{Name: "keystead_gateway_datagrams_total", Help: "Datagrams for other servers, by what became of them.", ConstLabels: prometheus.Labels{"outcome": outcome}}
		auto.NewCounterFunc(opts, func() float64 {
			counts, _ := g.Stats()
			return float64(count(counts))
		})
	}
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "keystead_gateway_flows", Help: "Paths whose datagrams are forwarded."}, func() float64 {
		_, flows := g.Stats()
		return float64(flows)
	})
	auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "keystead_gateway_tunnels", Help: "WebSockets that are joined to another server."}, func() float64 {
		return float64(s.gate.tunnels.Load())
	})
	return g
}

// passOn is for the reader. A server that is no gateway says so, since a list may be out of date.
func (c *conn) passOn(m *wire.Forward, b *batch) {
	g := c.server.gateway
	if g != nil && c.passenger == nil {
		c.passenger = &gateway.Client{Payer: c.payer(), Return: c.passBack}
		c.passenger.Payer.Way = share.Datagram
	}
	if b.cost += len(m.Data); g == nil || !g.Forward(c.passenger, m) {
		c.passBack([]wire.Forwarded{{Flow: m.Flow}})
	}
}

func (c *conn) passBack(returned []wire.Forwarded) {
	scratch := newChunk()
	defer chunks.Put(scratch)
	for _, m := range returned {
		if c.spend(frameCost + 2*len(m.Data)); c.tap != nil {
			m.Data = bytes.Clone(m.Data)
		}
		if out := c.outbound(&m); out != nil {
			c.put(fromGateway, &outFrame{body: wire.Append(scratch.buf[:0], out)}, nil)
		}
	}
	c.link.flush()
}

// runTunnel joins a WebSocket to the server that it has asked for, until either end closes.
// It counts as two connections, and as one that has joined a channel of its own, so all their limits hold.
func (st *stream) runTunnel(ws net.Conn, asked *wire.Tunnel) {
	defer st.end()
	c, s := st.conn, st.conn.server
	if c.token = asked.Pass; !s.rules.Load().admits(c.token) {
		c.abort(s.metrics.refused.token)
		return
	}
	if s.gateway == nil || s.spent() {
		c.abort(s.metrics.refused.tunnel)
		return
	}
	far, err := s.gateway.Tunnel(st.ctx, c.addr.Addr(), asked.To)
	if err != nil {
		c.abort(s.metrics.refused.tunnel)
		return
	}
	far = s.billed(far)
	var channel wire.Name
	_, _ = rand.Read(channel[:]) // It never fails.
	s.hub.join(c, channel)
	s.gate.joined(c)
	c.joined.Store(true)
	s.gate.tunnels.Add(1)
	defer s.gate.tunnels.Add(-1)
	var pumps sync.WaitGroup
	pumps.Go(func() { st.pump(far, ws) })
	pumps.Go(func() { st.pump(ws, far) })
	<-st.ctx.Done()
	_ = far.Close() // nothing is buffered
	pumps.Wait()
}

func (st *stream) pump(to, from net.Conn) {
	defer st.stop()
	buf := make([]byte, 2*wire.RecordSize)
	for {
		n, err := from.Read(buf)
		if n > 0 {
			st.conn.heard.Store(true)
			st.pay(2*n + readCost)
			if _, err := to.Write(buf[:n]); err != nil {
				return
			}
		}
		if err != nil {
			return
		}
	}
}
