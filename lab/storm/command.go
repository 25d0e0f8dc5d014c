// Package storm gives one real mailbox its part of the storm, at any multiple of the load, and with a failure at the peak.
//
// That mailbox stands for the 27 of 40 that live. Light devices, 40 to 150 ms away, have all their living ranks on it,
// and the dead ones on a server that never answers. Their relays are ideal, unless real ones are asked for. See docs/develop/fleets.md and journal/the-storm-rig.md.
package storm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/light"
)

// Roles must be passed to child.Main.
func Roles() []child.Role { return []child.Role{mailboxRole, relayRole, devicesRole, rivalRole} }

// The failures.
const (
	slowDisk       = "slow-disk"
	fullDisk       = "full-disk"
	coldRestart    = "cold-restart"
	lostTickets    = "lost-tickets"
	expiredTickets = "expired-tickets"
)

var faults = []string{slowDisk, fullDisk, coldRestart, lostTickets, expiredTickets}

// options describes one run. Every process of it is given them.
type options struct {
	Dir, Fault      string
	Load, Standing  float64
	NoUDP           float64
	Cores, Slower   int
	Seed            int64
	Length          time.Duration
	Public, Profile bool
	Relays          bool
	WithoutUDP      light.WayWithoutUDP
}

// Command returns the storm command.
func Command() *cobra.Command {
	var o options
	var loads []float64
	cmd := &cobra.Command{
		Use:   "storm --dir DIR [flags]",
		Short: "Find the load at which one mailbox no longer bears the storm",
		Long: `At load 1, 600,000 devices return within 10 s to 40 mailboxes of two cores, of
which 13 are dead, while 3.4 million others stay online. One real mailbox gets
the part of one that lives. It has --cores of this process's processors, and
light devices have the rest.

Each load prints a line of JSON. The first at which devices are not current
within 5 s at p99, and 30 s at worst, is the last. A wrong answer is an error.
The filled store stays in DIR for the next run, with the mailbox's metrics.

  --fault slow-disk        each fsync takes 300 ms
  --fault full-disk        the disk has no room for the first 20 s
  --fault cold-restart     the mailbox is killed as the storm begins, and starts
                           with none of its store in memory
  --fault lost-tickets     it restarts then without the key of its tickets
  --fault expired-tickets  the devices that return have none`,
		Example: "  lab/shareload/isolated taskset -c 0-5 keystead-lab storm --dir /var/tmp/storm --public --load 1,2,4",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.check(loads); err != nil {
				return err
			}
			return findKnee(cmd.Context(), o, loads, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.Dir, "dir", "", "`folder` for the store, about 4 GB for each unit of load on two cores")
	f.Float64SliceVar(&loads, "load", []float64{1}, "multiples of the load for each core, in the order to try them")
	f.Float64Var(&o.Standing, "standing", 1, "share of the devices that stay online to include; 0 shows the cost of returns alone")
	f.Float64Var(&o.NoUDP, "no-udp", 0.3, "share of devices without UDP")
	// --relays shows what relays spend, and lets them be gateways. It is off because every device then holds two connections, which
	// the limit on open files allows only at a small load. Turn it on to compare ways without UDP. See journal/gateways.md.
	f.BoolVar(&o.Relays, "relays", false, "run five real relays, on one more processor")
	f.StringVar((*string)(&o.WithoutUDP), "without-udp", "", "the `way` of devices without UDP: gateways, which needs --relays, or fewer-connections (default: a connection to each server)")
	f.IntVar(&o.Cores, "cores", 2, "processors for the mailbox")
	f.IntVar(&o.Slower, "slower", 1, "give the mailbox one in `N` of its processors' time, and as much less of the load, so that the devices need fewer")
	f.StringVar(&o.Fault, "fault", "", "a failure at the peak")
	f.Int64Var(&o.Seed, "seed", 1, "draws the vaults and their returns; another needs a new store")
	f.DurationVar(&o.Length, "for", 40*time.Second, "length of a run, from the first return")
	// --public has the mailbox keep its accounts for each address, as it does not for loopback. It is off because it needs a
	// network of its own. Turn it on for any figure that is to be quoted. See journal/the-storm-rig.md.
	f.BoolVar(&o.Public, "public", false, "give devices addresses in 10.0.0.0/8, which must be local, as under lab/shareload/isolated")
	f.BoolVar(&o.Profile, "profile", false, "write processor profiles to DIR/mailbox.pprof and DIR/devices.pprof")
	return cmd
}

func (o *options) check(loads []float64) error {
	switch {
	case o.Dir == "":
		return errors.New("--dir is required")
	case o.Fault != "" && !slices.Contains(faults, o.Fault):
		return fmt.Errorf("--fault is one of %v", faults)
	case o.WithoutUDP != light.ByConnection && o.WithoutUDP != light.ByFewerConnections && (o.WithoutUDP != light.ByGateway || !o.Relays):
		return errors.New("--without-udp is fewer-connections, or with --relays gateways")
	case o.Cores < 1 || o.Slower < 1 || o.Length <= returnsOver+time.Second:
		return fmt.Errorf("--cores and --slower must be at least 1, and --for over %v", returnsOver+time.Second)
	case !(o.Standing >= 0 && o.Standing <= 1):
		return errors.New("--standing is a share, from 0 to 1")
	}
	var err error
	for _, o.Load = range loads {
		if _, failed := o.fleet(); !(o.Load > 0) {
			return errors.New("--load must be above 0")
		} else if failed != nil {
			err = cmp.Or(err, failed)
		}
	}
	return err
}
