package describe

import (
	"strings"
	"testing"

	"keystead.example/keystead"
)

// Each trouble is added to those before it, and must then lead.
func TestTheGravestTroubleIsTheVerdict(t *testing.T) {
	s := keystead.Status{Standing: keystead.Paired, Devices: []keystead.Device{{Self: true, State: keystead.Paired}, {State: keystead.Paired}}}
	var b Besides
	for _, step := range []struct {
		add  func()
		want string
	}{
		{func() {}, "ok: "},
		{func() { s.Warnings = make([]keystead.Finding, 1) }, "attention: something"},
		{func() { s.MissingChunks = 1 }, "waiting: some attachments"},
		{func() { s.BackupTrouble = "full" }, "attention: backups"},
		{func() { s.Conflicts = 2 }, "attention: 2 records in conflict"},
		{func() { b.Notices = true }, "attention: a notice"},
		{func() { s.Unconfirmed = make([]keystead.UnconfirmedRemoval, 1) }, "attention: a change of devices"},
		{func() {
			s.Devices = append(s.Devices, keystead.Device{State: keystead.Removed, Pending: []string{"b"}})
		}, "waiting: not every device"},
		{func() { s.LocalOnly = 1 }, "waiting: 1 edit saved here"},
		{func() { s.Devices = s.Devices[:1] }, "attention: no other device"},
		{func() { s.Doubts = make(keystead.Doubts, 1) }, "attention: what this device shows"},
		{func() { s.Standing = keystead.Removed }, "attention: this device is removed"},
		{func() { b.CheckFailed = true }, "FAILING: the check"},
		{func() { s.Fault = "disk" }, "FAILING: this device"},
		{func() { s.Alarms = make([]keystead.Finding, 1) }, "ALARM: 1 alarm"},
	} {
		if step.add(); !strings.HasPrefix(Verdict(s, b), step.want) {
			t.Errorf("got %q, want %q", Verdict(s, b), step.want)
		}
	}
}
