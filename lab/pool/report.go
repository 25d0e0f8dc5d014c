package pool

import (
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

func (r *run) violated(format string, args ...any) {
	r.say("VIOLATION: "+format, args...)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.violations++
}

func (r *run) measured(what string, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.figures[what] = append(r.figures[what], took)
}

func (r *run) report() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nseconds until\tcount\tmedian\t99%\tmost")
	for _, what := range slices.Sorted(maps.Keys(r.figures)) {
		all := slices.Sorted(slices.Values(r.figures[what]))
		n := len(all)
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\n", what, n, all[n/2].Seconds(), all[n*99/100].Seconds(), all[n-1].Seconds())
	}
	if err := table.Flush(); err != nil || r.violations == 0 {
		return err
	}
	return fmt.Errorf("%d violations", r.violations)
}
