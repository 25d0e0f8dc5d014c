package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/scripts"
)

func TestUpgradesInMidRepairLoseNothing(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	givenUp := 0
	for seed := range uint64(12) {
		r := Run(t.Context(), scripts.WithUpgradeMidway(scripts.Tangles(seed)), seed, nil)
		if givenUp += r.Stats["holes given up"]; r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --tangles --midway --seed %d", r.Failure, seed)
		}
	}
	if givenUp == 0 {
		t.Error("no seed needed a repair")
	}
}

func TestSeedsPassAndReplay(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	digests := map[[32]byte]bool{}
	for seed := range uint64(12) {
		first, again := Run(t.Context(), scripts.Random(seed), seed, nil), Run(t.Context(), scripts.Random(seed), seed, nil)
		if first.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --seed %d", first.Failure, seed)
		}
		if first.Digest != again.Digest || digests[first.Digest] {
			t.Errorf("seed %d does not determine the bytes stored and sent", seed)
		}
		digests[first.Digest] = true
	}
}

func TestDigestsComeInAFixedOrder(t *testing.T) {
	t.Parallel()
	const file = "scenarios/conflict.txt"
	var got, want strings.Builder
	cmd := Command()
	cmd.SetArgs([]string{"--digests", "--seeds=4", file})
	cmd.SetOut(&got)
	if err := cmd.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	for seed := uint64(1); seed <= 4; seed++ {
		digest := Run(t.Context(), string(env.Must(os.ReadFile(file))), seed, nil).Digest
		fmt.Fprintf(&want, "%s, seed %d %x\n", file, seed, digest[:16])
	}
	if got.String() != want.String() {
		t.Errorf("got\n%swant\n%s", &got, &want)
	}
}

func TestRunningCopiesConverge(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for seed := range uint64(6) {
		if r := Run(t.Context(), scripts.Copies(seed), seed, nil); r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --copies --seed %d", r.Failure, seed)
		}
	}
}

func TestThievesGainNothingAfterTheirRemoval(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for seed := range uint64(20) {
		if r := Run(t.Context(), scripts.Thieves(seed), seed, nil); r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --thieves --seed %d", r.Failure, seed)
		}
	}
}

func TestUpgradesLoseNothing(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	upgrades := 0
	for seed := range uint64(12) {
		r := Run(t.Context(), UpgradeScript(seed), seed, nil)
		if upgrades += r.Stats["upgrades"]; r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --upgrades --seed %d", r.Failure, seed)
		}
	}
	if upgrades < 12 {
		t.Errorf("only %d devices were upgraded", upgrades)
	}
}

func TestFalseStatementsCostNoEdit(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	lies, err := parseLies([]string{"statements"})
	if err != nil {
		t.Fatal(err)
	}
	lied := 0
	for seed := range uint64(20) {
		r := Run(t.Context(), scripts.Traitor(seed, lies), seed, nil)
		lied += r.Stats["lies by members: echo"] + r.Stats["lies by members: future"]
		if r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --traitor statements --seed %d", r.Failure, seed)
		}
	}
	if lied == 0 {
		t.Error("no lie was told that could raise an alarm")
	}
}

func TestEveryShortOrderOfMembershipChanges(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	var report strings.Builder
	b := newBatch(t.Context(), &report)
	exhaust(b, order{first: 3, most: 4}, 2)
	if err := b.finish(true); err != nil || b.stats["revisions: remove"] == 0 {
		t.Errorf("%v\n%s", err, &report)
	}
}

func TestShrinkKeepsOnlyWhatFails(t *testing.T) {
	script := "vault A B\nset A bank one\nset B mail two\nwait 1s\nset B shop three\nexpect B value shop four\nsettle\n"
	got, err := Shrink(t.Context(), script, 1, time.Hour)
	if _, got, _ := strings.Cut(got, "\n"); err != nil || got != "vault A B\nexpect B value shop four\n" {
		t.Errorf("%v: shrunk to:\n%s", err, got)
	}
}

func TestRunsEndWithTheirContextOrBudget(t *testing.T) {
	const endless = "vault A B\nwait 100000d\n"
	if r := newWorld(t.Context(), 1, 1000, nil).run(endless); r.Failure == nil || r.Failure.Check != env.TooLong {
		t.Errorf("past its budget: %v", r.Failure)
	}
	if got, err := Shrink(t.Context(), endless, 1, time.Millisecond); err == nil || got != endless {
		t.Errorf("past its time: %q, %v", got, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, args := range [][]string{{"--seeds=1000000"}, {"--seed=1", "--shrink"}, {"membership", "--depth=9"}} {
		cmd := Command()
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		if err := cmd.ExecuteContext(ctx); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: %v", args, err)
		}
	}
}

func TestBadScriptsAreRefused(t *testing.T) {
	for _, script := range []string{"jump", "set A bank", "settle", "vault A\nset B bank", "vault A\nwait soon", "vault A\ndown r9", "vault A\nexpect A joy",
		"vault A B\nbetray B flattery", "vault A B\nbetray B echo\nsettle"} {
		if r := Run(t.Context(), script, 1, nil); r.Failure == nil || r.Failure.Check == "panic" {
			t.Errorf("%q: %v", script, r.Failure)
		}
	}
}

func TestRandomScriptsTryEveryForgery(t *testing.T) {
	if all := slices.Sorted(maps.Keys(forgeries)); !slices.Equal(all, scripts.Forgeries) {
		t.Errorf("scripts have %q of %q", scripts.Forgeries, all)
	}
}
