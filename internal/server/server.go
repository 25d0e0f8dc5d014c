package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/gateway"
	"keystead.example/keystead/internal/server/monthly"
	"keystead.example/keystead/internal/server/share"
)

// acceptPause is the wait after a failure to accept, as for lack of descriptors.
const acceptPause = 50 * time.Millisecond

// Config sets up a Server. Only Key is required.
type Config struct {
	Key     ed25519.PrivateKey
	Handler Handler // nil for a relay
	Access  Access
	Limits  Limits
	Month   *monthly.Meter // nil for no cap
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Public says that the server is on a published list, so that no address is its owner's, and none may use up the Month.
	Public bool
	// Web has a web site's certificate. With it, the TCP port also takes wss://.
	Web *tls.Config
	// Edition, if set, answers a request for the server list. It must not block.
	Edition func(outline []byte) []byte
	// IsGateway, if set, reports whether a listed gateway is at an address.
	IsGateway func(netip.Addr) bool
	// Intercept is called for each connection as it joins, and may return nil.
	Intercept func(Client) Interceptor
}

// Server serves connections from any number of listeners.
type Server struct {
	key       ed25519.PrivateKey
	tls       *tls.Config
	web       *web // nil without Config.Web
	handler   Handler
	rules     atomic.Pointer[rules]
	limits    Limits
	month     *monthly.Meter
	intercept func(Client) Interceptor
	edition   func(outline []byte) []byte
	isGateway func(netip.Addr) bool
	gateway   *gateway.Gateway // nil unless the server is one
	started   time.Time
	log       *slog.Logger

	datagrams atomic.Pointer[datagrams] // nil without a UDP port

	gate    gate
	hub     hub
	metrics metrics
	memory  atomic.Int64

	traffic  *share.Ledger
	indebted chan struct{} // a connection waits for traffic to be paid for

	handshakes        handshakes
	ticketsQueueUntil atomic.Int64 // a time.Duration
	checkIns, fetches *turns

	draining context.Context // ends when no more connections are wanted
	drain    context.CancelFunc
	workers  sync.WaitGroup
}

// New returns a server, which the caller must Close or Shutdown.
func New(config Config) (*Server, error) {
	tlsConfig, err := wire.ServerTLS(config.Key)
	if err != nil {
		return nil, err
	}
	limits := config.Limits.withDefaults()
	rates := share.Config{Rate: limits.ByteRate, AddressRate: limits.AddrByteRate, Burst: byteBurst, Seed: rand.Uint64()}
	rates.Ration, rates.RationRate = config.ration()
	s := &Server{
		key: config.Key, tls: datagram.Offer(tlsConfig), handler: config.Handler, limits: limits, intercept: config.Intercept, started: time.Now(),
		log:       cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		gate:      gate{conns: map[*conn]struct{}{}, accounts: map[Source]*account{}, empty: make(chan struct{})},
		hub:       hub{channels: map[wire.Name]*channel{}},
		traffic:   share.New(rates),
		month:     config.Month,
		edition:   config.Edition,
		isGateway: config.IsGateway,
		indebted:  make(chan struct{}, 1),
		checkIns:  newTurns(turnsWithEdits),
		fetches:   newTurns(maxFetches),
	}
	s.rules.Store(config.Access.rules())
	s.draining, s.drain = context.WithCancel(context.Background())
	s.metrics.register(s, config.Metrics, s.log)
	if config.Web != nil {
		s.web = &web{config.Web, make(chan net.Conn), s.draining}
		s.workers.Go(s.serveWeb)
	}
	s.workers.Go(s.sweep)
	s.workers.Go(s.payDebts)
	s.workers.Go(func() { s.followMonth(s.announce) })
	return s, nil
}

// Serve takes connections from ln until the server shuts down, which closes ln.
func (s *Server) Serve(ln net.Listener) error {
	defer ln.Close()
	defer context.AfterFunc(s.draining, func() { _ = ln.Close() })()
	if tcp, ok := ln.(*net.TCPListener); ok {
		go s.followMonth(func(stage monthly.Stage) { s.deafen(tcp, stage == monthly.Shut) })
		return s.serveTCP(tcp)
	}
	return s.serveStreams(ln)
}

// Shutdown stops taking connections, answers the requests under way, sends what
// is queued and tells each client to go elsewhere. When all have left, or ctx
// ends, it ends every connection. Unlike Close it does not wait for the Handler,
// whose writes wait for as long as a disk is full.
func (s *Server) Shutdown(ctx context.Context) error {
	s.drain()
	s.gate.close()
	for _, c := range s.gate.list(nil) {
		if c.joined.Load() {
			c.refuse(wire.RefusedDraining, s.metrics.closed.draining)
		} else {
			c.abort(s.metrics.closed.draining)
		}
	}
	s.datagrams.Load().drain(ctx)
	select {
	case <-s.gate.empty:
	case <-ctx.Done():
	}
	s.endAll()
	return nil
}

// Recall ends every connection with a refusal, and goes on taking new ones. Devices check in as they come back.
// Those with a lease are told to read.
func (s *Server) Recall() {
	for _, c := range s.gate.list(nil) {
		if c.joined.Load() {
			c.refuse(wire.RefusedStorage, s.metrics.closed.storeReset)
		}
	}
	go s.datagrams.Load().tellAll(s.draining, &wire.Refusal{Code: wire.RefusedStorage})
}

// Close ends every connection at once, and waits for the Handler's calls to return.
func (s *Server) Close() error {
	s.endAll()
	s.workers.Wait()
	return nil
}

func (s *Server) endAll() {
	s.drain()
	s.gate.close()
	for _, c := range s.gate.list(nil) {
		c.Close()
	}
	s.datagrams.Load().close()
	<-s.gate.empty
}

// Connections returns how many are open, unfinished handshakes included.
func (s *Server) Connections() int { return s.gate.count() }

// Leases returns how many devices watch the server by datagram.
func (s *Server) Leases() (n int) {
	if d := s.datagrams.Load(); d != nil {
		d.locked(func() { n = d.udpServer.Leases() })
	}
	return n
}

func (s *Server) now() time.Duration { return time.Since(s.started) }

// sweep applies all timeouts in one pass, which spares each connection a timer.
func (s *Server) sweep() {
	step := min(s.limits.HandshakeTimeout, s.limits.StallTimeout, s.limits.IdleTimeout) / 4
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	var conns []*conn
	for {
		select {
		case <-s.gate.empty:
			return
		case <-ticker.C:
		}
		conns = s.gate.list(conns)
		for _, c := range conns {
			c.tick(step)
		}
		s.shed(conns)
		clear(conns)
		s.gate.forget(s.now())
	}
}

// Listen opens a TCP listener as a server wants it: no keep-alive probes, which
// would drain a phone's battery, and no multipath state for each connection.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", addr)
}
