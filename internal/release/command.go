// A browser has no command line, and would have to download cobra.

//go:build !js

package release

import (
	"fmt"

	"github.com/spf13/cobra"
)

// Command returns the version command of a program that has no other form of output.
func Command() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), Line(cmd.Root().Name())) },
	}
}
