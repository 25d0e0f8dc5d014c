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
	"text/tabwriter"

	"keystead.example/keystead/lab/checker"
	"keystead.example/keystead/lab/workload"
)

// HTMLFile is the page's name in a report's folder.
const HTMLFile = "report.html"

const jsonFile = "report.json"

// Report is the contents of report.json.
type Report struct {
	*checker.Report
	// Liars stands in for the checker's shorter account of them.
	Liars     []Liar             `json:"liars"`
	Generator Generator          `json:"generator"`
	Workload  *workload.Workload `json:"workload"`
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
	// How late timers fired in the processes that hold devices, rounded up to a power of two.
	LateP99MS        float64 `json:"late_p99_ms"`
	LateMaxMS        float64 `json:"late_max_ms"`
	BusyShare        float64 `json:"busy_share"`
	SaturatedS       int     `json:"saturated_s"`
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
	} {
		if m.N > 0 {
			list = append(list, m)
		}
	}
	return list
}

// ViolationCount adds up the violations of all keys.
func (r *Report) ViolationCount() (n int) {
	for _, count := range r.Violations {
		n += count
	}
	return n
}

// Summarize writes the main figures and the first violations.
func (r *Report) Summarize(w io.Writer) error {
	fmt.Fprintf(w, "%q: %d devices, %d servers, %d edits, %d undelivered\n", r.Name, r.Devices, r.Servers, r.Edits, r.Undelivered)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tsamples\tp50\tp99\tmax")
	for _, m := range r.measures() {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", m.Title, m.N, millis(m.P50), millis(m.P99), millis(m.Max))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if len(r.Liars) > 0 {
		fmt.Fprintln(w, "lies:", r.LiesInBrief())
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
	if r.Passed() {
		fmt.Fprintln(w, "no violation")
	}
	return nil
}
