package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// rules lists, for each rule of the exchange, a change that takes it out and the scenario that then fails.
var rules = []struct{ scenario, file, old, new string }{
	{"download-in-short-wakes", "schedule/download.go", "		s.partial().Save()\n", ""},
	{"upload-in-short-wakes", "exchange/deposit.go", "b.held[p.Part] = int(p.Size)\n", "b.held[p.Part] = 0\n"},
	{"transfer-changes-path", "schedule/download.go", "		s.partial().Save()\n", ""},
	{"password-passes-attachment", "schedule/pace.go", "return p.window\n", "return tuning.maxWindow\n"},
	{"attachment-goes-up-once", "schedule/serve.go", "return s.readerRate >", "return true || s.readerRate >"},
	{"backlog-goes-up-once", "schedule/serve.go", "return s.readerRate >", "return true || s.readerRate >"},
	{"attachment-moves-on-at-each-wake", "schedule/deposit.go", " && lacks(b) > 0\n", "\n"},
	{"holder-deposits-for-lost-author", "schedule/deposit.go", "leftToOthers := b.Covered() ||", "leftToOthers := !s.ownNews ||"},
	{"deposit-has-ancestors", "exchange/plan.go", "			needs = append(needs, need{n, rank})\n", "if n.Local { needs = append(needs, need{n, rank}) }\n"},
	{"acknowledgement-waits-in-mailbox", "schedule/deposit.go", "(s.absent(p) || s.passed(p.unconfirmedAt))", "s.absent(p)"},
	{"statement-voids-word", "schedule/observer.go", "	s.x.Unspare(known)\n", ""},
	{"another-takes-over-calling", "schedule/call.go", "s.now + tuning.awayGap + tuning.callSlack\n", "s.now + tuning.beacon\n"},
	{"both-relays-silent", "schedule/call.go", "		s.repeatByMailbox(lost)\n", ""},
	{"unanswered-reads", "exchange/mailbox.go", "	b.releaseAwaited()\n", ""},
	{"removal-ahead-of-admission", "replica/retired.go", "return len(all) > len(ofMembers) &&", "return false &&"},
	{"receipt-survives-crash", "schedule/deposit.go", "		write.Receipts = s.receipts()\n", ""},
}

// TestPlantedRules requires that each rule's text is where the list says, and with -plant that its scenario fails without it.
func TestPlantedRules(t *testing.T) {
	for _, rule := range rules {
		t.Run(rule.scenario, func(t *testing.T) {
			t.Parallel()
			file := must(filepath.Abs(filepath.Join("../../internal", rule.file)))
			source := string(must(os.ReadFile(file)))
			if strings.Count(source, rule.old) != 1 {
				t.Fatalf("%s does not have %q exactly once", rule.file, rule.old)
			}
			if !*plant {
				return
			}
			changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
			files := map[string][]byte{
				changed: []byte(strings.Replace(source, rule.old, rule.new, 1)),
				overlay: must(json.Marshal(map[string]any{"Replace": map[string]string{file: changed}})),
			}
			for name, data := range files {
				if err := os.WriteFile(name, data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			run := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlay, "../../cmd/keystead-lab",
				"sim", "--seeds", "3", "scenarios/"+rule.scenario+".txt")
			if output, _ := run.CombinedOutput(); !strings.Contains(string(output), "FAIL scenarios/") {
				t.Errorf("the scenario does not need the rule:\n%.300s", output)
			}
		})
	}
}
