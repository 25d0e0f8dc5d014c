package demo

import (
	"os"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/child"
)

func TestMain(m *testing.M) {
	child.Main(Roles()...)
	m.Run()
}

func TestDemo(t *testing.T) {
	testrun.Long(t)
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	var out strings.Builder
	if err := Run(t.Context(), &out); err != nil || !strings.Contains(out.String(), "One head") {
		t.Fatalf("%v\n%s", err, &out)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}

func TestLedgerNoticesLoss(t *testing.T) {
	for name, damage := range map[string]func(*ledger, []keystead.Entry) []keystead.Entry{
		"record": func(_ *ledger, e []keystead.Entry) []keystead.Entry { return e[1:] },
		"value":  func(_ *ledger, e []keystead.Entry) []keystead.Entry { e[7].Fields["password"] = "old"; return e },
		"file":   func(_ *ledger, e []keystead.Entry) []keystead.Entry { e[0].Files[0].Data = nil; return e },
		"conflict": func(l *ledger, e []keystead.Entry) []keystead.Entry {
			l.records["bank"].fields["password"]["phone"] = "concurrent"
			return e
		},
	} {
		var l ledger
		entries := l.seed()
		if err := l.check(entries, nil); err != nil {
			t.Fatal(err)
		}
		if l.check(damage(&l, entries), nil) == nil {
			t.Errorf("a lost %s went unnoticed", name)
		}
	}
}
