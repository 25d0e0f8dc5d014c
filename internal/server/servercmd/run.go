// Package servercmd is the keystead-server program, as a package so that the
// lab can run the same servers with a skewed clock, or make them lie.
package servercmd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/host/certificate"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/release"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/gateway"
	"keystead.example/keystead/internal/server/listcopy"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/server/monthly"
)

// MetricsFile, in a server's folder, holds the address of its metrics port.
const MetricsFile = "metrics.addr"

// trafficFile holds the count for the monthly cap.
const trafficFile = "traffic.json"

const defaultDrain = 5 * time.Second

// Options describes one relay or mailbox. Role, Dir and Listen are required.
type Options struct {
	Role      wire.Role
	Dir       string
	Listen    string
	Advertise string // the addresses for the server list, with spaces between, if not Listen
	Operator  string
	// Follow is the address of the list that the server is on, as URL#KEY, if it is to hand on editions.
	Follow string
	Join   Join
	// NoGateway keeps a relay that follows a list from forwarding for devices without UDP, which spares it their traffic with
	// other servers. It is off because mailboxes then need a connection for each. Turn it on where traffic is dear. See journal/gateways.md.
	NoGateway bool
	// GatewayAllow lets a gateway send to ranges that are not public. It is empty because whoever is on the list could otherwise
	// aim the relay at its own network. Name the range of a private list's servers. See journal/gateways.md.
	GatewayAllow []netip.Prefix
	// TCPOnly opens no UDP port, and so gives out no tickets. That spares each device its tries, and their 0.3 s
	// or more, where a firewall drops UDP. It is off because each device then needs a connection, at some forty
	// times the memory of a lease. Turn it on behind such a firewall. See journal/datagrams.md.
	TCPOnly bool
	// MonthlyCap bounds a month's traffic, and unlike a rate leaves transfers at full speed. It is off (0) because one
	// greedy client can then use up everybody's month. Set it where traffic is billed. See journal/monthly-cap.md.
	MonthlyCap  int64
	MonthStarts int // the day of the month, if not the first

	// Certificate, if given, lets browsers reach the TCP port by wss://, and adds that address to the server's line.
	Certificate certificate.Source

	WSListen       string
	TrustedProxies []netip.Prefix
	MetricsListen  string // empty for none
	Access         AccessFiles
	Limits         server.Limits
	Mailbox        mailbox.Config // only its limits are read
	Drain          time.Duration

	Logger *slog.Logger
	Ready  func(wire.Server) // called once every port is open

	// For tests and the lab.
	Key         ed25519.PrivateKey   // instead of the one in Dir
	Serving     func(*server.Server) // called before Ready
	Now         func() time.Time
	Web         http.RoundTripper // for Follow
	WrapHandler func(server.Handler, ed25519.PrivateKey) server.Handler
	Intercept   func(server.Client) server.Interceptor
	OpenPorts   func(addr string, tcpOnly bool) (net.Listener, udpport.Port, error) // for Listen, in place of the system's
	Dial        transport.DialFunc                                                  // with OpenPorts, for a gateway

	list    *listcopy.Copy        // for Follow
	access  *accessWatch          // Access, if it has been read already
	month   *monthly.Meter        // for MonthlyCap, if it is open already
	host    string                // for the server list, with the port of Listen
	pair    *pair                 // the ports that it shares with another server, if it does
	files   int                   // its share of the open files, if not all
	obtain  func(context.Context) // gets the certificate, once the port is open
	waiting int                   // how many connections may wait to become WebSockets
}

