package servercmd

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/mailbox"
)

var defaultListen = map[wire.Role]string{wire.Relay: ":7443", wire.Mailbox: ":7444"}

// ServeCommand returns the relay or the mailbox command. If adjust is not nil,
// it may change the options after the flags have been read.
func ServeCommand(role wire.Role, adjust func(*Options) error) *cobra.Command {
	cmd := &cobra.Command{Use: role.String() + " --dir DIR", Args: cobra.NoArgs}
	cmd.Short = "Run a relay, which joins a vault's devices while they are online"
	if role == wire.Mailbox {
		cmd.Short = "Run a mailbox, which holds sealed edits for devices that are away"
	}
	cmd.Long = cmd.Short + ".\nIt prints its line for the server list, logs to stderr, and drains on SIGTERM."

	flags := newServeFlags(cmd, role)
	f, o := cmd.Flags(), &flags.Options
	f.StringVar(&o.Listen, "listen", defaultListen[role], "`address` for devices")
	f.Func("advertise", "host:port or wss:// `address` that devices dial (default: --listen); repeat it for more, best first", func(addr string) error {
		o.Advertise = strings.TrimSpace(o.Advertise + " " + addr)
		return nil
	})
	if role == wire.Relay {
		o.addGatewayFlags(f)
	}
	flags.addShared(f)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, stop := flags.begin(cmd)
		defer stop()
		o.Ready = func(s wire.Server) { fmt.Fprintln(cmd.OutOrStdout(), o.listing(s).Line()) }
		if adjust != nil {
			if err := adjust(o); err != nil {
				return err
			}
		}
		return Run(ctx, *o)
	}
	return cmd
}

// serveFlags is what every command that serves reads from its command line.
type serveFlags struct {
	Options
	logJSON, untilStdin bool
}

func newServeFlags(cmd *cobra.Command, role wire.Role) *serveFlags {
	o := &serveFlags{Options: Options{Role: role, Limits: server.DefaultLimits(), MetricsListen: "127.0.0.1:0"}}
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&o.Dir, "dir", "", "`folder` for keys and data")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return o
}

func (o *serveFlags) addShared(f *pflag.FlagSet) {
	// --ws-listen lets the server share port 443 with a web site. It is off because it needs a reverse proxy, and
	// each WebSocket needs a goroutine: an idle TCP client took 16.2 KiB that way, against 8.2 (journal/relay-event-loop.md).
	// Turn it on behind such a proxy; journal/idle-behind-proxies.md has what that costs devices.
	f.StringVar(&o.WSListen, "ws-listen", "", "plain-HTTP `address` for WebSockets from a reverse proxy")
	addProxyFlag(f, &o.TrustedProxies)
	o.Certificate.AddFlags(f)
	f.StringVar(&o.MetricsListen, "metrics-listen", o.MetricsListen, "`address` for /metrics and /healthz, noted in DIR/"+MetricsFile+"; empty for none")
	f.StringVar(&o.Operator, "operator", "", "`name` of whoever runs it; a vault spreads over operators")
	// --follow lets devices get the list, as a difference, while its publisher is down. It is off because a server cannot know
	// which list it is on. Set it on any list that vaults follow. See journal/the-server-list.md.
	f.StringVar(&o.Follow, "follow", "", "hand on the editions of the list at this `URL#KEY`")
	o.Join.addFlags(f)
	// Tokens keep strangers from filling or crowding the server; their cost was not measured. They are off because
	// a public server must admit anyone. Use them for a private one.
	// Nearest entry: journal/bugs/S5-one-address-denies-service.md.
	f.StringVar(&o.Access.Tokens, "token-file", "", "admit only devices with a token from this `file`, one to a line")
	// A deny list shuts out an address that abuses the server, and is empty until one does. See journal/bounding-the-bill.md.
	f.StringVar(&o.Access.Deny, "deny-file", "", "serve no address or CIDR range in this `file`, one to a line")
	// --tcp-only spares devices their tries where a firewall drops UDP. It is off because each device then
	// needs a connection, at some forty times the memory. Turn it on behind such a firewall. See journal/datagrams.md.
	f.BoolVar(&o.TCPOnly, "tcp-only", false, "open no UDP port")
	// --log-json is for a log collector, and is off because pairs are easier for people to read.
	// Nothing was measured, and no journal entry covers it.
	f.BoolVar(&o.logJSON, "log-json", false, "log JSON instead of key=value pairs")
	f.DurationVar(&o.Drain, "drain", defaultDrain, "how long to wait for devices to leave when stopping")
	// --until-stdin-closes keeps a server from outliving the program that started it on a pipe, which is when to
	// use it. It is off because a service's input is closed from the start. Nothing was measured, and no journal entry covers it.
	f.BoolVar(&o.untilStdin, "until-stdin-closes", false, "also stop when standard input closes")
	cobra.CheckErr(f.MarkHidden("until-stdin-closes"))
	limitFlags(f, &o.Options)
}

