package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// everyday are the commands that `--help` shows, in the order in which a newcomer needs them.
var everyday = []string{"init", "import", "invite", "join", "daemon", "unlock", "ui", "browser", "add", "get", "search", "edit", "sync", "status", "recover"}

// shortenHelp leaves the other commands to `help all`. They are not marked hidden, which would also keep them from completion.
func shortenHelp(root *cobra.Command) {
	whole := root.HelpFunc()
	root.SetHelpFunc(func(cmd *cobra.Command, args []string) {
		if cmd != root {
			whole(cmd, args)
			return
		}
		var text strings.Builder
		fmt.Fprintf(&text, "%s\n\nUsage:\n  keystead [command]\n\nEveryday commands:\n", root.Short)
		for _, name := range everyday {
			found, _, _ := root.Find([]string{name})
			fmt.Fprintf(&text, "  %-8s %s\n", name, found.Short)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s\nFlags:\n%s\n`keystead help all` lists every command, and `keystead help COMMAND` explains one.\n",
			&text, root.LocalFlags().FlagUsages())
	})
	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"})
	topic := help.Run
	help.Use, help.Short = "help [all | COMMAND]", "List all commands, or explain one"
	help.Run = func(cmd *cobra.Command, args []string) {
		if slices.Equal(args, []string{"all"}) {
			whole(root, nil)
		} else {
			topic(cmd, args)
		}
	}
}
