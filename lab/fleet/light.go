package fleet

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/report"
	"keystead.example/keystead/lab/workload"
)

var lightRole = child.Role{Name: "light", Run: runLight}

// What light devices need, as measured on the shipped workloads and rounded up.
const (
	filesPerLight   = 6 // two relays, and room for dials that stand in for datagrams
	filesWithoutUDP = 6 // more
	memoryPerLight  = 128 << 10
	diskPerLight    = 8 << 10 // its slots
	// arrivalCost is the processor time of one that comes online, its servers' included, and as much to spare.
	arrivalCost = 12 * time.Millisecond
	// arrivalGap paces those that come to one mailbox, which has yet to read their boxes from its disk.
	arrivalGap = 250 * time.Microsecond
	// offRelaysCost is the part of all this that is left without relays.
	offRelaysCost = 0.25
	// assumedCores stands for a machine's where all must agree on it.
	assumedCores = 4
)

func (p *placement) lightFleet() *light.Fleet {
	f := &light.Fleet{Plan: p.Plan, List: p.entries()}
	if p.Gateways {
		f.WithoutUDP = light.ByGateway
	}
	return f
}

// edition lets gateways send to the run's own machines for servers, and to no other private address.
func (p *placement) edition() (light.Edition, error) {
	var allowed []netip.Prefix
	for _, at := range p.servers {
		addr, err := p.resolve(at)
		if err != nil {
			return light.Edition{}, err
		}
		allowed = append(allowed, netip.PrefixFrom(addr.Addr(), addr.Addr().BitLen()))
	}
	slices.SortFunc(allowed, netip.Prefix.Compare)
	return p.lightFleet().Edition(slices.Compact(allowed)...), nil
}

func (p *placement) lightDevices() float64 { return float64(p.Light.All()) * p.MeanVault() }

func (p *placement) deviceHosts() int { return len(p.Hosts) - p.ServerHosts }

// lightOnline is the most light devices that are online at once, on each machine for devices.
func (p *placement) lightOnline() float64 {
	devices := float64(p.Light.Vaults) * p.MeanVault()
	if p.Storm != nil {
		devices -= float64(p.Light.Vaults)
	}
	standing := float64(p.Light.StandingVaults) * p.MeanVault() * p.Light.StandingOnline
	return (devices*p.Online() + standing) / float64(p.deviceHosts())
}

// lightWarmUp is how long the light devices need to come online before the start.
func (p *placement) lightWarmUp() time.Duration {
	cores := assumedCores
	if p.Storm != nil && p.Light.StandingVaults == 0 {
		return 0
	} else if p.alone() {
		cores = runtime.NumCPU()
	}
	eachMailbox := p.lightOnline() * float64(p.deviceHosts()) * p.lightBoxes()
	return max(time.Duration(p.lightWeight())*arrivalCost/time.Duration(cores), time.Duration(eachMailbox)*arrivalGap, light.LeastWarmUp(p.Light))
}

// lightWeight is lightOnline, with those that have no relays counted by what they cost.
func (p *placement) lightWeight() float64 {
	return p.lightOnline() * (1 - p.Light.OffRelays*(1-max(offRelaysCost, p.NoUDP)))
}

// lightBoxes is how many boxes a light vault has on each mailbox, on average.
func (p *placement) lightBoxes() float64 {
	if p.Share == 0 || p.Mailboxes == 0 {
		return float64(min(light.MailboxDepth, p.Mailboxes)) / float64(max(1, p.Mailboxes))
	}
	return light.MailboxDepth / float64(p.Mailboxes)
}

// lightCount keeps each process of light devices within the open-file limit. Each uses one core.
func (s *supervisor) lightCount() int {
	if s.Light.All() == 0 || s.share.Index < s.ServerHosts || s.share.Resume {
		return 0 // They have no disk to resume from.
	}
	const worthAProcess, mostInOne = 500, 5000
	most := min(mostInOne, fileLimit()/(filesPerLight+filesWithoutUDP*s.NoUDP))
	return max(1, int(math.Ceil(s.lightWeight()/most)), min(runtime.GOMAXPROCS(0), int(s.lightOnline())/worthAProcess))
}

func (s *supervisor) lightMemory() float64 {
	if s.lightCount() == 0 {
		return 0
	}
	return s.lightWeight() * memoryPerLight
}

// lightOn returns the connections and the bytes of disk that light devices take on one server.
func (p *placement) lightOn(role workload.Target) (connections, disk float64) {
	online, withoutUDP := p.lightOnline()*float64(p.deviceHosts()), p.NoUDP
	if p.Gateways {
		withoutUDP = 0
	}
	if role == workload.Relays {
		return online * (1 - p.Light.OffRelays) * (relaysPerVault + 3*withoutUDP) / float64(p.Relays), 0
	}
	return online * withoutUDP * p.lightBoxes(), p.lightDevices() * diskPerLight / float64(p.Mailboxes)
}

