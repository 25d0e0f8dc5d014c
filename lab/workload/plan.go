package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Never is a moment that no run reaches.
const Never = time.Duration(math.MaxInt64)

// Plan is everything that will happen in a run. Times count from its start.
type Plan struct {
	*Workload
	Vaults  []Vault
	Devices []Device // those seeded, vault by vault, then those paired during the run
	Servers []Server // relays, then mailboxes
	Edits   []Edit   // by due time
	Seeded  int      // how many of Devices are seeded
	// Hits counts, for each event, the nodes it applies to. It can be fewer than
	// were drawn: nobody can remove the only device of a vault, for example.
	Hits []int
}

// Vault is one owner's vault.
type Vault struct {
	Devices []int
	Seeded  int  // the first Seeded of Devices start paired
	Records int  // seeded records
	Total   int  // Records, and those that edits create
	Brief   bool // it is not among those recorded in full
}

// Node is what devices and servers have in common.
type Node struct {
	Faults []Fault
	Jumps  []Jump
}

// Device is one identity. A device that is wiped and pairs again becomes a new one.
type Device struct {
	Node
	Vault    int
	AlwaysOn bool
	NoUDP    bool
	Asleep   []Span     // when it does not want to be online
	Direct   []int      // the devices it may talk to directly
	Link     *LinkClass // nil for one next to the servers
	Edits    []int      // indexes into Plan.Edits
	Removals []Removal

	// Sponsor pairs this device at Born; it is -1 for a seeded device.
	Sponsor int
	Born    time.Duration
	Wiped   time.Duration // or Never
	Removed time.Duration // when its removal is due, or Never
}

// Server is one relay or mailbox.
type Server struct {
	Node
	Role Target
	Lies []Lie // by start; they do not overlap
}

// Span is the time from From up to, but not including, Until.
type Span struct{ From, Until time.Duration }

// Holds reports whether t lies in the span.
func (s Span) Holds(t time.Duration) bool { return s.From <= t && t < s.Until }

// Fault is a kill, pause, wipe, restore or loss of network. Faults may overlap.
type Fault struct {
	Span
	Do       Action
	Snapshot time.Duration // for RestoreOldDisk, the moment whose disk comes back
	Told     bool          // for Offline, the system tells the device when its network is back
}

// Jump moves a wall clock.
type Jump struct {
	At, By   time.Duration
	Everyone bool // all clocks jump together
}

// Lie is a time in which a server misbehaves.
type Lie struct {
	Span
	Behaviour string
	OneVictim bool
	Entry     int // its index in Workload.Malicious
}

// Removal has a device remove another.
type Removal struct {
	At     time.Duration
	Target int
}

// Offset is how far the node's wall clock is ahead at time t.
func (n *Node) Offset(t time.Duration) (offset time.Duration) {
	for _, j := range n.Jumps {
		if j.At <= t {
			offset += j.By
		}
	}
	return offset
}

// Under reports whether one of the actions holds the node at time t.
func (n *Node) Under(t time.Duration, actions ...Action) bool {
	return slices.ContainsFunc(n.Faults, func(f Fault) bool { return f.Holds(t) && slices.Contains(actions, f.Do) })
}

// Down reports whether the node's program is not running at time t.
func (n *Node) Down(t time.Duration) bool { return n.Under(t, Kill, Wipe, RestoreOldDisk) }

// Awake reports whether the device wants to be online at time t.
func (d *Device) Awake(t time.Duration) bool {
	i, _ := slices.BinarySearchFunc(d.Asleep, t, func(s Span, t time.Duration) int { return cmp.Compare(s.Until-1, t) })
	return i == len(d.Asleep) || !d.Asleep[i].Holds(t)
}

// Tells reports whether the server was dealt to an entry of Workload.Malicious.
func (s *Server) Tells(entry int) bool {
	return slices.ContainsFunc(s.Lies, func(l Lie) bool { return l.Entry == entry })
}

// End is when the run has settled.
func (p *Plan) End() time.Duration { return p.Duration.D() + Settle }

// Plan derives the schedule. Equal workloads give equal plans.
func (w *Workload) Plan() (*Plan, error) {
	p := &Plan{Workload: w, Hits: make([]int, len(w.Events))}
	for i := range w.Relays + w.Mailboxes {
		p.Servers = append(p.Servers, Server{Role: Relays})
		if i >= w.Relays {
			p.Servers[i].Role = Mailboxes
		}
	}
	p.planVaults()
	for _, step := range []func() error{p.planLies, p.planStorm, p.planEvents, p.planPresence} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	p.planSample()
	p.planDirect()
	p.planLinks()
	p.planEdits()
	return p, nil
}

// planVaults gives each vault size its exact share of the vaults, in random order.
func (p *Plan) planVaults() {
	var total, sum float64
	choices := slices.Sorted(maps.Keys(p.DevicesPerVault))
	for _, n := range choices {
		total += p.DevicesPerVault[n]
	}
	var sizes []int
	for _, n := range choices {
		sum += p.DevicesPerVault[n]
		for len(sizes) < int(math.Round(sum/total*float64(p.Workload.Vaults))) {
			sizes = append(sizes, n)
		}
	}
	r := p.random("vaults", 0)
	r.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	for v, n := range sizes {
		records := p.RecordsPerVault.draw(r)
		p.Vaults = append(p.Vaults, Vault{Seeded: n, Records: records, Total: records})
		for range n {
			p.addDevice(v, -1, 0)
		}
	}
	p.Seeded = len(p.Devices)
}

