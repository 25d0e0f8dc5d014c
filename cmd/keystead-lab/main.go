// Command keystead-lab shows, loads and attacks Keystead: a demo, fleet runs
// with lying servers and an independent checker, and load tools for one server.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/release"
	"keystead.example/keystead/lab/bench"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/demo"
	"keystead.example/keystead/lab/fleet"
	"keystead.example/keystead/lab/link"
	"keystead.example/keystead/lab/mailload"
	"keystead.example/keystead/lab/pool"
	"keystead.example/keystead/lab/promises"
	"keystead.example/keystead/lab/relayload"
	"keystead.example/keystead/lab/shareload"
	"keystead.example/keystead/lab/sim"
	"keystead.example/keystead/lab/storm"
)

func main() {
	child.Main(slices.Concat(fleet.Roles(), demo.Roles(), bench.Roles(), storm.Roles(), []child.Role{pool.Role})...)
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	err := command().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}

func command() *cobra.Command {
	root := &cobra.Command{
		Use: "keystead-lab", Short: "Show, load and attack Keystead", Version: release.Build(),
		SilenceUsage: true, SilenceErrors: true,
	}
	root.AddCommand(&cobra.Command{
		Use: "demo", Short: "Show five devices keeping one vault identical through faults", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return demo.Run(cmd.Context(), cmd.OutOrStdout()) },
	}, runCommand(), randomCommand(), shareCommand(), mergeCommand(), traceCommand(),
		sim.Command(), bench.Command(), link.Command(), relayload.Command(), mailload.Command(), shareload.Command(), storm.Command(), promises.Command(), pool.Command(), release.Command())
	return root
}
