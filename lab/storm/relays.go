package storm

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/light"
)

var relayRole = child.Role{Name: "storm-relay", Run: runRelay}

// realRelays is one for each of a vault's ranks. They share one processor.
const realRelays = 5

func relayKey(f *light.Fleet, i int) ed25519.PrivateKey {
	seed := f.Secret("storm relay", i)
	return ed25519.NewKeyFromSeed(seed[:])
}

// place fills in the fleet's list. Each relay has an address of its own, and the mailbox's port.
func (o *options) place(f *light.Fleet, mailbox netip.AddrPort) (addrs []netip.AddrPort) {
	addrs = make([]netip.AddrPort, len(f.Servers))
	addrs[realMailbox(f)], f.List[realMailbox(f)].Addr = mailbox, mailbox.String()
	for i := 0; o.Relays && i < f.Relays; i++ {
		addrs[i] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{o.block(), 0, 1, byte(1 + i)}), mailbox.Port())
		f.List[i] = wire.Server{Addr: addrs[i].String(), Key: wire.Key(relayKey(f, i)[ed25519.SeedSize:])}
	}
	return addrs
}

// follow puts a server on a list whose relays are gateways, if the run has those.
func (o *options) follow(f *light.Fleet, mailbox netip.AddrPort, server *servercmd.Options) error {
	o.place(f, mailbox)
	return f.Edition(netip.PrefixFrom(o.host(), 16).Masked()).Follow(server)
}

func (o *options) relayDir(i int) string { return filepath.Join(o.runDir(), fmt.Sprint("relay", i)) }

// runRelay runs the product's relay with its default limits. It says when it is ready, is told when the storm begins, and ends by being killed.
func runRelay(parent *child.Pipe) error {
	var job part
	if err := parent.Receive(&job); err != nil {
		return err
	}
	f, err := job.Options.fleet()
	if err != nil {
		return err
	}
	addrs, failed := job.Options.place(f, job.Mailbox), make(chan error, 2)
	o := servercmd.Options{Role: wire.Relay, Dir: job.Options.relayDir(job.Index), Listen: addrs[job.Index].String(), Key: relayKey(f, job.Index), MetricsListen: "127.0.0.1:0"}
	if err := errors.Join(f.SeedTickets(job.Index, o.Dir), job.Options.follow(f, job.Mailbox, &o)); err != nil {
		return err
	}
	o.Ready = func(wire.Server) {
		go func() {
			var start time.Time
			err := errors.Join(parent.Send(true), parent.Receive(&start))
			if err == nil && job.Index == 0 {
				err = job.Options.profile(start, "relay")
			}
			if err != nil {
				failed <- err
			}
		}()
	}
	go func() { failed <- servercmd.Run(context.Background(), o) }()
	return <-failed
}

// startRelays gives them one of the devices' processors, and returns the rest.
func (r *run) startRelays(among cores) (rest cores, err error) {
	if !r.Relays {
		return among, nil
	}
	own, rest, err := among.split(1)
	if err != nil {
		own, rest = among, among // They can share the last.
	}
	for i := range realRelays {
		p, err := own.start(relayRole, part{r.options, r.addr, i, realRelays}, 1)
		if err != nil {
			return rest, err
		}
		if r.relays = append(r.relays, p); p.Receive(new(bool)) != nil {
			return rest, fmt.Errorf("a relay did not start: %w", p.Wait())
		}
	}
	return rest, nil
}

// relayLoad is the sum over the real relays, from the first return.
type relayLoad struct {
	CPU         float64 `json:"cpu_s"`
	Connections int     `json:"peak_connections"`
	RSS         int     `json:"peak_rss_mib"`
}

func (r *run) watchRelays(ctx context.Context, within time.Duration, cpuAtStart float64, found *relayLoad) {
	open, rss := 0, 0
	for i, p := range r.relays {
		s, _ := stat(p.PID()) // One that has ended shows in the devices' waits.
		metrics, _ := scrape(ctx, r.relayDir(i), within/realRelays)
		open, rss = open+metric(metrics, connections), rss+s.ResidentMemory()>>20
	}
	*found = relayLoad{round(cpuOf(r.relays) - cpuAtStart), max(found.Connections, open), max(found.RSS, rss)}
}
