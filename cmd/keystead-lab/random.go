package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"keystead.example/keystead/lab/fleet"
	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/workload"
)

func randomCommand() *cobra.Command {
	var out string
	var first int64
	var seeds, parallel int
	cmd := &cobra.Command{
		Use: "random --seeds N --out DIR", Short: "Draw small workloads at random, and run and judge each", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seeds < 1 || parallel < 1 {
				return errors.New("--seeds and --parallel must be at least 1")
			}
			var mu sync.Mutex
			failed := 0
			err := gauge.Each(cmd.Context(), seeds, parallel, func(i int) error {
				w := workload.Draw(first + int64(i))
				err := runDrawn(cmd.Context(), w, filepath.Join(out, w.Name))
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					failed++
					fmt.Fprintf(cmd.OutOrStdout(), "%s: %v\n", w.Name, err)
				}
				return cmd.Context().Err()
			})
			if err != nil {
				return err
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d workloads failed; each has a folder in %s", failed, seeds, out)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d workloads, no violation\n", seeds)
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&out, "out", "", "`folder` for each workload's file, report and records")
	f.IntVar(&seeds, "seeds", 100, "how many workloads to draw")
	f.Int64Var(&first, "first", 1, "the first `seed`")
	f.IntVar(&parallel, "parallel", 8, "how many to run at once")
	require(cmd, "out")
	return cmd
}

// runDrawn leaves the workload's file in dir, so that run can repeat it.
func runDrawn(ctx context.Context, w *workload.Workload, dir string) error {
	text, err := json.MarshalIndent(w, "", "  ")
	if err == nil {
		err = errors.Join(os.MkdirAll(dir, 0o750), os.WriteFile(filepath.Join(dir, "workload.json"), text, 0o600))
	}
	if err != nil {
		return err
	}
	share := fleet.Share{Workload: w, Out: dir}
	if err := share.Run(ctx, io.Discard); err != nil {
		return err
	}
	r, err := fleet.Merge(share.Records(), nil, 0)
	if err != nil {
		return err
	}
	if err := r.Write(dir); err != nil || r.Passed() {
		return err
	}
	first := r.Explained[0]
	return fmt.Errorf("%d violations, first %s at %.3f s in vault %d: %s", r.ViolationCount(), first.Key, first.AtS, first.Vault, first.What)
}
