package fleet

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
	"time"

	"keystead.example/keystead/lab/report"
)

// lateness counts how late timers fired: bucket i holds those under 2^i microseconds.
type lateness [28]int

func (l *lateness) add(by time.Duration) {
	l[min(len(l)-1, bits.Len64(uint64(max(0, by.Microseconds()))))]++
}

func (l *lateness) merge(other lateness) {
	for i, n := range other {
		l[i] += n
	}
}

// bound returns the milliseconds under which a share of the timers fired.
func (l *lateness) bound(share float64) float64 {
	total, sum := 0, 0
	for _, n := range l {
		total += n
	}
	for i, n := range l {
		if sum += n; total > 0 && float64(sum) >= share*float64(total) {
			return math.Ldexp(1, i) / 1000
		}
	}
	return 0
}

// load is how hard a share's machine worked, from the start until the run settled.
type load struct {
	NoFsync    bool     `json:"no_fsync"`
	SeedingS   float64  `json:"seeding_s"`
	LateStartS float64  `json:"late_start_s"` // by how much seeding cut into the warm-up
	Late       lateness `json:"late"`
	Unmade     int      `json:"unmade"` // edits that were given up, since earlier ones took too long
	Seconds    int      `json:"seconds"`
	Saturated  int      `json:"saturated"` // seconds
	Busy       float64  `json:"busy"`      // summed over seconds
	DeviceCPUS float64  `json:"device_cpu_s"`
	DeviceRSS  int      `json:"device_rss"`
	Work       work     `json:"work"`

	lastCPU time.Duration
}

// saturation is the share of a machine's processor time above which work queues for it.
const saturation = 0.9

func (l *load) observe(busy float64, deviceCPU time.Duration, deviceRSS int) {
	if l.Seconds++; busy > saturation {
		l.Saturated++
	}
	if l.lastCPU > 0 {
		l.DeviceCPUS += max(0, deviceCPU-l.lastCPU).Seconds()
	}
	l.Busy, l.lastCPU, l.DeviceRSS = l.Busy+busy, deviceCPU, max(l.DeviceRSS, deviceRSS)
}

// judgeLoad says whether the lab, and not the product, limited the figures.
func judgeLoad(shares []manifest) report.Generator {
	const tolerableMS = 20
	g := report.Generator{Machines: shares[0].Machines, DeviceFsync: !shares[0].Load.NoFsync}
	var late lateness
	var lateStart float64
	for _, m := range shares {
		l := m.Load
		late.merge(l.Late)
		g.EditsNotMade += l.Unmade
		lateStart = max(lateStart, l.LateStartS)
		g.SeedingS = max(g.SeedingS, l.SeedingS)
		if m.Index < m.ServerHosts {
			g.ServerSaturatedS = max(g.ServerSaturatedS, l.Saturated)
			continue
		}
		g.SaturatedS = max(g.SaturatedS, l.Saturated)
		g.BusyShare = max(g.BusyShare, l.Busy/float64(max(1, l.Seconds)))
		g.DeviceCPUSeconds += l.DeviceCPUS
		g.DeviceRSSBytes += l.DeviceRSS
	}
	g.LateP99MS, g.LateMaxMS = late.bound(0.99), late.bound(1)
	var reasons []string
	if g.LateP99MS > tolerableMS {
		reasons = append(reasons, fmt.Sprintf("1%% of its timers fired over %.0f ms late", g.LateP99MS/2))
	}
	if g.SaturatedS > 0 {
		reasons = append(reasons, fmt.Sprintf("a machine's processors were over %.0f%% busy for %d s", 100*saturation, g.SaturatedS))
	}
	if lateStart > 1 {
		reasons = append(reasons, fmt.Sprintf("seeding ended %.0f s after the warm-up should have begun", lateStart))
	}
	if g.EditsNotMade > 0 {
		reasons = append(reasons, fmt.Sprintf("%d edits were never made, since earlier ones took until %.0f s into the settling", g.EditsNotMade, lastCall.Seconds()))
	}
	g.Bottleneck, g.Why = len(reasons) > 0, strings.Join(reasons, "; ")
	return g
}
