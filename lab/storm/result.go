package storm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/light"
)

// result is what one load showed. Waits are in seconds, at the median, p99 and most. One that had not ended counts until the end.
type result struct {
	Load       float64             `json:"load"`
	Cores      int                 `json:"cores"`
	Slower     int                 `json:"slower"`
	Standing   float64             `json:"standing"`
	NoUDP      float64             `json:"no_udp"`
	Fault      string              `json:"fault,omitempty"`
	WithoutUDP light.WayWithoutUDP `json:"way_without_udp,omitempty"`
	// Holds says that all were current within 5 s at p99, and 30 s at most.
	Holds        bool       `json:"holds"`
	Current      [3]float64 `json:"return_to_current_s"`
	CurrentNoUDP [3]float64 `json:"without_udp_s"`
	Stored       [3]float64 `json:"return_to_stored_s"`

	// Of the mailbox, from the first return. The time for each includes the standing load's.
	CPU         float64   `json:"cpu_s"`
	EachReturn  float64   `json:"ms_for_each_return"`
	CoresUsed   []float64 `json:"cores_by_2_s"`
	Connections int       `json:"peak_connections"`
	Leases      int       `json:"peak_leases"`
	RSS         int       `json:"peak_rss_mib"`
	// Served is what the mailbox has counted in that time.
	Served map[string]int `json:"served"`

	Relays relayLoad `json:"relays,omitzero"`

	// Late is how late the devices' timers ran at p99. Over 50 ms, their processors have spread the load out.
	Late      float64             `json:"timers_late_ms"`
	DeviceCPU float64             `json:"devices_cpu_s"`
	Counts    map[light.Count]int `json:"counts"`
	// Offered is what the devices sent, for each 5 s from 10 s before the first return.
	Offered light.Offered `json:"offered"`

	examples []string
}

func round(x float64) float64 { return math.Round(x*100) / 100 }

func waits(h gauge.Histogram) [3]float64 {
	return [3]float64{round(h.Bound(0.5) / 1000), round(h.Bound(0.99) / 1000), round(h.Bound(1) / 1000)}
}

func (r *result) take(t *light.Tally) {
	r.Current, r.CurrentNoUDP, r.Stored = waits(t.ToCurrent), waits(t.ToCurrentNoUDP), waits(t.ToStored)
	r.Holds = r.Current[1] <= 5 && r.Current[2] <= 30 && t.Counts[light.Behind] == 0
	r.EachReturn = round(1000 * r.CPU / float64(max(1, t.Counts[light.Devices]-t.Counts[light.Standing])))
	r.Late, r.Counts, r.Offered, r.examples = round(t.Late.Bound(0.99)), t.Counts, t.Offered, t.Examples
}

// served names the mailbox's counters that make up its work.
var served = map[string]string{
	"requests":      `keystead_server_datagrams_total{outcome="request"}`,
	"asks":          `keystead_server_datagrams_total{outcome="ask"}`,
	"sent":          `keystead_server_datagrams_total{outcome="sent"}`,
	"put_off":       `keystead_server_dropped_total{cause="busy"}`,
	"handshakes":    "keystead_server_joined_total",
	"dials_shed":    `keystead_server_refused_total{cause="can_wait"}`,
	"reads":         "keystead_mailbox_reads_total",
	"reads_at_once": "keystead_mailbox_reads_from_memory_total",
	"check_ins":     "keystead_mailbox_checkin_seconds_count",
	"allocations":   "go_memstats_mallocs_total",
}

// watch measures the processes until the run is over. It keeps every reading of the mailbox's metrics.
func (r *run) watch(ctx context.Context, start time.Time, found *result) error {
	const every = 2 * time.Second
	first, err := stat(r.mailbox.PID())
	last, devices, relays := first, cpuOf(r.devices), cpuOf(r.relays)
	before, _ := scrape(ctx, r.runDir(), every/2) // Without it the counts include the warm-up.
	all := slices.Clone(before)
	found.Served = map[string]int{}
	for at := every; err == nil && at <= r.Length; at += every {
		var now procfs.ProcStat
		if err = sleep.For(ctx, time.Until(start.Add(at-every/20))); err == nil {
			now, err = stat(r.mailbox.PID())
		}
		found.CoresUsed = append(found.CoresUsed, math.Round(10*(now.CPUTime()-last.CPUTime())/every.Seconds())/10)
		last, found.DeviceCPU, found.RSS = now, round(cpuOf(r.devices)-devices), max(found.RSS, now.ResidentMemory()>>20)
		r.watchRelays(ctx, every/4, relays, &found.Relays)
		// A mailbox that is out of descriptors, or far behind, may not answer.
		if metrics, failed := scrape(ctx, r.runDir(), every/2); failed == nil {
			found.Connections, found.Leases = max(found.Connections, metric(metrics, connections)), max(found.Leases, metric(metrics, leases))
			for what, name := range served {
				found.Served[what] = metric(metrics, name) - metric(before, name)
			}
			all = fmt.Appendf(all, "# At %v\n%s", at, metrics)
		}
	}
	found.CPU = round(last.CPUTime() - first.CPUTime())
	return errors.Join(err, os.WriteFile(filepath.Join(r.Dir, "metrics.txt"), all, 0o600))
}

func stat(pid int) (procfs.ProcStat, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, fmt.Errorf("a process of the run has ended: %w", err)
	}
	return p.Stat()
}

func cpuOf(processes []*child.Process) (seconds float64) {
	for _, p := range processes {
		s, _ := stat(p.PID()) // One that has ended fails the run when its tally is due.
		seconds += s.CPUTime()
	}
	return seconds
}

func scrape(ctx context.Context, dir string, within time.Duration) ([]byte, error) {
	ctx, stop := context.WithTimeout(ctx, within)
	defer stop()
	addr, err := os.ReadFile(filepath.Join(dir, servercmd.MetricsFile))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+strings.TrimSpace(string(addr))+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	return io.ReadAll(reply.Body)
}

const connections, leases = "keystead_server_connections", "keystead_server_leases"

func metric(metrics []byte, name string) int {
	_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64) // 0 if it is missing
	return int(value)
}
