package replicatest

import (
	"slices"

	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/status"
)

// OpenFinding returns the ID of the open finding with a detail, if there is one.
func (d *Device) OpenFinding(detail string) string {
	all := d.Findings.Newest()
	if i := slices.IndexFunc(all, func(f findings.Finding) bool { return f.Detail == detail && !f.Resolved && !f.Acknowledged }); i >= 0 {
		return all[i].ID
	}
	return ""
}

func (d *Device) Acknowledges(detail string) {
	d.World.Helper()
	d.World.OK(d.Acknowledge(d.OpenFinding(detail)))
	d.Step()
}

func (d *Device) Doubts(reason status.Reason) bool {
	return slices.ContainsFunc(d.Reporter.Lacks(), func(l status.Lack) bool { return l.Reason == reason })
}
