package sim

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestScenarios(t *testing.T) {
	files, err := filepath.Glob("scenarios/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no scenarios: %v", err)
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if r := Run(string(script), 1, nil); r.Failure != nil {
				t.Errorf("%v\nreplay: keystead-lab sim --seed 1 lab/sim/%s", r.Failure, file)
			}
		})
	}
}

func TestSeedsPassAndReplay(t *testing.T) {
	t.Parallel()
	digests := map[[32]byte]bool{}
	for seed := range uint64(12) {
		first, again := Run(Script(seed), seed, nil), Run(Script(seed), seed, nil)
		if first.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --seed %d", first.Failure, seed)
		}
		if first.Digest != again.Digest || digests[first.Digest] {
			t.Errorf("seed %d does not determine the bytes stored and sent", seed)
		}
		digests[first.Digest] = true
	}
}

func TestEveryShortOrderOfMembershipChanges(t *testing.T) {
	t.Parallel()
	var report strings.Builder
	b := newBatch(&report)
	exhaust(b, order{first: 3, most: 4}, 2)
	if err := b.finish(true); err != nil || b.stats["revisions: remove"] == 0 {
		t.Errorf("%v\n%s", err, &report)
	}
}

func TestShrinkKeepsOnlyWhatFails(t *testing.T) {
	script := "vault A B\nset A bank one\nset B mail two\nwait 1s\nset B shop three\nexpect B value shop four\nsettle\n"
	if _, got, _ := strings.Cut(Shrink(script, 1), "\n"); got != "vault A B\nexpect B value shop four\n" {
		t.Errorf("shrunk to:\n%s", got)
	}
}

func TestBadScriptsAreRefused(t *testing.T) {
	for _, script := range []string{"jump", "set A bank", "settle", "vault A\nset B bank", "vault A\nwait soon", "vault A\ndown r9", "vault A\nexpect A joy"} {
		if r := Run(script, 1, nil); r.Failure == nil || r.Failure.Check == "panic" {
			t.Errorf("%q: %v", script, r.Failure)
		}
	}
}
