package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/lab/checker"
)

func write(t *testing.T, verdict *checker.Report) (page string, fields map[string]any) {
	t.Helper()
	dir := t.TempDir()
	if err := (&Report{Report: verdict, Liars: Explain(verdict.Liars, nil), Generator: Generator{Bottleneck: true, Why: "busy"}}).Write(dir); err != nil {
		t.Fatal(err)
	}
	html, _ := os.ReadFile(filepath.Join(dir, "report.html"))
	data, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	if err := json.Unmarshal(data, &fields); err != nil {
		t.Fatal(err)
	}
	for _, bad := range []string{"NaN", "Inf", "ZgotmplZ", "<script"} {
		if strings.Contains(string(html), bad) {
			t.Errorf("the page contains %s", bad)
		}
	}
	return string(html), fields
}

func TestEmptyRunHasEveryKey(t *testing.T) {
	_, fields := write(t, &checker.Report{})
	for key := range strings.FieldsSeq(`devices servers edits violations edit_to_peer_ms edit_to_synced_ms wake_to_current_ms
		path_back_to_current_ms undelivered unreachable_share bytes_per_edit bytes_per_empty_wake catch_up_bytes_over_missing
		max_statement_bytes max_anti_rollback_bytes forks relay mailbox generator`) {
		if _, ok := fields[key]; !ok {
			t.Errorf("report.json lacks %s", key)
		}
	}
}

func TestPageShowsLiarsAndKeepsTextAsText(t *testing.T) {
	page, _ := write(t, &checker.Report{
		Name: "<script>alert(1)</script>", DurationS: 60, Violations: map[string]int{checker.NoLoss: 1234},
		Explained:  []checker.Violation{{Key: checker.NoLoss, What: "<script>"}},
		EditToPeer: checker.Latency{N: 1, P50: 2, P99: 2, Max: 2, Curve: []checker.Point{{Share: 1, MS: 2}}},
		Timeline:   []checker.Moment{{AtS: 1, Deliveries: 1, Max: 2}, {AtS: 2}},
		Faults:     []checker.Episode{{Kind: "kill", Target: "relay", Count: 3, FromS: 5, UntilS: 9}},
		Liars:      []checker.Liar{{Server: 7, Role: "mailbox", Behaviour: "stale", UntilS: 60, Caught: []checker.Catch{{How: "server-fault", AtS: 12.5, Device: 3}}}},
	})
	for _, want := range []string{"Violations: 1,234", "mailbox 7", "Proved (server-fault) at 12.50 s by device 3", "relay: kill × 3", "was a bottleneck",
		"did not fsync", "--fsync"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestTheSummaryNamesVaultsThatWereCutOff(t *testing.T) {
	var out strings.Builder
	r := &Report{Report: &checker.Report{Vaults: 60, CutOff: []checker.CutOff{{Vault: 7, LongestS: 95}}}}
	if err := r.Summarize(&out); err != nil || !strings.Contains(out.String(), "cut off: 1 of 60 vaults") || !strings.Contains(out.String(), "vault 7 for 95 s") {
		t.Errorf("%v: %s", err, &out)
	}
}
