// Package report presents the checker's verdict: as JSON, as one self-contained
// HTML page, and as a few lines for a terminal.
package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"text/tabwriter"

	"keystead.example/keystead/lab/checker"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/workload"
)

// HTMLFile is the page's name in a report's folder.
const HTMLFile = "report.html"

const jsonFile = "report.json"

// Report is the contents of report.json.
type Report struct {
	*checker.Report
	// Liars stands in for the checker's shorter account of them.
	Liars      []Liar             `json:"liars"`
	Generator  Generator          `json:"generator"`
	Light      *Light             `json:"light,omitempty"`
	Time       *Time              `json:"time,omitempty"`
	EachServer []ServerUse        `json:"each_server"`
	Work       Work               `json:"work"`
	Clocks     *Clocks            `json:"clocks,omitempty"` // nil on one machine
	Workload   *workload.Workload `json:"workload"`
}

// Clocks says how far the machines' clocks were apart.
type Clocks struct {
	// SpreadMS is the largest measured offset from the first machine's clock. Every time is corrected by its machine's.
	SpreadMS float64 `json:"spread_ms"`
	// ToleranceMS is what the checker allowed between two machines after that.
	ToleranceMS float64 `json:"tolerance_ms"`
}

// Generator says how hard the lab itself had to work. Figures that are not sums
// are those of the worst machine.
type Generator struct {
	// Bottleneck means that latencies include time spent waiting for the lab's own machines.
	Bottleneck bool   `json:"bottleneck"`
	Why        string `json:"why,omitempty"`
	// DeviceFsync is false if devices left their writes in the page cache, because very many shared one disk.
	DeviceFsync bool    `json:"device_fsync"`
	Machines    int     `json:"machines"`
	SeedingS    float64 `json:"seeding_s"`
	// EditsNotMade were given up because earlier ones took too long. They are not among the run's edits.
	EditsNotMade int `json:"edits_not_made"`
	// How late timers fired in the processes that hold devices.
	LateP99MS  float64 `json:"late_p99_ms"`
	LateMaxMS  float64 `json:"late_max_ms"`
	BusyShare  float64 `json:"busy_share"`
	SaturatedS int     `json:"saturated_s"`
	// ServerSaturatedS is SaturatedS for the machines that run only servers, whose work is the product's own.
	ServerSaturatedS int     `json:"server_saturated_s"`
	DeviceCPUSeconds float64 `json:"device_cpu_seconds"`
	DeviceRSSBytes   int     `json:"device_rss_bytes"`
}

// Write puts report.json and report.html in dir.
func (r *Report) Write(dir string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	var html bytes.Buffer
	if err := errors.Join(r.HTML(&html), os.MkdirAll(dir, 0o750)); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, jsonFile), append(data, '\n'), 0o600),
		os.WriteFile(filepath.Join(dir, HTMLFile), html.Bytes(), 0o600))
}

// Remove deletes what Write put in dir, if anything.
func Remove(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, jsonFile)), os.RemoveAll(filepath.Join(dir, HTMLFile)))
}

// measure is one kind of wait.
type measure struct {
	Title string
	checker.Latency
}

// measures lists the kinds of wait that the run had.
func (r *Report) measures() (list []measure) {
	back, surely := "Path possibly back to current", r.PathSurelyBackToCurrent
	if reflect.DeepEqual(surely, r.PathBackToCurrent) { // every fault's end is known
		back, surely = "Path back to current", checker.Latency{}
	}
	for _, m := range []measure{
		{"Edit to peer", r.EditToPeer}, {"Edit to synced", r.EditToSynced}, {"Wake to current", r.WakeToCurrent},
		{"Wake to current, during the run", r.WakeInRunToCurrent}, {"Wake to current, at settling", r.WakeAtSettlingToCurrent},
		{back, r.PathBackToCurrent}, {"Path certainly back to current", surely}, {"Burst to peer", r.BurstToPeer},
		{"Attachment to peer", r.AttachmentToPeer}, {"Pairing", r.Pairing}, {"Due to saved", r.DueToSaved},
		{"Return to current", r.ReturnToCurrent}, {"Removal to peer", r.RemovalToPeer},
		{"Relays back to connected", r.RelayBackToConnected}, {"Mailboxes back to connected", r.MailboxBackToConnected},
	} {
		if m.N > 0 {
			list = append(list, m)
		}
		if m.WithoutPath != nil {
			list = append(list, measure{m.Title + ", across a time with no possible path", *m.WithoutPath})
		}
	}
	return list
}