// --trusted-proxy gives each client of a proxy its own limits; nothing was measured. It is empty because anyone
// can write that header. Behind a reverse proxy, name that. Nearest entry: journal/idle-behind-proxies.md.
func addProxyFlag(f *pflag.FlagSet, trusted *[]netip.Prefix) {
	f.Func("trusted-proxy", "`address` or CIDR whose X-Forwarded-For is believed", func(texts string) error {
		for text := range strings.SplitSeq(texts, ",") {
			p, err := parseRange(text)
			if err != nil {
				return err
			}
			*trusted = append(*trusted, p)
		}
		return nil
	})
}

// TuneProcess sets the collector's pace for a process that runs a server.
// Most of a mailbox's heap is leases and its cache, which the default would double. See journal/datagrams.md.
func TuneProcess(role wire.Role) {
	if role == wire.Mailbox && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
}

// begin sets up the process and its logger, and returns a context that ends when the command is to stop.
func (o *serveFlags) begin(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	o.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	if o.logJSON {
		o.Logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
	}
	TuneProcess(o.Role)
	o.fitHost(cmd.Flags())
	ctx, stop := untilSignal(cmd.Context())
	if o.untilStdin {
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin())
			stop()
		}()
	}
	return ctx, stop
}

func untilSignal(ctx context.Context) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
}

// connsToPair is how many connections each side of a pairing has to a relay: one for the code, and one for the vault.
const connsToPair = 2

func limitFlags(f *pflag.FlagSet, o *Options) {
	l := &o.Limits
	f.Var(atLeast(&l.Conns, 2*connsToPair), "max-connections", "connections in all, lowered to fit the open-file limit")
	f.Var(count(&l.Leases), "max-leases", "devices that watch by datagram")
	f.Var(count(&l.Handshakes), "max-handshakes", "TLS handshakes under way")
	f.Var(size(&l.Memory), "max-memory", "buffers and queues in all")
	// --max-rate is off by default: server.Limits.ByteRate says why, and when to set it. See journal/servers-third-reading.md.
	f.Var(byteRate(&l.ByteRate), "max-rate", "traffic in all, such as 500kB (a second), 8Mbit or 200GB/month (default: no limit)")
	// --monthly-cap is off by default: Options.MonthlyCap says why, and when to set it.
	f.Var(size(&o.MonthlyCap), "monthly-cap", "traffic in a month, in and out together, such as 200GB (default: no limit)")
	o.MonthStarts = 1
	f.Var(dayOfMonth(&o.MonthStarts), "month-starts", "the `day`, from 1 to 28, on which the cap is renewed, at midnight UTC")
	f.Var(atLeast(&l.AddrConns, connsToPair), "address-connections", "connections from one address (default: its share)")
	f.Var(count(&l.AddrHandshakes), "address-handshakes", "unfinished handshakes from one address (default: its share)")
	f.Var(count(&l.AddrConnRate), "address-connect-rate", "new connections a second from one address (default: its share)")
	f.Var(count(&l.AddrDatagramRate), "address-datagram-rate", "datagrams a second from and to one address")
	f.Var(byteRate(&l.AddrByteRate), "address-rate", "traffic a second from one address")
	if o.Role != wire.Mailbox {
		return
	}
	m := &o.Mailbox
	m.MaxDisk, m.Cache, m.WakeCache = mailbox.DefaultMaxDisk, mailbox.DefaultCache, mailbox.DefaultWakeCache
	m.Quota, m.BoxesPerSource = mailbox.DefaultQuota, mailbox.DefaultBoxesPerSource
	f.Var(size(&m.MaxDisk), "max-disk", "size of the store")
	f.Var(size(&m.Cache), "cache", "memory for the store")
	f.Var(size(&m.WakeCache), "wake-cache", "memory for what waking devices read")
	f.Var(bytesFlag[int]{&m.Quota, mebibyte, 2047 * mebibyte, false}, "quota", "what one device may deposit")
	f.Var(count(&m.BoxesPerSource), "address-boxes", "new boxes a day from one address")
	f.Var(size(&m.BytesPerSource), "address-disk", "growth of the store a day from one address (default: a sixteenth of --max-disk, or of a smaller disk)")
}
