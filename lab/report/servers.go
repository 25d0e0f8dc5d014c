package report

import (
	"fmt"

	"keystead.example/keystead/lab/workload"
)

// ServerUse is what one server took from the start of a run until it had settled.
type ServerUse struct {
	Role workload.Target `json:"role"`
	// Liar says that the figures include the lab's work of lying.
	Liar       bool    `json:"liar,omitempty"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakCores is between two samples, which are two seconds apart.
	PeakCores       float64 `json:"peak_cores"`
	PeakRSSBytes    int     `json:"peak_rss_bytes"`
	PeakConnections int     `json:"peak_connections"`
}

// ServersInBrief gives, for each role, the most that any honest server took.
func (r *Report) ServersInBrief() (lines []string) {
	for _, role := range []workload.Target{workload.Mailboxes, workload.Relays} {
		var most ServerUse
		honest := 0
		for _, s := range r.EachServer {
			if s.Role == role && !s.Liar {
				honest++
				most.CPUSeconds, most.PeakCores = max(most.CPUSeconds, s.CPUSeconds), max(most.PeakCores, s.PeakCores)
				most.PeakRSSBytes, most.PeakConnections = max(most.PeakRSSBytes, s.PeakRSSBytes), max(most.PeakConnections, s.PeakConnections)
			}
		}
		if honest > 0 {
			lines = append(lines, fmt.Sprintf("most for an honest %s, of %d: %.0f s of processor time, %.2f cores at the peak, %s, %s connections",
				role, honest, most.CPUSeconds, most.PeakCores, Size(most.PeakRSSBytes), count(most.PeakConnections)))
		}
	}
	return lines
}
