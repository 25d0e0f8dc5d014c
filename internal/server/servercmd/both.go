package servercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func bothCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "both --dir DIR --advertise HOST",
		Short: "Run a relay and a mailbox together, and write their list",
		Long: "Run a relay and a mailbox in one process. Once both listen, it writes DIR/servers.json, with the\n" +
			"first token if there are any, and prints that path. Give the file to `keystead init --servers`.\n" +
			"They share --monthly-cap. Each gets half of --max-rate and --max-memory, and the whole of the other limits.",
		Args: cobra.NoArgs,
	}
	var relayListen string
	flags := newServeFlags(cmd, wire.Mailbox)
	f, o := cmd.Flags(), &flags.Options
	f.StringVar(&o.host, "advertise", "", "`host` name or IP address that devices dial (default: this machine's name)")
	f.StringVar(&relayListen, "relay-listen", defaultListen[wire.Relay], "the relay's `address` for devices")
	f.StringVar(&o.Listen, "mailbox-listen", defaultListen[wire.Mailbox], "the mailbox's `address` for devices")
	flags.addShared(f)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		o.host = strings.Trim(o.host, "[]")
		if _, err := netip.ParseAddr(o.host); err != nil && strings.Contains(o.host, ":") {
			return fmt.Errorf("--advertise %q must be a host alone; the ports are those of --relay-listen and --mailbox-listen", o.host)
		}
		ctx, stop := flags.begin(cmd)
		defer stop()
		return runBoth(ctx, *o, relayListen, func(list string) { fmt.Fprintln(cmd.OutOrStdout(), list) })
	}
	return cmd
}

// runBoth runs the mailbox that o describes and a relay like it. If either ends, so does the other.
func runBoth(ctx context.Context, o Options, relayListen string, ready func(list string)) (err error) {
	if o.access, err = watchAccess(o.Access, o.Logger); err != nil {
		return err
	}
	if err := os.MkdirAll(o.Dir, 0o700); err != nil {
		return err
	}
	if o.month, err = o.openMonth(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, o.month.Close()) }()
	o.Limits.ByteRate, o.Limits.Memory, o.files = o.Limits.ByteRate/2, o.Limits.Memory/2, openFileLimit()/2
	group, ctx := errgroup.WithContext(ctx)
	start := func(role wire.Role, listen string) []wire.Server {
		one, listening := o, make(chan wire.Server, 1)
		one.Role, one.Listen, one.Dir = role, listen, filepath.Join(o.Dir, role.String())
		one.Logger, one.Ready = o.Logger.With("server", role.String()), func(s wire.Server) { listening <- s }
		if ctx.Err() == nil {
			group.Go(func() error { return Run(ctx, one) })
		}
		select {
		case s := <-listening:
			s.Token = cmp.Or(o.access.inForce.Tokens...)
			return []wire.Server{s}
		case <-ctx.Done():
			return nil
		}
	}
	group.Go(func() error {
		list := serverlist.List{Relays: start(wire.Relay, relayListen), Mailboxes: start(wire.Mailbox, o.Listen)}
		if list.Relays == nil || list.Mailboxes == nil {
			return nil
		}
		path := filepath.Join(o.Dir, "servers.json")
		err := replaceFile(path, list.Marshal())
		if err == nil {
			ready(path)
		}
		return err
	})
	return group.Wait()
}
