// Package shareload measures how a real server shares itself out: beside greedy
// tenants, among many devices at one address, and under more load than it can serve.
package shareload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead/lab/gauge"
)

// figures is one line of output.
type figures map[string]float64

// target is the server under test.
type target struct {
	*gauge.Server
	mailbox  bool
	loopback bool // clients use loopback addresses, which no limit for one address applies to
	out      *json.Encoder
}

func (t *target) report(f figures) error {
	f["peak_rss_mib"] = t.PeakMiB()
	for name, v := range f {
		f[name] = math.Round(v*100) / 100
	}
	return errors.Join(t.Err, t.out.Encode(f))
}

// address returns the nth address for clients.
func (t *target) address(n int) netip.Addr {
	b := [4]byte{10, byte(1 + n>>16), byte(n >> 8), byte(n)}
	if t.loopback {
		b[0] = 127
	}
	return netip.AddrFrom4(b)
}

// Command returns the shareload command.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use: "shareload", Short: "Measure a server beside greedy tenants, and under overload",
		Long: "Starts COMMAND --listen 127.0.0.1:0 --dir on a new folder, and prints lines of JSON.\n" +
			"Clients send from 10.0.0.0/8, so run it under lab/shareload/isolated.",
		Example: "  lab/shareload/isolated keystead-lab shareload greedy --senders 1000 -- taskset -c 0 keystead-server relay",
	}
	var t target
	// --loopback needs no network of its own. It is off because a server then tells no addresses apart.
	// Turn it on only to try the command. See journal/fair-shares.md.
	cmd.PersistentFlags().BoolVar(&t.loopback, "loopback", false, "send from 127.0.0.0/8, which is exempt from the limits for one address")
	add := func(name, short string, measure func(context.Context, *target) error) *pflag.FlagSet {
		scene := &cobra.Command{Use: name + " [flags] -- COMMAND...", Short: short, Args: cobra.MinimumNArgs(1)}
		scene.RunE = func(cmd *cobra.Command, args []string) error {
			dir, err := os.MkdirTemp("", "shareload")
			if err != nil {
				return err
			}
			defer func() { _ = os.RemoveAll(dir) }()
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			if t.Server, err = gauge.StartServer(ctx, args, dir, cmd.ErrOrStderr()); err != nil {
				return err
			}
			defer t.Kill()
			t.mailbox, t.out = slices.Contains(args, "mailbox"), json.NewEncoder(cmd.OutOrStdout())
			if err := t.device(0, -1).fetchTicket(ctx); err != nil {
				return fmt.Errorf("%w; is this running under lab/shareload/isolated?", err)
			}
			return measure(ctx, &t)
		}
		cmd.AddCommand(scene)
		return scene.Flags()
	}

	var g greedy
	f := add("greedy", "An honest vault's passwords and megabyte, beside greedy tenants", g.measure)
	f.StringVar(&g.kind, "kind", "packets", "what they do: packets, uploads, fetches, datagrams, dials, idle or dawdle")
	f.IntVar(&g.senders, "senders", 100, "how many there are")
	f.IntVar(&g.perVault, "per-vault", 2, "how many of them share a vault")
	f.IntVar(&g.addresses, "addresses", 0, "how many addresses they have; with 0 they are behind the honest vault's")
	f.IntVar(&g.size, "size", 64<<10, "`bytes` in each of their packets, uploads or fetches")
	f.DurationVar(&g.lead, "lead", 5*time.Second, "how long they have the server to themselves")

	var c carrier
	f = add("carrier", "Devices behind one address that all connect, take a lease and make a box at once", c.measure)
	f.IntVar(&c.devices, "devices", 10_000, "how many there are")

	var o overload
	f = add("overload", "Useful answers a second at each of several rates of requests", o.measure)
	f.StringVar(&o.kind, "kind", "wakes", "the requests: wakes, check-ins, handshakes, or a storm of all three")
	f.IntSliceVar(&o.rates, "rates", []int{1000}, "requests a second, in one phase after another")
	f.IntVar(&o.devices, "devices", 20_000, "how many send them, each from its own address")
	f.DurationVar(&o.period, "period", 5*time.Second, "length of each phase")
	f.DurationVar(&o.useful, "useful", time.Second, "how soon an answer must come to count")
	return cmd
}