// Run serves until ctx ends, and then drains.
func Run(ctx context.Context, o Options) (err error) {
	loosenTimers()
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.files = cmp.Or(o.files, openFileLimit())
	o.Limits.Conns, o.waiting = o.connLimits(o.files)
	if o.access == nil {
		if o.access, err = watchAccess(o.Access, o.Logger); err != nil {
			return err
		}
	}
	key := o.Key
	if key == nil {
		key, err = server.LoadKey(o.Dir, mailbox.StoreDir)
	} else {
		err = os.MkdirAll(o.Dir, 0o700)
	}
	if err != nil {
		return err
	}
	stopJoining, err := o.join(ctx, key)
	if err != nil {
		return err
	}
	defer stopJoining()
	if o.month == nil {
		if o.month, err = o.openMonth(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, o.month.Close()) }()
	}
	registry := newRegistry()
	metrics := o.pair.registerer(o.Role, registry)
	config := server.Config{Key: key, Access: o.access.inForce, Limits: o.Limits, Month: o.month, Public: o.Follow != "", Logger: o.Logger, Metrics: metrics, Intercept: o.Intercept}
	var list *listcopy.Copy
	if o.Follow != "" {
		var stop func()
		if list, stop, err = o.followList(ctx); err != nil {
			return err
		}
		defer stop()
		o.list = list
		roll := new(gateway.Roll)
		go roll.Follow(ctx, list.List, list.Watch(), transport.LookUp)
		config.Edition, config.IsGateway = list.Answer, roll.Has
	}
	if o.Certificate.Given() {
		if config.Web, o.obtain, err = o.Certificate.Open(filepath.Join(o.Dir, acmeDir), o.webNames(), o.Logger); err != nil {
			return err
		}
	}
	var serving atomic.Pointer[server.Server]
	health := func() error { return nil }
	if o.Role == wire.Mailbox {
		c := o.Mailbox
		c.IsGateway = config.IsGateway
		c.Emptied = func() {
			if srv := serving.Load(); srv != nil {
				srv.Recall()
			}
		}
		c.Discarded = func(box wire.Name) {
			if srv := serving.Load(); srv != nil {
				srv.RecallChannel(box)
			}
		}
		c.Dir, c.Key, c.Now, c.Logger, c.Metrics = o.Dir, key, o.Now, o.Logger, metrics
		boxes, openErr := mailbox.Open(c)
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, boxes.Close()) }()
		config.Handler, health = boxes, boxes.Health
		var stop context.CancelFunc
		ctx, stop = context.WithCancel(ctx)
		defer stop()
		defer context.AfterFunc(boxes.Alive(), stop)() // Close says why
	}
	if o.WrapHandler != nil {
		config.Handler = o.WrapHandler(config.Handler, key)
	}
	srv, err := server.New(config)
	if err != nil {
		return err
	}
	defer func() { _ = srv.Shutdown(ctx) }() // for a failure to start; the mailbox waits for its own requests
	if serving.Store(srv); o.isGateway() {
		if err := o.serveGateway(ctx, srv, list, metrics); err != nil {
			return err
		}
	}
	if o.pair != nil {
		o.pair.servers[o.Role.String()] = paired{srv.WebSocket(o.TrustedProxies), health}
	}
	if o.Serving != nil {
		o.Serving(srv)
	}
	return o.serve(ctx, srv, wire.Key(key[ed25519.SeedSize:]), registry, health)
}

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keystead_server_build_info", Help: "Always 1, with the release as a label.", ConstLabels: prometheus.Labels{"release": release.Number},
	}, func() float64 { return 1 }))
	return registry
}

// openMonth returns nil if there is no cap.
func (o *Options) openMonth() (month *monthly.Meter, err error) {
	config := monthly.Config{Cap: o.MonthlyCap, FirstDay: max(o.MonthStarts, 1), File: filepath.Join(o.Dir, trafficFile), Now: time.Now, Logger: o.Logger}
	if o.Now != nil {
		config.Now = o.Now
	}
	if config.Cap != 0 {
		month, err = monthly.Open(config)
	}
	return month, err
}

