package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/lab/fleet"
	"keystead.example/keystead/lab/report"
	"keystead.example/keystead/lab/workload"
)

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func shareFlags(cmd *cobra.Command, s *fleet.Share) {
	f := cmd.Flags()
	f.StringVar(&s.Out, "out", "", "`folder` for the results")
	f.StringVar(&s.Data, "data", "", "`folder` for the stores of devices and servers during the run (default: --out)")
	f.IntVar(&s.Port, "port", fleet.DefaultPort, "first `port` for servers and direct links")
	f.BoolVar(&s.KeepData, "keep-data", false, "leave the stores in place afterwards")
	f.BoolVar(&s.Force, "force", false, "run even if the machine seems too small")
	f.BoolVar(&s.Profile, "profile", false, "write profiles of the devices and servers under --out")
	require(cmd, "out")
}

func runCommand() *cobra.Command {
	var s fleet.Share
	cmd := &cobra.Command{
		Use: "run FILE --out DIR", Short: "Run a workload on this machine and judge it", Args: cobra.ExactArgs(1),
		Example: "  keystead-lab run lab/workloads/small.json --out results",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if s.Workload, err = workload.Load(args[0]); err != nil {
				return err
			}
			if err := s.Run(cmd.Context(), cmd.ErrOrStderr()); err != nil {
				return err
			}
			return judge(cmd, s.Records(), s.Out, nil, 0)
		},
	}
	shareFlags(cmd, &s)
	cmd.Flags().BoolVar(&s.Fsync, "fsync", false, "have devices fsync even if over 500 share the disk")
	return cmd
}

func shareCommand() *cobra.Command {
	var s fleet.Share
	var hosts, start string
	cmd := &cobra.Command{
		Use: "share FILE --hosts FILE --index N --start TIME --out DIR", Args: cobra.ExactArgs(1),
		Short: "Run this machine's share of a workload that is spread over many",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if s.Workload, err = workload.Load(args[0]); err != nil {
				return err
			}
			names, err := os.ReadFile(hosts)
			if err != nil {
				return err
			}
			if s.Hosts = strings.Fields(string(names)); len(s.Hosts) == 0 {
				return fmt.Errorf("%s names no host", hosts)
			}
			if s.Start, err = parseTime(start); err != nil {
				return err
			}
			return s.Run(cmd.Context(), cmd.ErrOrStderr())
		},
	}
	shareFlags(cmd, &s)
	f := cmd.Flags()
	f.StringVar(&hosts, "hosts", "", "`file` with the name or address of each machine, one to a line")
	f.IntVar(&s.Index, "index", 0, "this machine's line in that file, from 0")
	f.IntVar(&s.ServerHosts, "server-hosts", 0, "how many machines, from the first, run servers and no devices (default: all run both)")
	f.IntVar(&s.MailboxHosts, "mailbox-hosts", 0, "how many of those, from the last, run the mailboxes and no relays (default: all run both)")
	f.BoolVar(&s.WholeVaults, "whole-vaults", false, "keep each vault's devices on one machine, which seeds faster")
	f.StringVar(&start, "start", "", "the run's start `time`, in RFC 3339 or seconds since 1970; leave time to seed")
	f.BoolVar(&s.Resume, "resume", false, "carry on after this machine crashed or lost power")
	require(cmd, "hosts", "index", "start")
	return cmd
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, errors.New("--start must be like 2030-01-02T15:04:05Z, or whole seconds since 1970")
	}
	return t, nil
}

func mergeCommand() *cobra.Command {
	var out, faultFile string
	var tolerance time.Duration
	cmd := &cobra.Command{
		Use: "merge RECORDS --out DIR", Short: "Judge the records of all shares, found at any depth under a folder", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var faults []fleet.Outside
			if faultFile != "" {
				if faults, err = fleet.LoadOutside(faultFile); err != nil {
					return err
				}
			}
			return judge(cmd, args[0], out, faults, tolerance)
		},
	}
	f := cmd.Flags()
	f.StringVar(&out, "out", "", "`folder` for the report")
	f.StringVar(&faultFile, "faults", "", "JSON `file` of the faults that struck whole machines")
	f.DurationVar(&tolerance, "tolerance", 0, "the most by which two machines' clocks differ once corrected (default: as measured)")
	require(cmd, "out")
	return cmd
}

func traceCommand() *cobra.Command {
	var vault int
	cmd := &cobra.Command{
		Use: "trace RECORDS --vault N", Short: "Print what happened to one vault, to explain a violation", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return fleet.Trace(cmd.OutOrStdout(), args[0], vault) },
	}
	cmd.Flags().IntVar(&vault, "vault", 0, "the vault's `number`, as the report gives it")
	require(cmd, "vault")
	return cmd
}

func judge(cmd *cobra.Command, records, out string, faults []fleet.Outside, tolerance time.Duration) error {
	r, err := fleet.Merge(records, faults, tolerance)
	if err != nil {
		return err
	}
	if err := errors.Join(r.Write(out), r.Summarize(cmd.OutOrStdout())); err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "report:", filepath.Join(out, report.HTMLFile))
	if !r.Passed() {
		return fmt.Errorf("the run had %d violations", r.ViolationCount())
	}
	return nil
}
