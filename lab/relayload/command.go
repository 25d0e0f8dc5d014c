// Package relayload measures a real relay process on loopback: what a
// connection and a message cost it, and how it behaves in a storm. It needs
// Linux, for /proc and taskset.
package relayload

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/proto/wire"
)

type options struct {
	server  string
	cores   string
	clients int
	pairs   int
	size    int
	upload  int
	record  int
	period  time.Duration
	path    []string // the arguments that lead this program to the relayload command
}

// figures is a measurement's output.
type figures map[string]float64

func (f figures) set(name string, v float64) {
	if !math.IsInf(v, 0) && !math.IsNaN(v) { // a run too short to use any CPU
		f[name] = math.Round(v*100) / 100
	}
}

// Command returns the relayload command.
func Command() *cobra.Command {
	var o options
	cmd := &cobra.Command{Use: "relayload", Short: "Measure a relay process on loopback"}
	flags := cmd.PersistentFlags()
	flags.StringVar(&o.server, "server", "keystead-server", "the `program` to measure")
	flags.StringVar(&o.cores, "cores", "0", "the relay's `cores`, as taskset takes them; keep this command off them")
	flags.IntVar(&o.clients, "clients", 10000, "connections that the relay holds")
	flags.IntVar(&o.pairs, "pairs", 200, "pairs of clients that bounce messages")
	flags.IntVar(&o.size, "size", 300, "`bytes` in a message")
	flags.IntVar(&o.upload, "upload", 0, "cost: `bytes` that each idle client sends first, in one packet")
	flags.IntVar(&o.record, "record", wire.RecordSize, "cost: `bytes` in each TLS record of that packet")
	flags.DurationVar(&o.period, "period", 5*time.Second, "length of each timed part")
	add := func(use, short string, measure func(context.Context, options) (figures, error)) {
		cmd.AddCommand(&cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
			if min(o.clients, o.pairs, o.size, o.record) < 1 {
				return errors.New("--clients, --pairs, --size and --record must be positive")
			}
			o.path = strings.Fields(cmd.Parent().CommandPath())[1:]
			result, err := measure(cmd.Context(), o)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
		}})
	}
	add("cost", "CPU for a connection and for a message, and memory for an idle connection", cost)
	add("herd", "Time for all clients to get in when they dial at once", herd)
	add("overload", "Service to a full relay's clients while ten times as many knock", overload)
	cmd.AddCommand(&cobra.Command{Use: "probe SERVER", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
		return probe(cmd.Context(), args[0], o.size, cmd.InOrStdin(), cmd.OutOrStdout())
	}})
	return cmd
}
