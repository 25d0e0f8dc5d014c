package servercmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/mailbox"
)

// ServeCommand returns the relay or the mailbox command. If adjust is not nil,
// it may change the options after the flags have been read.
func ServeCommand(role wire.Role, adjust func(*Options) error) *cobra.Command {
	o := Options{Role: role, Limits: server.DefaultLimits()}
	var (
		tokenFile  string
		proxies    []string
		logJSON    bool
		untilStdin bool
	)
	cmd := &cobra.Command{Use: role.String() + " --dir DIR", Args: cobra.NoArgs}
	listen := ":7443"
	cmd.Short = "Run a relay, which joins a vault's devices while they are online"
	if role == wire.Mailbox {
		listen = ":7444"
		cmd.Short = "Run a mailbox, which holds sealed edits for devices that are away"
	}
	cmd.Long = cmd.Short + ".\nIt prints its line for the server list, logs to stderr, and drains on SIGTERM."

	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.Dir, "dir", "", "`folder` for the server's key and data")
	f.StringVar(&o.Listen, "listen", listen, "`address` for devices")
	f.StringVar(&o.Advertise, "advertise", "", "host:port or wss:// `address` that devices dial (default: --listen)")
	f.StringVar(&o.Operator, "operator", "", "`name` of whoever runs it; a vault spreads over operators")
	// Tokens keep strangers from filling or crowding the server; their cost was not measured. They are off because
	// a public server must admit anyone. Use them for a private one.
	// Nearest entry: journal/bugs/S5-one-address-denies-service.md.
	f.StringVar(&tokenFile, "token-file", "", "admit only devices with a token from this `file`, one to a line")
	// --ws-listen lets the server share port 443 with a web site. It is off because it needs a reverse proxy, and
	// each WebSocket needs a goroutine: an idle TCP client took 16.2 KiB that way, against 8.2 (journal/relay-event-loop.md).
	// Turn it on behind such a proxy; journal/idle-behind-proxies.md has what that costs devices.
	f.StringVar(&o.WSListen, "ws-listen", "", "plain-HTTP `address` for WebSockets from a reverse proxy")
	// --trusted-proxy gives each client of a proxy its own limits; nothing was measured. It is empty because anyone
	// can write that header. With --ws-listen, name your own proxy. Nearest entry: journal/idle-behind-proxies.md.
	f.StringSliceVar(&proxies, "trusted-proxy", nil, "`address` or CIDR whose X-Forwarded-For is believed")
	f.StringVar(&o.MetricsListen, "metrics-listen", "127.0.0.1:0", "`address` for /metrics and /healthz, noted in DIR/"+MetricsFile+"; empty for none")
	// --log-json is for a log collector, and is off because pairs are easier for people to read.
	// Nothing was measured, and no journal entry covers it.
	f.BoolVar(&logJSON, "log-json", false, "log JSON instead of key=value pairs")
	f.DurationVar(&o.Drain, "drain", defaultDrain, "how long to wait for devices to leave when stopping")
	// --until-stdin-closes keeps a server from outliving the program that started it on a pipe, which is when to
	// use it. It is off because a service's input is closed from the start. Nothing was measured, and no journal entry covers it.
	f.BoolVar(&untilStdin, "until-stdin-closes", false, "also stop when standard input closes")
	limitFlags(f, &o)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), f.MarkHidden("until-stdin-closes")))

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Tokens, err = readTokens(tokenFile); err != nil {
			return err
		}
		if o.TrustedProxies, err = parseProxies(proxies); err != nil {
			return err
		}
		o.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		if logJSON {
			o.Logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
		}
		o.Ready = func(s wire.Server) { fmt.Fprintln(cmd.OutOrStdout(), serverlist.Entry(s)) }
		if adjust != nil {
			if err := adjust(&o); err != nil {
				return err
			}
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		if untilStdin {
			go func() {
				_, _ = io.Copy(io.Discard, cmd.InOrStdin())
				stop()
			}()
		}
		return Run(ctx, o)
	}
	return cmd
}

func untilSignal(ctx context.Context) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
}

func limitFlags(f *pflag.FlagSet, o *Options) {
	l := &o.Limits
	f.Var(count(&l.Conns), "max-connections", "connections in all, lowered to fit the open-file limit")
	f.Var(count(&l.Handshakes), "max-handshakes", "TLS handshakes under way")
	f.Var(mebibytes(&l.Memory), "max-memory", "buffers and queues in all")
	// --max-rate is off by default: server.Limits.ByteRate says why, and when to set it. See journal/servers-third-reading.md.
	f.Var(mebibytes(&l.ByteRate), "max-rate", "traffic a second in all (default: no limit)")
	f.Var(count(&l.AddrConns), "address-connections", "connections from one address")
	f.Var(count(&l.AddrHandshakes), "address-handshakes", "unfinished handshakes from one address")
	f.Var(count(&l.AddrConnRate), "address-connect-rate", "new connections a second from one address")
	f.Var(mebibytes(&l.AddrByteRate), "address-rate", "traffic a second from one address")
	if o.Role != wire.Mailbox {
		return
	}
	m := &o.Mailbox
	m.MaxDisk, m.Cache = mailbox.DefaultMaxDisk, mailbox.DefaultCache
	m.Quota, m.BoxesPerSource = mailbox.DefaultQuota, mailbox.DefaultBoxesPerSource
	f.Var(mebibytes(&m.MaxDisk), "max-disk", "size of the store")
	f.Var(mebibytes(&m.Cache), "cache", "memory for the store")
	f.Var(&amount[int]{&m.Quota, mebibyte, 2047}, "quota", "what one device may deposit")
	f.Var(count(&m.BoxesPerSource), "address-boxes", "new boxes a day from one address")
	f.Var(mebibytes(&m.BytesPerSource), "address-disk", "growth of the store a day from one address (default: a sixteenth of --max-disk)")
}

const mebibyte = 1 << 20

// amount is a flag for a whole number of units, from 1 to limit.
type amount[T int | int64] struct {
	value       *T
	unit, limit T
}

func count(v *int) pflag.Value       { return &amount[int]{v, 1, 1 << 30} }
func mebibytes(v *int64) pflag.Value { return &amount[int64]{v, mebibyte, 1 << 30} }

func (a *amount[T]) String() string { return fmt.Sprint(*a.value / a.unit) }

func (a *amount[T]) Type() string {
	if a.unit == mebibyte {
		return "MiB"
	}
	return "N"
}

func (a *amount[T]) Set(text string) error {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 1 || n > int64(a.limit) {
		return fmt.Errorf("want a whole number from 1 to %d", a.limit)
	}
	*a.value = T(n) * a.unit
	return nil
}

// readTokens refuses a file with no tokens, which would leave the server open to all.
func readTokens(path string) ([]string, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var tokens []string
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		if token := strings.TrimSpace(line); len(token) > wire.MaxToken {
			return nil, fmt.Errorf("%s:%d: a token can have at most %d bytes", path, i+1, wire.MaxToken)
		} else if token != "" && token[0] != '#' {
			tokens = append(tokens, token)
		}
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s holds no token", path)
	}
	return tokens, nil
}

func parseProxies(texts []string) ([]netip.Prefix, error) {
	prefixes := make([]netip.Prefix, len(texts))
	for i, text := range texts {
		if addr, err := netip.ParseAddr(text); err == nil {
			prefixes[i] = netip.PrefixFrom(addr, addr.BitLen())
		} else if prefixes[i], err = netip.ParsePrefix(text); err != nil {
			return nil, fmt.Errorf("--trusted-proxy %q is neither an IP address nor a CIDR range", text)
		}
	}
	return prefixes, nil
}