// phaseMeasures lists the waits of each phase.
func (r *Report) phaseMeasures() (list []measure) {
	for _, p := range r.Phases {
		when := fmt.Sprintf("%.0f to %.0f s", p.FromS, p.UntilS)
		if len(p.Down) > 0 {
			when += ", no " + strings.Join(p.Down, " or ")
		}
		for _, m := range []measure{
			{"edit to peer", p.EditToPeer}, {"path back to current", p.PathBackToCurrent},
			{"relays back to connected", p.RelayBackToConnected}, {"mailboxes back to connected", p.MailboxBackToConnected},
		} {
			if m.N > 0 {
				list = append(list, measure{when + ": " + m.Title, m.Latency})
			}
		}
	}
	return list
}

// Passed reports whether the run had no violation.
func (r *Report) Passed() bool { return r.Report.Passed() && r.ViolationCount() == 0 }

// ViolationCount adds up the violations of all keys, and the wrong answers that honest servers gave to light devices.
func (r *Report) ViolationCount() (n int) {
	if r.Light != nil {
		n = r.Light.Counts[light.Wrong]
	}
	for _, count := range r.Violations {
		n += count
	}
	return n
}

// CutOffInBrief names the vaults that were cut off the longest.
func (r *Report) CutOffInBrief() string {
	named := nameFirst(r.CutOff, func(c checker.CutOff) string { return fmt.Sprintf("vault %d for %.0f s", c.Vault, c.LongestS) })
	return fmt.Sprintf("%d of %d vaults had devices online together with no path for over 30 s: %s", len(r.CutOff), r.Vaults, named)
}

// StrandedInBrief names the vaults whose wakes were most often in vain.
func (r *Report) StrandedInBrief() string {
	named := nameFirst(r.Stranded, func(s checker.Stranded) string { return fmt.Sprintf("vault %d (%d, %d)", s.Vault, s.Wakes, s.Honest) })
	return fmt.Sprintf("%d of %d vaults had wakes in vain (how many, honest mailboxes of the first six): %s", len(r.Stranded), r.Vaults, named)
}

func nameFirst[T any](all []T, name func(T) string) string {
	const most = 10
	var named []string
	for _, one := range all[:min(len(all), most)] {
		named = append(named, name(one))
	}
	if len(all) > most {
		named = append(named, "and the rest in report.json")
	}
	return strings.Join(named, ", ")
}

// Summarize writes the main figures and the first violations.
func (r *Report) Summarize(w io.Writer) error {
	fmt.Fprintf(w, "%q: %d devices, %d servers, %d edits, %d undelivered\n", r.Name, r.Devices, r.Servers, r.Edits, r.Undelivered)
	if r.Workload != nil && r.Workload.Share > 0 {
		fmt.Fprintf(w, "it is %g%% of a larger event\n", 100*r.Workload.Share)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tsamples\tp50\tp99\tmax")
	for _, m := range append(r.measures(), r.phaseMeasures()...) {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", m.Title, m.N, millis(m.P50), millis(m.P99), millis(m.Max))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if r.Work.Steps > 0 {
		fmt.Fprintln(w, r.Work)
	}
	if r.Light != nil {
		fmt.Fprintf(w, "beside those %s real devices, %v\n%s\n", count(r.Devices), r.Light, strings.Join(r.ServersInBrief(), "\n"))
	}
	if err := r.Time.summarize(w); err != nil {
		return err
	}
	if len(r.Liars) > 0 {
		fmt.Fprintln(w, "lies:", r.LiesInBrief())
	}
	if r.VaultsInFull < r.Vaults {
		fmt.Fprintf(w, "%d of %d vaults were recorded in full, and the rest in brief\n", r.VaultsInFull, r.Vaults)
	}
	if c := r.Clocks; c != nil {
		fmt.Fprintf(w, "clocks were up to %s from the first machine's; once corrected, they are held to %s\n", millis(c.SpreadMS), millis(c.ToleranceMS))
	}
	for _, gap := range r.Gaps {
		fmt.Fprintln(w, "not judged:", gap)
	}
	if !r.Generator.DeviceFsync {
		fmt.Fprintln(w, "devices did not fsync, so latencies leave that out; --fsync turns it on")
	}
	if r.Generator.Bottleneck {
		fmt.Fprintln(w, "the load generator was a bottleneck:", r.Generator.Why)
	}
	const examples = 3
	shown := map[string]int{}
	for _, v := range r.Explained {
		if shown[v.Key]++; shown[v.Key] <= examples {
			fmt.Fprintf(w, "%s (%d in all) at %.3f s, vault %d, device %d: %s\n", v.Key, r.Violations[v.Key], v.AtS, v.Vault, v.Device, v.What)
		}
	}
	if len(r.CutOff) > 0 {
		fmt.Fprintln(w, "cut off:", r.CutOffInBrief())
	}
	if len(r.Stranded) > 0 {
		fmt.Fprintln(w, "cut off:", r.StrandedInBrief())
	}
	if r.Passed() {
		fmt.Fprintln(w, "no violation")
	}
	return nil
}