// lightLoad is what a share's light devices did, and what they took of its machine.
type lightLoad struct {
	light.Tally
	CPU time.Duration `json:"cpu"`
	RSS int           `json:"rss"`

	lastCPU time.Duration
}

func (l *lightLoad) observe(cpu time.Duration, rss int) {
	if l.lastCPU > 0 {
		l.CPU += max(0, cpu-l.lastCPU)
	}
	l.lastCPU, l.RSS = cpu, max(l.RSS, rss)
}

// judgeLight returns nil for a run without light devices.
func judgeLight(shares []manifest) *report.Light {
	var sum lightLoad
	for _, m := range shares {
		sum.Add(&m.Load.Light.Tally)
		sum.CPU, sum.RSS = sum.CPU+m.Load.Light.CPU, sum.RSS+m.Load.Light.RSS
	}
	if len(sum.Counts) == 0 {
		return nil
	}
	return &report.Light{
		Counts: sum.Counts, WrongAnswers: sum.Examples, CPUSeconds: sum.CPU.Seconds(), RSSBytes: sum.RSS,
		ToCurrentMS: [3]float64{sum.ToCurrent.Bound(0.5), sum.ToCurrent.Bound(0.99), sum.ToCurrent.Bound(1)},
		LateMS:      [2]float64{sum.Late.Bound(0.99), sum.Late.Bound(1)},
	}
}

// seedServers gives this machine's servers the light devices' past.
func (s *supervisor) seedServers(ctx context.Context) error {
	if s.Light.All() == 0 || s.share.Resume {
		return nil
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	servers, ctx := errgroup.WithContext(ctx)
	servers.SetLimit(max(1, runtime.GOMAXPROCS(0)/4)) // Each uses several cores, and a mailbox's memory.
	fleet := s.lightFleet()
	for i, at := range s.servers {
		if at.machine == s.share.Index {
			servers.Go(func() error { return fleet.Seed(ctx, i, string(s.share.serverDisk(i)), s.serverKey(i)) })
		}
	}
	return servers.Wait()
}

func (p *placement) lightNetwork() (n light.Network, err error) {
	route, err := net.Dial("udp4", p.addr(p.timekeeper)) // It sends nothing, and shows which address the system would use.
	if err != nil {
		return n, err
	}
	defer route.Close()
	source := route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	if n = light.OneAddress(source); source.IsLoopback() && p.alone() && manyLoopbacks {
		n = light.OwnAddresses(127)
	}
	for _, at := range p.servers {
		addr, err := p.resolve(at)
		if err != nil {
			return n, err
		}
		n.Servers = append(n.Servers, addr)
	}
	return n, nil
}

// runLight is a process of light devices. It takes the same two messages as a worker.
func runLight(parent *child.Pipe) error {
	var job assignment
	if err := parent.Receive(&job); err != nil {
		return err
	}
	p, err := newPlacement(job.Share.Workload, job.Share.Layout)
	if err != nil {
		return err
	}
	network, err := p.lightNetwork()
	if err != nil {
		return err
	}
	// Vaults are dealt to the machines, and then to each one's processes, of which machines may have different numbers.
	hosts := p.deviceHosts()
	crowd, err := light.NewCrowd(p.lightFleet(), network, job.Share.Index-p.ServerHosts+hosts*job.Index, hosts*job.Of)
	if err != nil {
		return err
	}
	if err := errors.Join(parent.Send(bulletin{Ready: true}), parent.Receive(&job.Share.Start)); err != nil {
		return err
	}
	clock := newClock(job.Share.Start)
	ctx, stop := context.WithDeadline(context.Background(), clock.start.Add(p.End()))
	defer stop()
	tell := func() error { return parent.Send(bulletin{Light: crowd.Tally()}) }
	var all errgroup.Group
	all.Go(func() error {
		// They sit out the settling, in which every dead server and every sleeper returns in one instant.
		playing, pause := context.WithDeadline(ctx, clock.start.Add(p.Duration.D()))
		defer pause()
		crowd.Run(playing, clock.start, warmUp(p))
		<-ctx.Done()
		return crowd.Close()
	})
	if job.Share.Profile && job.Index == 0 {
		all.Go(func() error { return p.profile(ctx, clock, job.Share.Out, "light") })
	}
	for clock.wait(ctx, clock.now()+progressEvery) && tell() == nil {
	}
	return errors.Join(all.Wait(), tell())
}
