package servercmd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/host/certificate"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/release"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/pool"
)

// This file runs a pool's keeper. Its decisions are in package pool.

const (
	defaultProbeEvery, leastProbeEvery = time.Minute, 100 * time.Millisecond
	// probesAtOnce lets a round end within a minute while half of a full list hangs.
	probesAtOnce = 200
	// editionsPerRound bounds how often registrations make a new edition.
	editionsPerRound = 6
	// roundsPerRefresh sets how often vaults ask, which by default is hourly.
	roundsPerRefresh = 60
	maxKeeperConns   = 4096
)

// PoolOptions describes a keeper. Dir and Listen are required.
type PoolOptions struct {
	Dir, Listen, URL, MetricsListen string
	ProbeEvery                      time.Duration
	// AllowPrivate admits loopback and private addresses. It is off because anybody could then aim the keeper, and
	// all devices, at their own networks. Turn it on for a pool within one network. See journal/the-keeper.md.
	AllowPrivate bool
	// Certificate, if given, has it speak HTTPS, which a browser needs. TrustedProxies may name their clients.
	Certificate    certificate.Source
	TrustedProxies []netip.Prefix
	Logger         *slog.Logger
	Ready          func(address string) // is given URL#KEY
	Now            func() time.Time     // for tests and the lab
}

// PoolCommand returns the pool command. If adjust is not nil, it may change the options after the flags have been read.
func PoolCommand(adjust func(*PoolOptions) error) *cobra.Command {
	cmd := &cobra.Command{
		Use: "pool --dir DIR --listen ADDR", Short: "Run a pool's keeper, which lists the servers that join it", Args: cobra.NoArgs,
		Long: "Admit, probe, retire and restore servers, and sign and serve their list. It prints the list's address,\n" +
			"as URL#KEY. Give that to servers as --join, and to `keystead init --servers`.",
	}
	o, f := new(PoolOptions), cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.Dir, "dir", "", "`folder` for keys and the pool's history")
	f.StringVar(&o.Listen, "listen", ":7445", "`address` for the list, registrations and the status page")
	f.StringVar(&o.URL, "url", "", "the list's `address` as others reach it, which is fixed at the first start (default: from --listen)")
	f.DurationVar(&o.ProbeEvery, "probe-every", defaultProbeEvery, "how often each server is probed")
	// --allow-private is off by default: PoolOptions says why, and when to set it.
	f.BoolVar(&o.AllowPrivate, "allow-private", false, "admit loopback and private addresses")
	o.Certificate.AddFlags(f)
	addProxyFlag(f, &o.TrustedProxies)
	f.StringVar(&o.MetricsListen, "metrics-listen", "127.0.0.1:0", "`address` for /metrics and /healthz, noted in DIR/"+MetricsFile+"; empty for none")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.ProbeEvery < leastProbeEvery || o.ProbeEvery > time.Hour {
			return fmt.Errorf("--probe-every must be from %v to 1h", leastProbeEvery)
		}
		o.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		o.Ready = func(address string) { fmt.Fprintln(cmd.OutOrStdout(), address) }
		if adjust != nil {
			if err := adjust(o); err != nil {
				return err
			}
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		return RunPool(ctx, *o)
	}
	return cmd
}

type keeper struct {
	PoolOptions
	key     ed25519.PrivateKey
	prober  prober
	metrics *keeperMetrics
	changed chan struct{}
	served  atomic.Pointer[servedEdition]

	strangersProbes, vouchedProbes seats // for registrations

	mu      sync.Mutex
	pool    pool.Pool
	charter *serverlist.List
	// signed is the last edition that was signed, which is served only once it is stored.
	signed   *serverlist.List
	waits    int   // rounds for which it may yet wait to catch up, and signs nothing
	reaches  bool  // some server passed its probe in the last round
	doubting bool  // the last round was not believed
	unstored error // why the last attempt to store failed
}

