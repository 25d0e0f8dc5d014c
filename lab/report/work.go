package report

import "fmt"

// Work is what the devices and servers did from FromS until the run had settled, for each device. It begins
// when devices last came back from being offline together, or else with the run. Counts vary less between machines than times.
type Work struct {
	FromS float64 `json:"from_s"`
	// DeviceMS is processor time, without LabMS.
	DeviceMS float64 `json:"device_ms"`
	ServerMS float64 `json:"server_ms"`
	// LabMS is what the lab spent in the devices' processes on unlocking vaults for its edits, and on watching them.
	// Collecting its garbage and writing its record stay in DeviceMS.
	LabMS float64 `json:"lab_ms"`

	Steps float64 `json:"steps"`
	// EmptySteps neither wrote nor sent.
	EmptySteps float64 `json:"empty_steps"`
	Commits    float64 `json:"commits"`
	Sent       float64 `json:"messages_sent"`
	Sealed     float64 `json:"envelopes_sealed"`
	Opened     float64 `json:"envelopes_opened"`
	Signed     float64 `json:"signatures_made"`
	Checked    float64 `json:"signatures_checked"`
}

func (w Work) String() string {
	return fmt.Sprintf("from %.0f s on, each device cost %.1f ms of its own, %.1f of servers and %.1f of the lab: "+
		"%.1f steps (%.1f empty), %.1f commits, %.1f messages sent, %.1f envelopes sealed and %.1f opened, %.1f signatures made and %.1f checked",
		w.FromS, w.DeviceMS, w.ServerMS, w.LabMS, w.Steps, w.EmptySteps, w.Commits, w.Sent, w.Sealed, w.Opened, w.Signed, w.Checked)
}
