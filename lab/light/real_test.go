package light

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/seed"
	"keystead.example/keystead/lab/slowlink"
	"keystead.example/keystead/lab/workload"
)

// twin is a real device that follows the plan of a light one.
type twin struct {
	*keystead.Vault
	fleet *Fleet
	pool  *pool
	plan  workload.LightDevice
	start time.Time
	link  *slowlink.Link

	offline atomic.Bool
	mu      sync.Mutex
	conns   []net.Conn
}

const passphrase = "a twin's passphrase"

// playTwins has real devices do what the fleet's light ones would, until the test ends. Before start they come online, and then meet the outage.
// It returns where each vault's servers will be listed, in the order in which it first uses them.
func playTwins(t *testing.T, f *Fleet, p *pool, start time.Time) (ranked map[[32]byte][]int) {
	t.Helper()
	var mu sync.Mutex
	ranked = map[[32]byte][]int{}
	list := (&serverlist.List{Serial: 1, Relays: f.List[:f.Relays], Mailboxes: f.List[f.Relays:]}).Marshal()
	for i := range f.Light.All() {
		n := f.Light.Number(i)
		plans, dir := f.LightVault(n), t.TempDir()
		var dirs, names []string
		for d := range plans {
			dirs, names = append(dirs, filepath.Join(dir, fmt.Sprint(d))), append(names, fmt.Sprint("d", d))
		}
		if err := seed.Vault(f.secret(n), time.Now(), dirs, names, []byte(passphrase), list, func(func(keystead.Entry) bool) {}); err != nil {
			t.Fatal(err)
		}
		for d, plan := range plans {
			tw := &twin{fleet: f, pool: p, plan: plan, start: start, link: slowlink.New(&workload.LinkClass{RoundTrip: workload.Duration(f.Distance.Least)})}
			hooks := &labhook.Hooks{CheapKDF: true, LocalAddrs: labhook.Stationary, NoSync: true}
			hooks.OnReceive = func(path wire.Path, _ wire.Message) {
				mu.Lock()
				defer mu.Unlock()
				if server := slices.Index(f.List, path.Server); !slices.Contains(ranked[f.secret(n)], server) {
					ranked[f.secret(n)] = append(ranked[f.secret(n)], server)
				}
			}
			var err error
			tw.Vault, err = keystead.Open(labhook.With(context.Background(), hooks), keystead.Options{
				Dir: dirs[d], StateDir: dirs[d] + "-state", AlwaysOn: true,
				Network: keystead.Network{NoDiscovery: true, NoPunching: true, Dial: tw.dial, DialUDP: tw.dial, ListenPacket: p.ListenPacket},
			})
			if err != nil {
				t.Fatal(err)
			}
			done := make(chan struct{})
			t.Cleanup(func() { <-done; _ = tw.Close() })
			go func() {
				defer close(done)
				tw.play(t, workload.IsStanding(n), time.Duration(i)*time.Second)
			}()
		}
	}
	return ranked
}

// How long before the start twins go offline, and make their edits. The servers have forgotten every lease by then.
const outageFor, editBefore = 130 * time.Second, 110 * time.Second

func (tw *twin) play(t *testing.T, standing bool, delay time.Duration) {
	until := func(at time.Duration) { time.Sleep(time.Until(tw.start.Add(at))) }
	time.Sleep(delay)
	tw.Connect()
	if until(-outageFor); tw.plan.Left == 0 && len(tw.plan.Away) > 0 {
		tw.cut()
	}
	if until(-outageFor + delay + time.Second); standing {
		tw.NetworkChanged() // A new round begins, in which the sleepers are called.
	}
	if until(-editBefore); tw.plan.Left+tw.plan.Brings > 0 {
		err := tw.Unlock([]byte(passphrase))
		if err == nil {
			_, err = tw.Put(keystead.Change{Path: fmt.Sprint(tw.plan), Set: map[string]string{"notes": strings.Repeat("x", tw.plan.Left+tw.plan.Brings)}})
		}
		if err != nil {
			t.Error(err)
		}
	}
	if until(-editBefore + 15*time.Second); tw.plan.Left > 0 {
		tw.cut()
	} else if !standing {
		until(tw.plan.Away[0].Until)
		tw.offline.Store(false)
		tw.NetworkChanged()
	}
}

func (tw *twin) cut() {
	tw.mu.Lock()
	defer tw.mu.Unlock()
	tw.offline.Store(true)
	for _, c := range tw.conns {
		_ = c.Close()
	}
}

func (tw *twin) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	server := &tw.fleet.Servers[slices.IndexFunc(tw.fleet.List, func(s wire.Server) bool { return s.Addr == addr })]
	c := &twinConn{twin: tw, datagrams: network == "udp", silent: func() bool { return server.Under(time.Since(tw.start), workload.Offline) }}
	if !c.datagrams && tw.offline.Load() {
		return nil, syscall.ENETUNREACH
	} else if !c.datagrams && c.silent() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	raw, err := tw.pool.Dial(ctx, network, addr)
	if err != nil {
		return nil, err
	} else if c.datagrams {
		c.Conn = tw.link.ShapeDatagrams(raw)
		return c, nil
	}
	c.Conn = tw.link.Shape(raw)
	tw.mu.Lock()
	defer tw.mu.Unlock()
	tw.conns = append(tw.conns, c)
	return c, nil
}

// twinConn loses what the workload says.
type twinConn struct {
	net.Conn
	twin      *twin
	datagrams bool
	silent    func() bool
}

func (c *twinConn) loses() bool {
	return c.silent() || c.datagrams && (c.twin.plan.NoUDP || c.twin.offline.Load())
}

func (c *twinConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.loses() {
			return n, err
		}
	}
}

func (c *twinConn) Write(b []byte) (int, error) {
	if c.twin.offline.Load() {
		return 0, syscall.ENETUNREACH
	} else if c.loses() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}
