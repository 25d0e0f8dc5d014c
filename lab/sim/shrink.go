package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/lab/sim/env"
)

// spareEvents is room for a short script to grow: without a line, more may happen.
const spareEvents = 20_000

// Shrink drops lines of a script for as long as the same check still fails. If ctx ends or
// its time is up, it returns the shortest so far, with an error.
func Shrink(ctx context.Context, script string, seed uint64, limit time.Duration) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("%v have passed", limit))
	defer cancel()
	best := Run(ctx, script, seed, nil)
	if best.Failure == nil {
		return script, nil
	}
	if best.Failure.Check == env.Stopped {
		return script, fmt.Errorf("the script is not shrunk: %w", context.Cause(ctx))
	}
	// Dropping a line can let a storm tombstone for a simulated year, so no attempt gets much more work than the first.
	budget := min(2*best.events+spareEvents, maxEvents)
	lines := slices.Collect(strings.Lines(script))[:best.Failure.Line]
	var err error
	for size, before := 8, 0; err == nil && (size > 1 || len(lines) != before); size = max(size/2, 1) {
		if size == 1 {
			before = len(lines)
		}
		for i := len(lines) - size; i >= 0 && err == nil; i -= size {
			if i+size > len(lines) {
				continue
			}
			fewer := slices.Delete(slices.Clone(lines), i, i+size)
			if r := newWorld(ctx, seed, budget, nil).run(strings.Join(fewer, "")); r.Failure != nil && r.Failure.Check == best.Failure.Check {
				lines, best = fewer[:r.Failure.Line], r
			}
			if ctx.Err() != nil {
				err = fmt.Errorf("the script may shrink further: %w", context.Cause(ctx))
			}
		}
	}
	return fmt.Sprintf("# seed %d: %s: %.200q\n%s", seed, best.Failure.Check, best.Failure.Detail, strings.Join(lines, "")), err
}
