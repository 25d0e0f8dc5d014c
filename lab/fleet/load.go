package fleet

import (
	"fmt"
	"strings"
	"time"

	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/report"
)

// load is how hard a share's machine worked, from the start until the run settled.
type load struct {
	NoFsync    bool            `json:"no_fsync"`
	SeedingS   float64         `json:"seeding_s"`
	LateStartS float64         `json:"late_start_s"` // by how much seeding cut into the warm-up
	Late       gauge.Histogram `json:"late"`
	Unmade     int             `json:"unmade"` // edits that were given up, since earlier ones took too long
	Seconds    int             `json:"seconds"`
	Saturated  int             `json:"saturated"` // seconds
	Busy       float64         `json:"busy"`      // summed over seconds
	DeviceCPUS float64         `json:"device_cpu_s"`
	DeviceRSS  int             `json:"device_rss"`
	Work       work            `json:"work"`
	Light      lightLoad       `json:"light,omitzero"`
	Storm      []snapshot      `json:"storm,omitempty"` // each second, from shortly before a storm's first return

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
	const tolerableMS = 16
	g := report.Generator{Machines: shares[0].Machines, DeviceFsync: !shares[0].Load.NoFsync}
	var late gauge.Histogram
	var lateStart float64
	for _, m := range shares {
		l := m.Load
		late.Merge(l.Late)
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
	g.LateP99MS, g.LateMaxMS = late.Bound(0.99), late.Bound(1)
	var reasons []string
	if g.LateP99MS > tolerableMS {
		reasons = append(reasons, fmt.Sprintf("1%% of its timers fired %.0f ms late or more", g.LateP99MS))
	}
	// A light device that is late by less than the delivery client's slack loads the servers as one that is on time.
	const tolerableForLightMS = 50
	if l := judgeLight(shares); l != nil && l.LateMS[0] > tolerableForLightMS {
		reasons = append(reasons, fmt.Sprintf("1%% of the light devices' timers fired %.0f ms late or more", l.LateMS[0]))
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
