package wording

import (
	"regexp"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
)

// A name is its owner's text, or a thief's, and the owner pastes what stands between backquotes.
func TestEveryFindingHasWordsAndNoNameInItsCommands(t *testing.T) {
	const name = `"$(reboot)"`
	commands := regexp.MustCompile("`[^`]*`|^keystead .*")
	for kind, details := range map[findings.Kind][]string{
		findings.Diverged: {""}, findings.Equivocation: {""}, findings.ServerFault: {""}, findings.ServerReset: {"", "again"},
		findings.ServerRefusal: {"full"}, findings.Stale: {""}, findings.Outdated: {""}, findings.Disputed: {""},
		findings.CutEdit: {""}, findings.Restored: {""}, findings.Unpaired: {"", findings.Recovered},
		findings.Contested:  {"", findings.ErasedEarly, findings.CrossedRolls, findings.LateKeep, findings.PastCut, findings.FalseKeep},
		findings.Membership: {"admit", "approve", "remove", "keep", "servers", findings.Rolled},
	} {
		for _, detail := range details {
			what, safe, next := wording(findings.Finding{Kind: kind, Detail: detail, Devices: []format.DeviceID{{1}, {2}}}, name, name)
			if what == "" || safe == "" || next == "" && kind.Severity() > findings.Info {
				t.Errorf("%s %s: %q, %q, %q", kind, detail, what, safe, next)
			}
			if strings.Contains(strings.Join(commands.FindAllString(next, -1), ""), name) {
				t.Errorf("%s %s: %s", kind, detail, next)
			}
		}
	}
}

func TestAHandOverSaysWhatIsHeld(t *testing.T) {
	h := HandOver{[]Brought{{Device: "a", Edits: 1}, {Device: "b", Edits: 2, Held: 2}, {Device: "c", Edits: 3, Held: 1}}}
	if got, want := h.String(), `1 edit by "a" (applied), 2 edits by "b" (held), 3 edits by "c" (1 held)`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
