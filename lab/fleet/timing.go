package fleet

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/report"
)

// counters only grow, but for report.Own when a server is killed.
type counters map[report.Counter]float64

// snapshot is a machine's counters at one time of the run.
type snapshot struct {
	At       time.Duration `json:"at"`
	Counters counters      `json:"counters"`
}

// These bound the snapshots, which a manifest carries.
const readBefore, readFor = 15 * time.Second, 30 * time.Second

// readMachine takes a snapshot if a storm is on. devices is the processor time of the machine's devices so far.
func (s *supervisor) readMachine(now, devices time.Duration) {
	if s.Storm == nil || now < s.Storm.Begins()-readBefore || now > s.Storm.Begins()+s.Storm.Over.D()+readFor {
		return
	}
	c := readCounters()
	s.mu.Lock()
	defer s.mu.Unlock()
	c[report.Own] = devices.Seconds()
	for _, p := range s.running {
		c[report.Own] += s.measure(p).CPU.Seconds()
		c[report.Queued] += queuedTime(p.PID()).Seconds()
	}
	for name, value := range c {
		c[name] = math.Round(value*100) / 100
	}
	s.load.Storm = append(s.load.Storm, snapshot{now, c})
}

// rates returns each counter's growth a second, over the snapshots that cover a span. It is nil if the machine's servers died in it.
func rates(snapshots []snapshot, from, until time.Duration) counters {
	first := slices.IndexFunc(snapshots, func(r snapshot) bool { return r.At > from }) - 1
	last := slices.IndexFunc(snapshots, func(r snapshot) bool { return r.At >= until })
	if last < 0 {
		last = len(snapshots) - 1
	}
	if first = max(first, 0); last <= first || snapshots[last].Counters[report.Own] <= snapshots[first].Counters[report.Own] {
		return nil
	}
	c := counters{}
	for name, value := range snapshots[last].Counters {
		c[name] = (value - snapshots[first].Counters[name]) / (snapshots[last].At - snapshots[first].At).Seconds()
	}
	return c
}

func (m *manifest) role() string {
	switch {
	case m.ServerHosts == 0:
		return "everything"
	case m.Index >= m.ServerHosts:
		return "devices"
	case m.MailboxHosts == 0:
		return "servers"
	case m.Index >= m.ServerHosts-m.MailboxHosts:
		return "mailboxes"
	}
	return "relays"
}

// judgeTime says where a storm's time went. It returns nil unless light devices returned from one.
func judgeTime(shares []manifest) *report.Time {
	var all light.Tally
	for i := range shares {
		all.Add(&shares[i].Load.Light.Tally)
	}
	current := all.Phases[light.Current]
	if current == nil {
		return nil
	}
	t := &report.Time{Offered: all.Offered, UntilMS: current.Done.Bound(0.9), SlowMS: current.Wait.Bound(0.99)}
	for _, phase := range light.Phases() {
		if timing := all.Phases[phase]; timing != nil {
			t.Phases = append(t.Phases, report.NewSpread(string(phase), timing, t.SlowMS))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(all.Kinds)) {
		t.Kinds = append(t.Kinds, report.NewSpread(kind, all.Kinds[kind], t.SlowMS))
	}
	begins := shares[0].Workload.Storm.Begins()
	for i := range shares {
		m := &shares[i]
		machine := report.Machine{Index: m.Index, Role: m.role(), Rates: rates(m.Load.Storm, begins, begins+time.Duration(t.UntilMS*float64(time.Millisecond)))}
		machine.Standing = rates(m.Load.Storm, begins-readBefore, begins-2*time.Second)
		if timing := m.Load.Light.Phases[light.Current]; timing != nil {
			machine.Current = new(report.NewSpread(string(light.Current), timing, t.SlowMS))
			machine.LateMS = m.Load.Light.Late.Bound(0.99)
		}
		t.Machines = append(t.Machines, machine)
	}
	slices.SortFunc(t.Machines, func(a, b report.Machine) int { return cmp.Compare(a.Index, b.Index) })
	return t
}
