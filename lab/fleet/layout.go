package fleet

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"strconv"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

// DefaultPort is the first port that a machine uses, for its servers and then its devices.
const DefaultPort = 10000

// Layout says which machines a run is spread over. All its shares must be given the same.
type Layout struct {
	Hosts []string `json:"hosts"`
	// ServerHosts is how many of Hosts, from the first, run servers and no
	// devices. With 0, every machine runs both.
	// This and MailboxHosts keep one role's load out of another's figures; the gain was not measured. They are 0
	// because they take more machines. Set them for a very large fleet. See journal/fleet-runs.md.
	ServerHosts int `json:"server_hosts"`
	// MailboxHosts is how many of those, from the last, run the mailboxes and no relays. With 0, each runs both.
	MailboxHosts int `json:"mailbox_hosts"`
	// WholeVaults keeps each vault's devices on one machine, which then seeds it alone.
	// That saves about 16 ms of processor time a device on each further machine that would seed the vault. It is off
	// because a vault's devices then share a clock and fail together. Turn it on for a very large fleet.
	// See journal/fleet-runs.md.
	WholeVaults bool `json:"whole_vaults"`
	Port        int  `json:"port"`
}

// place is where a node runs.
type place struct{ machine, port int }

// placement is a plan laid out over machines.
type placement struct {
	*workload.Plan
	Layout
	servers, devices []place
	timekeeper       place // answers the other machines' questions about the time
}

// newPlacement deals nodes to machines in turn, which puts the devices of a
// vault on different machines, unless the layout keeps vaults whole. A device that pairs during the run lives with its
// sponsor, since nothing else could carry the pairing code to it.
func newPlacement(w *workload.Workload, l Layout) (*placement, error) {
	plan, err := w.Plan()
	if err != nil {
		return nil, err
	}
	if l.ServerHosts < 0 || l.ServerHosts >= len(l.Hosts) {
		return nil, fmt.Errorf("%d hosts, %d of them for servers, leave none for devices", len(l.Hosts), l.ServerHosts)
	}
	if l.MailboxHosts < 0 || l.MailboxHosts > 0 && l.MailboxHosts >= l.ServerHosts {
		return nil, fmt.Errorf("%d hosts for servers, %d of them for mailboxes, leave none for relays", l.ServerHosts, l.MailboxHosts)
	}
	p := &placement{Plan: plan, Layout: l}
	used := make([]int, len(l.Hosts)) // one count for TCP and UDP, since a relay takes both
	for i := range plan.Servers {
		m := p.serverMachine(i)
		p.servers = append(p.servers, place{m, l.Port + used[m]})
		used[m]++
	}
	for i, d := range plan.Devices {
		seeded := i
		for plan.Devices[seeded].Sponsor >= 0 {
			seeded = plan.Devices[seeded].Sponsor
		}
		turn := seeded
		if l.WholeVaults {
			turn = d.Vault
		}
		m := l.ServerHosts + turn%(len(l.Hosts)-l.ServerHosts)
		p.devices = append(p.devices, place{m, l.Port + used[m]})
		if len(d.Direct) > 0 {
			used[m]++
		}
	}
	p.timekeeper = place{0, l.Port + used[0]}
	used[0]++
	for m := range l.Hosts {
		if l.Port < 1 || l.Port+used[m] > 1<<16 {
			return nil, fmt.Errorf("machine %d needs %d ports, which do not fit from port %d", m, used[m], l.Port)
		}
	}
	return p, nil
}

func (p *placement) serverMachine(server int) int {
	relayHosts := p.ServerHosts - p.MailboxHosts
	switch {
	case p.ServerHosts == 0:
		return server % len(p.Hosts)
	case p.MailboxHosts > 0 && server >= p.Relays:
		return relayHosts + (server-p.Relays)%p.MailboxHosts
	}
	return server % relayHosts
}

// brief reports whether a node is a device whose vault is not recorded in full.
func (p *placement) brief(n record.Node) bool {
	return n.IsDevice() && p.Vaults[p.Devices[n.Index()].Vault].Brief
}

// alone reports whether the whole run is on one machine.
func (l Layout) alone() bool { return len(l.Hosts) == 1 }

func (l Layout) addr(at place) string {
	return net.JoinHostPort(l.Hosts[at.machine], strconv.Itoa(at.port))
}

// listenAddr stays on loopback if that is where the machine's name points.
func (l Layout) listenAddr(at place) string {
	if ip := net.ParseIP(l.Hosts[at.machine]); ip.IsLoopback() {
		return l.addr(at)
	}
	return net.JoinHostPort("0.0.0.0", strconv.Itoa(at.port))
}

func (p *placement) serverKey(i int) ed25519.PrivateKey {
	seed := p.Secret("server key", i)
	return ed25519.NewKeyFromSeed(seed[:])
}

// serverList gives every server an operator of its own.
func (p *placement) serverList() []byte {
	if len(p.Servers) == 0 {
		return nil
	}
	return p.lightFleet().ServerList().Marshal()
}

func (p *placement) entries() []wire.Server {
	all := make([]wire.Server, len(p.Servers))
	for i := range all {
		all[i] = wire.Server{Addr: p.addr(p.servers[i]), Key: wire.Key(p.serverKey(i)[ed25519.SeedSize:])}
	}
	return all
}
