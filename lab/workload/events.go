package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

// planEvents resolves each event to the nodes it hits, in order of time, since
// earlier events decide which devices exist.
func (p *Plan) planEvents() error {
	order := make([]int, len(p.Events))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(p.Events[a].At, p.Events[b].At) })
	var everyone []Jump
	for _, i := range order {
		e, r := p.Events[i], p.random("event", i)
		if e.Do == AdvanceClock {
			everyone = append(everyone, Jump{e.At.D(), e.By.D(), true})
			p.Hits[i] = len(p.Devices) + len(p.Servers)
			continue
		}
		chosen := p.draw(e, r)
		if len(p.Edits)+len(chosen)*e.Count > maxSteps || len(p.Devices) > maxDevices {
			return fmt.Errorf("events[%d]: a run has at most %d edits and %d devices", i, maxSteps, maxDevices)
		}
		p.Hits[i] = p.spread(e, chosen, r)
	}
	p.replaceLostSponsors()
	for i := range p.Devices {
		p.Devices[i].Jumps = append(p.Devices[i].Jumps, everyone...)
	}
	for i := range p.Servers {
		p.Servers[i].Jumps = append(p.Servers[i].Jumps, everyone...)
	}
	return nil
}

func (p *Plan) draw(e Event, r *rand.Rand) []int {
	pool := p.serversOf(e.Target)
	for i := range p.Devices {
		d := &p.Devices[i]
		membership := e.Do == PairDevice || e.Do == RemoveDevice
		if e.Target == Devices && d.exists(e.At.D()) && (!membership || d.Removed == Never) {
			pool = append(pool, i)
		}
	}
	r.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	return pool[:share(e.Fraction, len(pool))]
}

func (d *Device) exists(t time.Duration) bool {
	return (d.Sponsor < 0 || d.Born < t) && t < d.Wiped
}

func (p *Plan) node(target Target, i int) *Node {
	if target == Devices {
		return &p.Devices[i].Node
	}
	return &p.Servers[i].Node
}

// spread applies an event to all the chosen nodes at once, or to each at its own time.
func (p *Plan) spread(e Event, chosen []int, r *rand.Rand) (hits int) {
	if e.Over == 0 {
		return p.apply(e, chosen, r)
	}
	for i := range chosen {
		hits += p.apply(e, chosen[i:i+1], r)
		e.At += e.Over / Duration(len(chosen))
	}
	return hits
}

// apply schedules an event on the chosen nodes and counts those it could apply to.
func (p *Plan) apply(e Event, chosen []int, r *rand.Rand) (hits int) {
	at := e.At.D()
	span := Span{at, min(at+e.For.D(), p.Duration.D())}
	switch {
	case e.Do == RemoveDevice:
		return p.remove(at, chosen, r)
	case e.Do == Wipe && e.Target == Devices:
		p.wipe(span, chosen, r)
		return len(chosen)
	}
	for _, i := range chosen {
		n := p.node(e.Target, i)
		switch e.Do {
		case PairDevice:
			if len(p.members(p.Devices[i].Vault)) >= format.MaxPaired {
				continue
			}
			p.addDevice(p.Devices[i].Vault, i, at)
		case BurstEdits:
			for range e.Count {
				p.Edits = append(p.Edits, Edit{Due: at, Device: i, Burst: true})
			}
		case SkewClock:
			n.Jumps = append(n.Jumps, Jump{at, e.By.D(), false})
		default:
			n.Faults = append(n.Faults, Fault{Span: span, Do: e.Do, Snapshot: max(0, at-e.By.D())})
			if e.Silent {
				n.Faults = append(n.Faults, Fault{Span: span, Do: Offline})
			}
		}
		hits++
	}
	return hits
}

// members lists the devices of a vault that the plan has not removed so far, wiped ones included.
func (p *Plan) members(vault int) []int {
	return slices.DeleteFunc(slices.Clone(p.Vaults[vault].Devices), func(i int) bool { return p.Devices[i].Removed != Never })
}

// agent picks a paired device of the target's vault to act for the owner at
// time t, if possible one that is running then. It returns -1 if there is none.
func (p *Plan) agent(target int, t time.Duration, r *rand.Rand) int {
	pool := slices.DeleteFunc(p.members(p.Devices[target].Vault), func(i int) bool { return i == target || !p.Devices[i].exists(t) })
	if able := slices.DeleteFunc(slices.Clone(pool), func(i int) bool { return !p.Devices[i].able(t) }); len(able) > 0 {
		pool = able
	}
	if len(pool) == 0 {
		return -1
	}
	return pool[r.IntN(len(pool))]
}

// remove first settles who goes, sparing a vault's last device, so that no remover is itself removed by this event.
func (p *Plan) remove(at time.Duration, chosen []int, r *rand.Rand) int {
	var going []int
	for _, i := range chosen {
		if p.agent(i, at, r) >= 0 {
			p.Devices[i].Removed = at
			going = append(going, i)
		}
	}
	for _, i := range going {
		remover := &p.Devices[p.agent(i, at, r)]
		remover.Removals = append(remover.Removals, Removal{at, i})
	}
	return len(going)
}

// wipe ends the chosen devices, and pairs a new one for each whose vault has a
// device left. The lost identity stays paired, like a phone in a drawer, unless
// its place is needed.
func (p *Plan) wipe(span Span, chosen []int, r *rand.Rand) {
	for _, i := range chosen {
		d := &p.Devices[i]
		d.Wiped = span.From
		d.Faults = append(d.Faults, Fault{Span: Span{span.From, Never}, Do: Wipe})
	}
	for _, i := range chosen {
		vault, sponsor := p.Devices[i].Vault, p.agent(i, span.Until, r)
		if sponsor < 0 || p.Devices[i].Removed != Never {
			continue
		}
		if len(p.members(vault)) >= format.MaxPaired {
			p.Devices[i].Removed = span.Until
			p.Devices[sponsor].Removals = append(p.Devices[sponsor].Removals, Removal{span.Until, i})
		}
		p.addDevice(vault, sponsor, span.Until)
	}
}

// replaceLostSponsors finds another sponsor where a later event wiped or removed
// the first before the pairing was due.
func (p *Plan) replaceLostSponsors() {
	r := p.random("sponsors", 0)
	for i := p.Seeded; i < len(p.Devices); i++ {
		d := &p.Devices[i]
		if first := &p.Devices[d.Sponsor]; min(first.Wiped, first.Removed) < d.Born {
			if other := p.agent(i, d.Born, r); other >= 0 {
				d.Sponsor = other
			}
		}
	}
}
