package report

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"keystead.example/keystead/lab/light"
)

// Time says where the time of a storm went, by the light devices' account and the machines'.
type Time struct {
	Phases []Spread `json:"phases"`
	// Kinds divides the phase light.Current by what each device was up against when it ended.
	Kinds    []Spread      `json:"kinds"`
	Machines []Machine     `json:"machines"`
	Offered  light.Offered `json:"offered"`
	// UntilMS is when nine in ten were current, from the first return. SlowMS is the wait that the slowest 1% passed.
	UntilMS float64 `json:"nine_in_ten_current_ms"`
	SlowMS  float64 `json:"slow_ms"`
}

// Spread is when some devices ended something, at the median, 90%, 99% and the last.
type Spread struct {
	Name    string     `json:"name"`
	Devices int        `json:"devices"`
	Slow    int        `json:"slow"`    // those that waited over Time.SlowMS
	WaitMS  [4]float64 `json:"wait_ms"` // from each one's return
	DoneMS  [4]float64 `json:"done_ms"` // from the first return
}

// NewSpread sums a timing up.
func NewSpread(name string, t *light.Timing, slowMS float64) Spread {
	s := Spread{Name: name, Devices: t.Wait.Over(0), Slow: t.Wait.Over(slowMS)}
	for i, share := range []float64{0.5, 0.9, 0.99, 1} {
		s.WaitMS[i], s.DoneMS[i] = t.Wait.Bound(share), t.Done.Bound(share)
	}
	return s
}

// Counter is something that a machine's system counts.
type Counter string

// Seconds of a processor. All but Own and Queued add up to the machine's.
const (
	Own     Counter = "own"    // the run's servers and devices, in the kernel and out of it
	Queued  Counter = "queued" // the servers' threads, ready to run and kept waiting
	User    Counter = "user"
	Kernel  Counter = "kernel"
	Packets Counter = "interrupts"
	Disk    Counter = "disk" // idle, with a wait for the disk under way
	Stolen  Counter = "stolen"
	Idle    Counter = "idle"
)

// Packets of the whole machine.
const (
	DatagramsIn  Counter = "udp_in"
	DatagramsOut Counter = "udp_out"
	Dropped      Counter = "udp_dropped" // at a full socket
	SegmentsIn   Counter = "tcp_in"
	SegmentsOut  Counter = "tcp_out"
	Resent       Counter = "tcp_resent"
)

// Machine is what one did from the first return until Time.UntilMS.
type Machine struct {
	Index int    `json:"index"`
	Role  string `json:"role"`
	// Rates are for each second. A machine whose servers died has none.
	Rates map[Counter]float64 `json:"rates,omitempty"`
	// Standing is the same for the seconds before the first return.
	Standing map[Counter]float64 `json:"standing,omitempty"`
	Current  *Spread             `json:"current,omitempty"` // of its light devices
	LateMS   float64             `json:"late_p99_ms,omitempty"`
}

func (t *Time) summarize(w io.Writer) error {
	if t == nil {
		return nil
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "light devices' returns\tdevices\tover %s\twait: p50\tp90\tp99\tlast\tsince the first: p50\tp90\tp99\tlast\n", millis(t.SlowMS))
	for _, s := range slices.Concat(t.Phases, t.Kinds) {
		fmt.Fprintf(table, "%s\t%d\t%d", s.Name, s.Devices, s.Slow)
		for _, ms := range slices.Concat(s.WaitMS[:], s.DoneMS[:]) {
			fmt.Fprintf(table, "\t%s", millis(ms))
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return errors.Join(t.summarizeOffered(table),
		t.summarizeMachines(table, "before the storm", func(m Machine) map[Counter]float64 { return m.Standing }),
		t.summarizeMachines(table, "of its first "+millis(t.UntilMS), func(m Machine) map[Counter]float64 { return m.Rates }))
}

func (t *Time) summarizeOffered(table *tabwriter.Writer) error {
	fmt.Fprintf(table, "sent to living mailboxes each second, by %v, from %v before the first return\n", light.OfferedSpan, light.OfferedBefore)
	for _, what := range slices.Sorted(maps.Keys(t.Offered)) {
		fmt.Fprint(table, what)
		for _, n := range t.Offered[what] {
			fmt.Fprintf(table, "\t%.0f", float64(n)/light.OfferedSpan.Seconds())
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}

// summarizeMachines gives the median and the most of each rate, for each role.
func (t *Time) summarizeMachines(table *tabwriter.Writer, when string, ratesOf func(Machine) map[Counter]float64) error {
	byRole := map[string][]map[Counter]float64{}
	for _, m := range t.Machines {
		if rates := ratesOf(m); rates != nil {
			byRole[m.Role] = append(byRole[m.Role], rates)
		}
	}
	roles := slices.Sorted(maps.Keys(byRole))
	fmt.Fprintf(table, "each second %s: median, most\t%s", when, strings.Join(roles, "\t"))
	for _, c := range []Counter{Own, Queued, User, Kernel, Packets, Disk, Stolen, Idle, DatagramsIn, DatagramsOut, Dropped, SegmentsIn, SegmentsOut, Resent} {
		fmt.Fprintf(table, "\n%s", c)
		for _, role := range roles {
			var all []float64
			for _, rates := range byRole[role] {
				all = append(all, rates[c])
			}
			slices.Sort(all)
			fmt.Fprintf(table, "\t%.2f, %.2f", all[len(all)/2], all[len(all)-1])
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