func (o *Options) serve(ctx context.Context, srv *server.Server, key wire.Key, registry prometheus.Gatherer, health func() error) error {
	ln, err := o.listen(ctx, srv)
	if err != nil {
		return err
	}
	defer ln.Close()
	entry, err := o.entry(ln.Addr(), key)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	started := []any{"role", o.Role.String(), "listen", ln.Addr().String(), "max_connections", o.Limits.Conns}
	if o.WSListen != "" && o.pair == nil {
		ws, err := o.startWebSockets(ctx, srv.WebSocket(o.TrustedProxies))
		if err != nil {
			return err
		}
		defer ws.Close()
		started = append(started, "websocket", ws.Addr)
	}
	if o.MetricsListen != "" {
		status, err := o.startStatus(ctx, o.MetricsListen, statusHandler(ctx, registry, health), o.Dir)
		if err != nil {
			return err
		}
		defer status.Close()
		started = append(started, "metrics", status.Addr)
	}
	group.Go(func() error { return srv.Serve(ln) })
	go o.access.follow(ctx, srv.SetAccess)
	o.Logger.Info("listening", append(started, "release", release.Build())...)
	if o.obtain != nil {
		go o.obtain(ctx)
	}
	if o.Ready != nil {
		o.Ready(entry)
	}

	<-ctx.Done()
	o.Logger.Info("draining")
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), cmp.Or(o.Drain, defaultDrain))
	defer cancel()
	return errors.Join(srv.Shutdown(drain), group.Wait())
}

// entry returns the server's line for the list, which holds no token since
// standard output often ends up in a log.
func (o *Options) entry(listening net.Addr, key wire.Key) (wire.Server, error) {
	first, also, _ := strings.Cut(o.Advertise, " ")
	addr := cmp.Or(first, listening.String())
	if tcp, ok := listening.(*net.TCPAddr); ok && o.host != "" {
		addr = net.JoinHostPort(o.host, fmt.Sprint(tcp.Port))
	} else if ok && o.Advertise == "" && tcp.IP.IsUnspecified() {
		host, err := os.Hostname()
		if err != nil {
			return wire.Server{}, err
		}
		addr = net.JoinHostPort(host, fmt.Sprint(tcp.Port))
		if o.Join.Address == "" { // A keeper tells it a better one.
			o.Logger.Warn("guessing the address that devices should dial; set it with --advertise", "address", addr)
		}
	}
	entry := wire.Server{Addr: addr, Also: also, Key: key, Operator: o.Operator}
	if o.Certificate.Given() && !entry.HasWebSocket() {
		entry.Also = strings.TrimSpace(also + " wss://" + strings.TrimSuffix(addr, ":443"))
	}
	return serverlist.ParseEntry(serverlist.Entry(entry))
}

func (o *Options) startWebSockets(ctx context.Context, handler http.Handler) (*http.Server, error) {
	if len(o.TrustedProxies) == 0 {
		o.Logger.Warn("without --trusted-proxy, limits cannot tell a proxy's clients apart")
	}
	return o.startHTTP(ctx, o.WSListen, o.Limits.Conns, handler, limitWaiting(o.waiting))
}

// startStatus notes its address in the folder of each server that it speaks for.
func (o *Options) startStatus(ctx context.Context, addr string, handler http.Handler, dirs ...string) (*http.Server, error) {
	const maxScrapers = 16
	status, err := o.startHTTP(ctx, addr, maxScrapers, handler, nil)
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs {
		// Not fatal, since a server must start on a full disk.
		if err := os.WriteFile(filepath.Join(dir, MetricsFile), []byte(status.Addr+"\n"), 0o600); err != nil {
			o.Logger.Warn("cannot record the metrics address", "error", err)
		}
	}
	return status, nil
}

func (o *Options) startHTTP(ctx context.Context, addr string, maxConns int, handler http.Handler, hook func(net.Conn, http.ConnState)) (*http.Server, error) {
	ln, err := server.Listen(ctx, addr)
	if err != nil {
		return nil, err
	}
	const timeout = 10 * time.Second
	srv := &http.Server{
		Addr: ln.Addr().String(), Handler: handler, ConnState: hook,
		ReadTimeout: timeout, WriteTimeout: timeout, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(o.Logger.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := srv.Serve(netutil.LimitListener(ln, maxConns)); !errors.Is(err, http.ErrServerClosed) {
			o.Logger.Error("stopped serving HTTP", "listen", srv.Addr, "error", err)
		}
	}()
	return srv, nil
}

// statusHandler serves metrics, and a health check that fails while health does and once serving ends.
func statusHandler(serving context.Context, registry prometheus.Gatherer, health func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		err := health()
		if err == nil && serving.Err() != nil {
			err = errors.New("draining")
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}