// RunPool keeps a pool until ctx ends.
func RunPool(ctx context.Context, o PoolOptions) error {
	o.Logger, o.ProbeEvery = cmp.Or(o.Logger, slog.New(slog.DiscardHandler)), cmp.Or(o.ProbeEvery, defaultProbeEvery)
	if o.Now == nil {
		o.Now = time.Now
	}
	ln, err := server.Listen(ctx, o.Listen)
	if err != nil {
		return err
	}
	defer ln.Close()
	k := &keeper{PoolOptions: o, prober: newProber(o.AllowPrivate), changed: make(chan struct{}, 1)}
	k.strangersProbes.most, k.vouchedProbes.most = requestsAtOnce, requestsAtOnce
	unlock, err := k.open(ln.Addr())
	if err != nil {
		return err
	}
	defer unlock()
	if len(k.pool.Members) > 0 && k.signed.Signed() {
		k.waits = maxWaits
	}
	site, obtain, err := k.secure(seatedListener{ln, &seats{most: maxKeeperConns}})
	if err != nil {
		return err
	}
	registry := newRegistry()
	k.metrics = newKeeperMetrics(registry)
	if err := k.publish(); err != nil && k.served.Load() == nil { // On a full disk the stored edition is still served.
		return err
	}
	if o.MetricsListen != "" {
		status, err := (&Options{Logger: o.Logger}).startStatus(ctx, o.MetricsListen, statusHandler(ctx, registry, k.health), o.Dir)
		if err != nil {
			return err
		}
		defer status.Close()
	}
	web := &http.Server{
		Handler: k.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(o.Logger.Handler(), slog.LevelDebug),
	}
	address := fmt.Sprintf("%s#%x", k.charter.URL, k.charter.Charter.Publisher)
	o.Logger.Info("listening", "role", "keeper", "listen", ln.Addr().String(), "list", address, "release", release.Build())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return web.Serve(site) })
	go obtain(ctx)
	group.Go(func() error { k.probeRounds(ctx); return nil })
	group.Go(func() error { k.publishChanges(ctx); return web.Close() })
	if o.Ready != nil {
		o.Ready(address)
	}
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return k.publish()
}

// secure adds TLS, if the keeper has a certificate.
func (k *keeper) secure(ln net.Listener) (_ net.Listener, obtain func(context.Context), err error) {
	if !k.Certificate.Given() {
		return ln, func(context.Context) {}, nil
	}
	u, _ := url.Parse(k.charter.URL) // The charter has been parsed.
	if u.Scheme != "https" {
		return nil, nil, fmt.Errorf("with a certificate the list's address must begin with https://, and the charter has %s\nhint: to move the list, run `%s`", u, k.moveCommand())
	}
	config, obtain, err := k.Certificate.Open(k.file(acmeDir), []string{u.Hostname()}, k.Logger)
	if err != nil {
		return nil, nil, err
	}
	return tls.NewListener(ln, config), obtain, nil
}

func (k *keeper) defaultURL(listening net.Addr) (string, error) {
	tcp := listening.(*net.TCPAddr)
	host := tcp.IP.String()
	var err error
	if tcp.IP.IsUnspecified() {
		host, err = os.Hostname()
	}
	scheme := "http://"
	if k.Certificate.Given() {
		scheme = "https://"
	}
	return scheme + net.JoinHostPort(host, fmt.Sprint(tcp.Port)) + "/servers.json", err
}

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (k *keeper) probeRounds(ctx context.Context) {
	k.askMembers(ctx)
	for began := time.Now(); pause(ctx, k.ProbeEvery-time.Since(began)); {
		began = time.Now()
		k.askMembers(ctx)
		k.round(ctx)
		k.metrics.round.Set(time.Since(began).Seconds())
	}
}

func (k *keeper) round(ctx context.Context) {
	k.mu.Lock()
	if err := k.readOrders(); err != nil {
		k.Logger.Error("the keeper goes on with the charter and the bans that it had", "error", err)
	}
	var members []pool.Member
	for _, m := range k.pool.Members {
		members = append(members, *m)
	}
	k.mu.Unlock()

	found := make([]pool.Report, len(members))
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for i, m := range members {
		probes.Go(func() error { found[i] = k.prober.probe(ctx, m.Registration); return nil })
	}
	if _ = probes.Wait(); ctx.Err() != nil {
		return
	}
	reports := map[wire.Key]pool.Report{}
	for i, m := range members {
		reports[m.Key] = found[i]
		k.metrics.probed(found[i])
	}

	k.mu.Lock()
	defer k.mu.Unlock()
	now, doubted := k.Now(), k.doubting
	k.reaches = slices.ContainsFunc(found, func(r pool.Report) bool { return len(r.Passed) > 0 })
	if k.doubting = !k.pool.Observe(reports, now); k.doubting && !doubted {
		k.Logger.Warn("most servers do not answer, so the fault may be at this end; none is retired")
	}
	for _, was := range members {
		if m := k.pool.Find(was.Key); m == nil {
			k.Logger.Info("a server is no longer listed", "server", was.Addrs[0])
		} else if m.Retired.IsZero() != was.Retired.IsZero() {
			k.Logger.Info("a server is "+string(m.State(now)), "server", m.Addrs[0], "fault", m.Last.Fault)
		}
	}
	k.noteChange()
}

func (k *keeper) noteChange() {
	select {
	case k.changed <- struct{}{}:
	default:
	}
}

func (k *keeper) publishChanges(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.changed:
		}
		_ = k.publish() // It has logged a failure, and the next round tries again.
		pause(ctx, k.ProbeEvery/editionsPerRound)
	}
}

func (k *keeper) health() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.doubting {
		return errors.Join(k.unstored, errors.New("most servers do not answer"))
	}
	return k.unstored
}