// planSample draws the vaults that are recorded in full.
func (p *Plan) planSample() {
	order := p.random("sample", 0).Perm(len(p.Vaults))
	for _, v := range order[share(cmp.Or(p.RecordedInFull, 1), len(order)):] {
		p.Vaults[v].Brief = true
	}
}

func (p *Plan) addDevice(vault, sponsor int, born time.Duration) {
	p.Vaults[vault].Devices = append(p.Vaults[vault].Devices, len(p.Devices))
	p.Devices = append(p.Devices, Device{Vault: vault, Sponsor: sponsor, Born: born, Wiped: Never, Removed: Never})
}

func (p *Plan) planPresence() error {
	pr, end := p.Presence, p.Duration.D()
	r, steps := p.random("presence", 0), 0
	alwaysOn := int(math.Round(pr.AlwaysOn * float64(len(p.Devices))))
	for rank, i := range r.Perm(len(p.Devices)) {
		d := &p.Devices[i]
		if d.AlwaysOn = rank < alwaysOn || !pr.sleeps(); d.AlwaysOn {
			continue
		}
		d.Asleep = pr.draw(r, end, slices.Index(p.Vaults[d.Vault].Devices, i), len(p.Vaults[d.Vault].Devices))
		if steps += len(d.Asleep); steps > maxSteps {
			return fmt.Errorf("presence: the periods are so short that devices would wake over %d times", maxSteps)
		}
	}
	return nil
}

func (pr Presence) sleeps() bool { return pr.OfflineMean > 0 || pr.Turn > 0 }

// Online is the share of devices that are online at once, at most or on average.
func (w *Workload) Online() float64 {
	pr, ofSleepers := w.Presence, 1.0
	if pr.Turn > 0 {
		ofSleepers = 1 / w.MeanVault()
	} else if pr.sleeps() {
		ofSleepers = float64(pr.OnlineMean) / float64(pr.OnlineMean+pr.OfflineMean)
	}
	return pr.AlwaysOn + (1-pr.AlwaysOn)*ofSleepers
}

// drawTurns wakes a device somewhere in the first two fifths of each of its turns, for a little over half a turn.
func (pr Presence) drawTurns(r *rand.Rand, end time.Duration, device, of int) (asleep []Span) {
	var from time.Duration
	for turn := time.Duration(device) * pr.Turn.D(); turn+pr.Turn.D() <= end; turn += time.Duration(of) * pr.Turn.D() {
		wake := turn + 1 + within(r, pr.Turn*2/5)
		asleep, from = append(asleep, Span{from, wake}), wake+pr.Turn.D()*11/20
	}
	return append(asleep, Span{from, end})
}

// draw returns when one of a vault's devices sleeps, if it is not always on. It gives up past maxSteps periods.
func (pr Presence) draw(r *rand.Rand, end time.Duration, device, of int) (asleep []Span) {
	if pr.Turn > 0 {
		return pr.drawTurns(r, end, device, of)
	}
	if pr.OnlineMean == 0 {
		return []Span{{0, end}}
	}
	// Exponential periods have no memory, so this starts in the steady state.
	var t time.Duration
	if r.Float64() < float64(pr.OnlineMean)/float64(pr.OnlineMean+pr.OfflineMean) {
		t = exponential(r, pr.OnlineMean)
	}
	for t < end && len(asleep) <= maxSteps {
		wake := min(end, t+1+exponential(r, pr.OfflineMean))
		asleep = append(asleep, Span{t, wake})
		t = wake + 1 + exponential(r, pr.OnlineMean)
	}
	return asleep
}

func (p *Plan) planDirect() {
	r := p.random("direct", 0)
	for _, v := range p.Vaults {
		for i, a := range v.Devices {
			for _, b := range v.Devices[:i] {
				if r.Float64() < p.DirectFraction {
					p.Devices[a].Direct = append(p.Devices[a].Direct, b)
					p.Devices[b].Direct = append(p.Devices[b].Direct, a)
				}
			}
		}
	}
}

// serversOf lists the indexes of a role's servers.
func (p *Plan) serversOf(role Target) (list []int) {
	for i, s := range p.Servers {
		if s.Role == role {
			list = append(list, i)
		}
	}
	return list
}

// planLies deals servers to the entries one at a time, so that where rounding
// asks for more servers than there are, no entry goes without.
func (p *Plan) planLies() error {
	order := make([]int, len(p.Malicious))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(p.Malicious[a].From, p.Malicious[b].From) })
	r := p.random("lies", 0)
	for round := range max(p.Relays, p.Mailboxes) {
		for _, i := range order {
			m := p.Malicious[i]
			pool := p.serversOf(m.Role)
			lie := Lie{Span{m.From.D(), min(cmp.Or(m.Until, p.Duration), p.Duration).D()}, m.Behaviour, m.OneVictim, i}
			if m.Fraction == 0 || lie.From >= lie.Until || round >= share(m.Fraction, len(pool)) {
				continue
			}
			free := slices.DeleteFunc(pool, func(s int) bool {
				return slices.ContainsFunc(p.Servers[s].Lies, func(l Lie) bool { return l.From < lie.Until && lie.From < l.Until })
			})
			if len(free) > 0 {
				s := &p.Servers[free[r.IntN(len(free))]]
				s.Lies = append(s.Lies, lie)
				slices.SortFunc(s.Lies, func(a, b Lie) int { return cmp.Compare(a.From, b.From) })
			} else if round == 0 {
				return fmt.Errorf("malicious[%d]: the entries that overlap it leave no %s for it", i, m.Role)
			}
		}
	}
	return nil
}
