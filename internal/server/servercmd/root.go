package servercmd

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/release"
)

// Main runs keystead-server and returns its exit code: 1 for an error, and 2
// for wrong usage.
func Main() int {
	root := &cobra.Command{
		Use:           "keystead-server",
		Short:         "Relays and mailboxes for Keystead, which carry sealed data that they cannot read",
		Version:       release.Build(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(ServeCommand(wire.Relay, nil), ServeCommand(wire.Mailbox, nil), bothCommand(), clusterCommand(), PoolCommand(nil), listCommand(), release.Command())
	understood := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmd.ValidateRequiredFlags()
		understood = err == nil
		return err
	}
	cmd, err := root.ExecuteC()
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "error:", err)
	if understood {
		return 1
	}
	fmt.Fprintf(os.Stderr, "hint: see %s --help\n", cmd.CommandPath())
	return 2
}

func showHelp(cmd *cobra.Command, _ []string) error { return cmd.Help() }
