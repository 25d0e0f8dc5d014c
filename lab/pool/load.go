package pool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/pool"
	"keystead.example/keystead/internal/server/servercmd"
)

// load is the worst hour of one keeper on one thread, at its default pace: each vault fetches the whole list, on a new connection.
// The servers are real, but share this process, and do not follow the list.
type load struct {
	*volunteers
	servers, vaults int
	lasts           time.Duration
	url             string
	publisher       wire.Key
	web             *http.Transport
	running         sync.WaitGroup
}

func loadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "load", Short: "Measure a keeper on one thread, with a full list and its vaults' requests", Args: cobra.NoArgs}
	l := new(load)
	cmd.Flags().IntVar(&l.servers, "servers", serverlist.MaxServers, "servers, of which three in twenty are mailboxes")
	cmd.Flags().IntVar(&l.vaults, "vaults", 1_000_000, "vaults, which each fetch the list hourly")
	cmd.Flags().DurationVar(&l.lasts, "for", 3*time.Minute, "how long to measure")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if min(l.servers, l.vaults) < 1 {
			return errors.New("each count must be positive")
		}
		dir, err := os.MkdirTemp("", "keystead-pool")
		if err != nil {
			return err
		}
		l.volunteers = &volunteers{run: newRun(Config{Dir: dir, Operators: 12, ProbeEvery: time.Minute}, cmd.OutOrStdout())}
		return errors.Join(l.measure(cmd.Context()), os.RemoveAll(dir))
	}
	return cmd
}

func (l *load) measure(ctx context.Context) error {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // Each server has two open files for each thread.
	defer l.close()
	defer l.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The second start reads the charter at once.
	for _, step := range []func() error{l.startKeeper, l.signCharter, func() error { l.killKeeper(); return l.startKeeper() }} {
		if err := step(); err != nil {
			return err
		}
	}
	l.url, l.publisher, _ = serverlist.ParseAddress(l.address) // The keeper has printed it.
	l.web = &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	wishes := make([]func() error, l.servers)
	for i := range wishes {
		var err error
		if wishes[i], err = l.enrol(ctx, i); err != nil {
			return fmt.Errorf("server %d: %w", i, err)
		}
	}
	l.say("%d servers are admitted", l.servers)
	sleep(ctx, l.ProbeEvery/5) // for the edition that has them all

	before := l.figuresOfKeeper(ctx)
	measuring, stop := context.WithTimeout(ctx, l.lasts)
	defer stop()
	var received atomic.Int64
	var asking sync.WaitGroup
	asking.Go(func() {
		l.every(measuring, time.Hour/time.Duration(l.vaults), "a vault has the list", func() error {
			body, err := l.ask(ctx, http.MethodGet, l.url, nil)
			received.Add(int64(len(body)))
			return err
		})
	})
	var turn atomic.Int64
	l.every(measuring, 10*l.ProbeEvery/time.Duration(l.servers), "a server has registered again", func() error { return wishes[int(turn.Add(1))%l.servers]() })
	asking.Wait()
	after := l.figuresOfKeeper(ctx)
	grown := func(name string) float64 { return after[name] - before[name] }
	l.say("the keeper took %.0f%% of a core and %.0f MiB, and sent %.0f Mbit/s of lists", 100*grown("process_cpu_seconds_total")/l.lasts.Seconds(),
		after["process_resident_memory_bytes"]/(1<<20), float64(received.Load())*8/1e6/l.lasts.Seconds())
	failed := grown(`keystead_pool_probes_total{outcome="failed"}`)
	l.say("%.0f probes passed and %.0f failed; the last round took %.1f s; it signed %.0f editions",
		grown(`keystead_pool_probes_total{outcome="passed"}`), failed, after["keystead_pool_round_seconds"], grown("keystead_pool_editions_total"))
	if failed > 0 {
		l.violated("probes of servers that are well have failed")
	}
	return errors.Join(l.report(), ctx.Err())
}

// enrol starts a server, and returns what registers it again. Each time it claims another size, so that the list keeps changing.
func (l *load) enrol(ctx context.Context, i int) (register func() error, err error) {
	o := servercmd.Options{Role: wire.Relay, Dir: filepath.Join(l.Dir, fmt.Sprint(i)), Listen: ownAddress(), Key: newKey(), OpenPorts: twoSockets}
	if i%20 < 3 {
		o.Role = wire.Mailbox
	}
	ready, ended := make(chan wire.Server, 1), make(chan error, 1)
	o.Ready = func(s wire.Server) { ready <- s }
	l.running.Go(func() { ended <- servercmd.Run(ctx, o) })
	wish := pool.Registration{Pool: l.publisher, Roles: []wire.Role{o.Role}, Can: []string{serverlist.Editions, serverlist.Gateway}}
	select {
	case s := <-ready:
		wish.Key, wish.Addrs = s.Key, []string{s.Addr}
	case err := <-ended:
		return nil, errors.Join(err, ctx.Err())
	}
	if i >= l.servers/4 { // Strangers come first, since the last tenth of the list is not for them.
		wish.Operator, wish.Vouch = operatorName(i%l.Operators), serverlist.Vouch(l.operators[i%l.Operators], wish.Key)
	}
	register = func() error {
		wish := wish
		wish.Time, wish.Size = time.Now(), 1+rand.N(4)
		_, err := l.ask(ctx, http.MethodPost, l.url+"?join", wish.Sign(o.Key))
		return err
	}
	return register, register()
}

// twoSockets keeps the servers within one process's open files. Each would otherwise have dozens of sockets for UDP.
func twoSockets(addr string, _ bool) (net.Listener, udpport.Port, error) {
	ln, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(ln.Addr().(*net.TCPAddr).AddrPort()))
	if err != nil {
		return nil, nil, errors.Join(err, ln.Close())
	}
	return ln, udpport.Plain(socket), nil
}

// every begins requests on time whether or not earlier ones have ended, and counts each from when it was due.
func (l *load) every(ctx context.Context, gap time.Duration, what string, request func() error) {
	var asking sync.WaitGroup
	for due := time.Now(); sleep(ctx, time.Until(due)); due = due.Add(gap) {
		asking.Go(func() {
			if err := request(); err != nil {
				l.violated("%v", err)
			}
			l.measured(what, time.Since(due))
		})
	}
	asking.Wait()
}

func (l *load) ask(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if url == l.url {
		request.Header.Set("Accept-Encoding", "gzip")
	}
	response, err := l.web.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the keeper answers %d: %s", response.StatusCode, answer)
	}
	return answer, err
}

func (l *load) figuresOfKeeper(ctx context.Context) map[string]float64 {
	text, err := os.ReadFile(filepath.Join(l.Dir, "keeper", servercmd.MetricsFile))
	if err == nil {
		text, err = l.ask(ctx, http.MethodGet, "http://"+strings.TrimSpace(string(text))+"/metrics", nil)
	}
	if err != nil {
		l.violated("the keeper's metrics: %v", err)
	}
	figures := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		var name string
		var value float64
		if _, err := fmt.Sscan(line, &name, &value); err == nil {
			figures[name] = value
		}
	}
	return figures
}
