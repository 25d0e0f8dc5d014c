package server

import (
	"log/slog"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/server/udpserver"
)

// cause is one reason for turning a client away. Every case is counted, and one
// a minute is logged, so that no client can fill a disk.
type cause struct {
	counter prometheus.Counter
	log     func(netip.AddrPort)
	sample  rate.Sometimes
}

func (c *cause) note(addr netip.AddrPort) {
	c.counter.Inc()
	c.sample.Do(func() { c.log(addr) })
}

type metrics struct {
	accepted, packets, bytes, throttled prometheus.Counter

	dropped struct{ noPeer, queue, memory, denied, busy prometheus.Counter }
	refused struct {
		accept, conns, memory, draining, version, token *cause
		oldClient, denied, month, canWait, tunnel       *cause
		addrConns, addrHandshakes, addrRate             *cause
	}
	closed struct {
		handshake, handshakeTimeout, idle, stalled        *cause
		malformed, memory, backlog, channelFull, draining *cause
		wrongKey, notMailbox, storeReset, madeWay         *cause
	}
}

func (m *metrics) forwarded(packets, bytes int) {
	if packets > 0 {
		m.packets.Add(float64(packets))
		m.bytes.Add(float64(bytes))
	}
}

func (m *metrics) register(s *Server, registry prometheus.Registerer, logger *slog.Logger) {
	const prefix = "keystead_server_"
	auto := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	byCause := func(name, help string) *prometheus.CounterVec {
		return auto.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{"cause"})
	}
	gauge := func(name, help string, read func() int) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(read()) })
	}
	causes := func(vec *prometheus.CounterVec, message string, byName map[string]**cause) {
		for name, c := range byName {
			*c = &cause{counter: vec.WithLabelValues(name), sample: rate.Sometimes{Interval: time.Minute}}
			(*c).log = func(addr netip.AddrPort) { logger.Info(message, "cause", name, "client", addr.Addr()) }
		}
	}

	gauge("connections", "Open connections.", s.gate.count)
	gauge("connections_limit", "The most connections that the server takes.", func() int { return s.limits.Conns })
	gauge("leases", "Devices that watch by datagram.", s.Leases)
	gauge("leases_limit", "The most leases that the server gives; 0 without a UDP port.", func() int {
		if s.datagrams.Load() == nil {
			return 0
		}
		return s.limits.Leases
	})
	if s.month != nil {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "month_bytes", Help: "Traffic that counts against the monthly cap."}, func() float64 { return float64(s.month.Used()) })
	}
	gauge("channels", "Channels with a connection.", s.hub.count)
	gauge("buffered_bytes", "Memory in buffers and queues.", func() int { return int(s.memory.Load()) })
	m.accepted = counter("joined_total", "Connections that joined a channel.")
	m.packets = counter("packets_total", "Packets queued for a receiver.")
	m.bytes = counter("packet_bytes_total", "Bytes in those packets.")
	m.throttled = counter("throttled_total", "Pauses in reading for a byte rate.")

	dropped := byCause("dropped_total", "Messages that were not delivered.")
	m.dropped.noPeer = dropped.WithLabelValues("no_peer")
	m.dropped.queue = dropped.WithLabelValues("queue_full")
	m.dropped.memory = dropped.WithLabelValues("memory")
	m.dropped.denied = dropped.WithLabelValues("denied")
	m.dropped.busy = dropped.WithLabelValues("busy")

	counts := new(udpserver.Counts) // guarded by the UDP server's lock
	for outcome, count := range map[string]*uint64{
		"request": &counts.Requests, "ask": &counts.Asks, "sent": &counts.Sent, "junk": &counts.Junk, "bad_ticket": &counts.Refused,
		"stale": &counts.Stale, "repeated": &counts.Repeated, "no_lease": &counts.Reset, "address_rate": &counts.Limited, "no_room": &counts.Full,
		"byte_rate": &counts.Indebted, "crossed": &counts.Crossed,
	} {
		opts := prometheus.CounterOpts{Name: prefix + "datagrams_total", Help: "Datagrams, by what became of them.", ConstLabels: prometheus.Labels{"outcome": outcome}}
		auto.NewCounterFunc(opts, func() (n float64) {
			if d := s.datagrams.Load(); d != nil {
				d.locked(func() { *counts = d.udpServer.Counts; n = float64(*count) })
			}
			return n
		})
	}

	r, c := &m.refused, &m.closed
	causes(byCause("refused_total", "Connections that were not let in."), "refused a connection", map[string]**cause{
		"accept_failed": &r.accept, "connections": &r.conns, "memory": &r.memory, "draining": &r.draining,
		"version": &r.version, "token": &r.token, "address_connections": &r.addrConns,
		"address_handshakes": &r.addrHandshakes, "address_rate": &r.addrRate, "device_needs_upgrade": &r.oldClient,
		"denied": &r.denied, "monthly_cap": &r.month, "can_wait": &r.canWait, "tunnel": &r.tunnel,
	})
	causes(byCause("closed_total", "Connections that the server ended."), "closed a connection", map[string]**cause{
		"handshake_failed": &c.handshake, "handshake_timeout": &c.handshakeTimeout, "idle": &c.idle,
		"stalled": &c.stalled, "malformed": &c.malformed, "memory": &c.memory, "backlog": &c.backlog,
		"channel_full": &c.channelFull, "draining": &c.draining, "store_reset": &c.storeReset,
		"listed_with_wrong_key": &c.wrongKey, "relay_listed_as_mailbox": &c.notMailbox, "made_way": &c.madeWay,
	})
}
