package servercmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func bothCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "both --dir DIR --advertise HOST",
		Short: "Run a relay and a mailbox together, and write their list",
		Long: "Run a relay and a mailbox in one process. Once both listen, it writes DIR/servers.json, with the\n" +
			"first token if there are any, and prints that path. Give the file to `keystead init --servers`.\n" +
			"With --listen they are one server on one port, which with a certificate also takes browsers.\n" +
			"Otherwise they share --monthly-cap. Each gets half of --max-rate and --max-memory, and the whole of the other limits.",
		Args: cobra.NoArgs,
	}
	var relayListen, onePort string
	flags := newServeFlags(cmd, wire.Mailbox)
	f, o := cmd.Flags(), &flags.Options
	f.StringVar(&o.host, "advertise", "", "`host` name or IP address that devices dial, or a wss:// address to which /relay and /mailbox are added (default: this machine's name)")
	// --listen gets both roles through a network that allows only port 443.
	// It is off because the lists of earlier installations name two ports. Use it for a new one. See journal/one-port.md.
	f.StringVar(&onePort, "listen", "", "one `address` for both, such as :443, in place of the next two")
	f.StringVar(&relayListen, "relay-listen", defaultListen[wire.Relay], "the relay's `address` for devices")
	f.StringVar(&o.Listen, "mailbox-listen", defaultListen[wire.Mailbox], "the mailbox's `address` for devices")
	o.addGatewayFlags(f)
	flags.addShared(f)
	cmd.MarkFlagsMutuallyExclusive("listen", "relay-listen")
	cmd.MarkFlagsMutuallyExclusive("listen", "mailbox-listen")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if strings.Contains(o.host, "://") {
			o.Advertise, o.host = strings.TrimSuffix(o.host, "/"), ""
			if o.WSListen == "" {
				return fmt.Errorf("--advertise %q needs --ws-listen; with a certificate, give the host alone", o.Advertise)
			}
		}
		if o.Certificate.Given() && onePort == "" {
			return errors.New("a certificate needs --listen, as in --listen :443")
		}
		o.host = strings.Trim(o.host, "[]")
		if _, err := netip.ParseAddr(o.host); err != nil && strings.Contains(o.host, ":") {
			return fmt.Errorf("--advertise %q must be a host alone; the port is that of --listen, or those of --relay-listen and --mailbox-listen", o.host)
		}
		ctx, stop := flags.begin(cmd)
		defer stop()
		ready := func(list string) { fmt.Fprintln(cmd.OutOrStdout(), list) }
		if onePort != "" {
			o.Listen = onePort
			return runAsOne(ctx, *o, ready)
		}
		o.pair = &pair{registry: newRegistry(), servers: map[string]paired{}}
		if f.Changed("metrics-listen") {
			o.pair.metricsListen, o.MetricsListen = o.MetricsListen, ""
		}
		return runBoth(ctx, *o, relayListen, ready)
	}
	return cmd
}

// runAsOne lists one mailbox in both roles, since every mailbox also forwards. Its folder and its count of
// traffic are where runBoth has them, so that a change to one port keeps the key, the deposits and the month.
func runAsOne(ctx context.Context, o Options, ready func(list string)) (err error) {
	if err := o.openShared(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, o.month.Close()) }()
	group, ctx := errgroup.WithContext(ctx)
	one := o
	one.Join.asRelayToo = true
	one.Dir, one.Ready = filepath.Join(o.Dir, wire.Mailbox.String()), func(s wire.Server) {
		group.Go(func() error {
			return o.keepList(ctx, &serverlist.List{Relays: []wire.Server{s}, Mailboxes: []wire.Server{s}}, ready)
		})
	}
	group.Go(func() error { return Run(ctx, one) })
	return group.Wait()
}

// openShared opens what belongs to the folder, and not to one server in it. The caller closes o.month.
func (o *Options) openShared() (err error) {
	if o.access, err = watchAccess(o.Access, o.Logger); err != nil {
		return err
	}
	if err := os.MkdirAll(o.Dir, 0o700); err != nil {
		return err
	}
	o.month, err = o.openMonth()
	return err
}

// runBoth runs the mailbox that o describes and a relay like it. If either ends, so does the other.
func runBoth(ctx context.Context, o Options, relayListen string, ready func(list string)) (err error) {
	if err := o.openShared(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, o.month.Close()) }()
	o.Limits.ByteRate, o.Limits.Memory, o.files = o.Limits.ByteRate/2, o.Limits.Memory/2, openFileLimit()/2
	defer o.pair.close()
	group, ctx := errgroup.WithContext(ctx)
	start := func(role wire.Role, listen string) []wire.Server {
		one, listening := o, make(chan wire.Server, 1)
		one.Role, one.Listen, one.Dir = role, listen, filepath.Join(o.Dir, role.String())
		one.Logger, one.Ready = o.Logger.With("server", role.String()), func(s wire.Server) { listening <- s }
		if o.Advertise != "" {
			one.Advertise += "/" + role.String()
		}
		if ctx.Err() == nil {
			group.Go(func() error { return Run(ctx, one) })
		}
		select {
		case s := <-listening:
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
		if err := o.pair.open(ctx, o); err != nil {
			return err
		}
		return o.keepList(ctx, &list, ready)
	})
	return group.Wait()
}

// keepList writes the list of the two servers, and keeps a valid token in it until ctx ends.
func (o *Options) keepList(ctx context.Context, list *serverlist.List, ready func(path string)) error {
	path := filepath.Join(o.Dir, "servers.json")
	written := func() bool {
		data, _ := os.ReadFile(path)
		return bytes.Equal(data, list.Marshal())
	}
	write := func(a server.Access) error {
		token := cmp.Or(a.Tokens...)
		if list.Relays[0].Token, list.Mailboxes[0].Token = token, token; written() {
			return nil
		}
		return replaceFile(path, list.Marshal())
	}
	report := func(err error) { o.Logger.Error("cannot bring the server list up to date", "file", path, "error", err) }
	if isEdited(path) {
		o.Logger.Warn("the server list has been edited, so it is left as it is; delete it to have it written anew", "file", path)
		ready(path)
		return nil
	}
	switch err := write(o.access.inForce); {
	case err == nil:
		ready(path)
	case wholefile.NoSpace(err): // The devices that have the list are served all the same.
		report(err)
	default:
		return err
	}
	watch := *o.access
	watch.log = slog.New(slog.DiscardHandler) // The servers report on the files.
	watch.follow(ctx, func(a server.Access) {
		if !written() { // The operator has changed it.
			return
		}
		if err := write(a); err != nil {
			report(err)
		}
	})
	return nil
}

// isEdited reports whether a file has a list with more in it than one relay and one mailbox.
func isEdited(path string) bool {
	data, err := os.ReadFile(path)
	if err != nil {
		return !errors.Is(err, os.ErrNotExist) // Root may have signed it.
	}
	found, err := serverlist.Parse(data)
	if err != nil {
		return len(data) > 0 // It may be a draft, whose signature no longer fits.
	}
	plain := serverlist.List{Relays: found.Relays[:min(1, len(found.Relays))], Mailboxes: found.Mailboxes[:min(1, len(found.Mailboxes))]}
	return !bytes.Equal(found.Marshal(), plain.Marshal())
}
