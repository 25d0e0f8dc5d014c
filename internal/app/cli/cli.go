// Package cli is the keystead command: arguments, prompts and wording. What the
// commands do to a vault is in package ops.
//
// Standard output carries data alone. Everything meant for a person, prompts
// included, goes to standard error.
package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/browser"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/settings"
	"keystead.example/keystead/internal/app/cli/startup"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/release"
)

// app is one run of one command.
type app struct {
	ctx     context.Context // ends at an interrupt
	console *console.Console
	// out is printed once the vault has been let go of, so that a pager holds nobody up.
	out bytes.Buffer

	dirFlag  string
	json     bool
	settings settings.Settings
	name     string // of the command that is running
	flags    *pflag.FlagSet

	client          *daemon.Client // nil until the first call
	folder          string         // the client's
	role            daemon.Role
	passphrase      []byte
	passphraseGiven daemon.Moment
	// announced is set once this command has dealt with new findings.
	announced bool
	// askedOfRemovals is set by the command whose own job that is.
	askedOfRemovals bool
	// alarmsShown is set by commands whose own output has the alarms.
	alarmsShown bool
	// doubted has the warnings of doubt that were printed, and moveShown says that a move was among them.
	doubted   []string
	moveShown bool
}

// Main runs the command in os.Args and returns its exit code.
func Main(ctx context.Context) int {
	startup.HeadStart(os.Args[1:])
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	a := &app{ctx: ctx, console: console.New(ctx)}
	root := make(chan *cobra.Command, 1)
	go func() { root <- a.root() }() // while signals are set up, which waits for other threads

	a.console.StopOnSignal(stop)
	if err := daemon.ProtectMemory(); err != nil {
		console.Warn("cannot turn off core dumps: %v", err)
	}
	commands := <-root
	commands.SetArgs(browser.Arguments(os.Args[1:]))
	if len(os.Args) > 1 { // Cobra takes a start by Windows' Explorer for a double click, but that is also how `daemon install` starts it.
		cobra.MousetrapHelpText = ""
	}
	cmd, err := commands.ExecuteContextC(ctx)
	if err != nil && a.flags == nil { // the command line was refused before anything ran
		err = exit.Usagef("%w", err)
	}
	if err == nil && a.mayAskOfRemovals() {
		err = a.finish() // The command's own output comes first.
		a.askOfRemovals()
	}
	err = cmp.Or(err, a.finish())
	return a.report(cmd, cmp.Or(closeOutput(), err)) // Exit 7 would say that the output has been written.
}

// closeOutput closes stdout if that is a file, since a mounted cloud folder reports a failed write only then.
func closeOutput() error {
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return os.Stdout.Close()
	}
	return nil
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:           "keystead",
		Short:         "Keep a password vault identical on all your devices, trusting no server",
		Version:       release.Build(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().StringVar(&a.dirFlag, "dir", "", "this device's `folder` (default: $KEYSTEAD_DIR, or the platform's data folder)")
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print listings as JSON")
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	cobra.EnableCommandSorting = false
	group("Without a terminal", a.uiCmd(), a.webCmd())
	group("Devices", a.initCmd(), a.inviteCmd(), a.joinCmd(), a.devicesCmd(), a.passphraseCmd())
	group("Records", a.addCmd(), a.setCmd(), a.getCmd(), a.showCmd(), a.listing(a.lsCmd()), a.listing(a.searchCmd()), a.editCmd(), a.generateCmd(),
		a.totpCmd(), a.mvCmd(), a.rmCmd(), a.archiveCmd(), a.attachCmd(), a.attachmentCmd(), a.auditCmd())
	group("Earlier values", a.listing(a.historyCmd()), a.restoreCmd(), a.listing(a.conflictsCmd()), a.resolveCmd(), a.heldCmd(),
		a.listing(a.logCmd()), a.undoCmd(), a.trashCmd(), a.purgeCmd())
	group("Syncing", a.syncCmd(), a.statusCmd(), a.forksCmd(), a.doctorCmd(), a.bundleCmd(), a.serversCmd(),
		a.configCmd(), a.daemonCmd(), a.unlockCmd(), a.lockCmd())
	group("Recovery", a.paperKeyCmd(), a.backupCmd(), a.recoverCmd(), a.renewCmd())
	group("Other programs", a.importCmd(), a.exportCmd(), a.runCmd(), a.gitCredentialCmd(), a.browserCmd(), a.sshAgentCmd())
	root.AddCommand(a.versionCmd(), a.clearClipboardCmd())
	shortenHelp(root)
	return root
}

// command describes a command that takes from least to most arguments.
func (a *app) command(use, short string, least, most int, run func(args []string) error) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args: func(cmd *cobra.Command, args []string) error {
			switch {
			case len(args) > most && cmd.HasSubCommands():
				return fmt.Errorf("unknown command %q for %q", args[0], cmd.CommandPath())
			case len(args) < least || len(args) > most:
				// The arguments are not repeated: one may be a password.
				return fmt.Errorf("wrong number of arguments; usage: %s", cmd.UseLine())
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			a.name, a.flags = cmd.Name(), cmd.Flags()
			return run(args)
		},
	}
}

// many is the most arguments of a command that takes any number.
const many = 1 << 30

// parent describes a command that only holds others.
func (a *app) parent(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := a.command(use, short, 0, 0, func([]string) error { return exit.Usagef("%s needs a subcommand", use) })
	cmd.AddCommand(children...)
	return cmd
}

// call runs one operation on the vault.
func call[In, Out any](a *app, op ops.Op[In, Out], in In) (Out, error) {
	return stream(a, op, in, ops.Streams{})
}

// ask is call for an operation with no input.
func ask[Out any](a *app, op ops.Op[ops.None, Out]) (Out, error) {
	return call(a, op, ops.None{})
}

func stream[In, Out any](a *app, op ops.Op[In, Out], in In, s ops.Streams) (Out, error) {
	if err := a.attach(); err != nil {
		var none Out
		return none, err
	}
	out, err := op.Stream(a.ctx, a.client, in, s)
	if errors.Is(err, keystead.ErrPassphrase) {
		a.passphrase = nil // so that another try asks again
	}
	return out, err
}

// attach reaches the vault, through a daemon or by opening it.
func (a *app) attach() error {
	if a.client == nil {
		cfg, err := a.config()
		if err != nil {
			return err
		}
		a.client, a.folder = daemon.NewClient(cfg), cfg.Options.Dir
	}
	err := a.client.Attach(a.ctx)
	if errors.Is(err, keystead.ErrNoVault) {
		return exit.Reword(err, "no vault in %s", a.folder)
	}
	return err
}

// finish shows new findings, lets go of the vault and prints the output so far.
// A command calls it early if it is about to wait for something else.
func (a *app) finish() error {
	var err error
	if a.client != nil && a.client.Attached() {
		if !a.announced && a.ctx.Err() == nil {
			a.announced = true
			a.announce()
		}
		err = a.client.Release()
	}
	_, printErr := a.out.WriteTo(os.Stdout)
	return errors.Join(err, printErr)
}

func (a *app) versionCmd() *cobra.Command {
	return a.command("version", "Print the version", 0, 0, func([]string) error {
		if a.json {
			return a.printJSON(map[string]string{"version": release.Number, "commit": release.Commit(), "go": runtime.Version(), "os": runtime.GOOS, "arch": runtime.GOARCH})
		}
		a.line("%s", release.Line("keystead"))
		return nil
	})
}

func yesFlag(cmd *cobra.Command, yes *bool) {
	cmd.Flags().BoolVarP(yes, "yes", "y", false, "do not ask")
}
