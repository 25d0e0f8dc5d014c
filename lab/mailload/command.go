// Package mailload measures a real mailbox process that it starts on loopback.
// Every deposit is fresh, and every receipt, slot and notice is checked.
package mailload

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
)

type options struct {
	dir                         string
	boxes, watchers, readers    int
	concurrency, rate, wakeRate int
	duration                    time.Duration
	even                        bool
}

// Command returns the mailload command.
func Command() *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use:   "mailload --dir DIR [flags] -- COMMAND...",
		Short: "Measure a mailbox's check-in rate, latency and memory",
		Long: `Fills a store with boxes of five slots, starts COMMAND --listen 127.0.0.1:0 --dir
on a copy of it, and prints a line of JSON for each phase:

  idle       the mailbox's memory before any connection
  watch      its memory for each idle connection
  saturated  check-ins on those connections, as fast as they are answered
  paced      the same on a fixed schedule, timed from when each was due
  wake       a new TLS connection for each check-in, over all boxes, on a schedule

With --readers, so many devices only read, by datagram or else on a new connection:

  lease      its memory for each that is online, if it takes datagrams
  empty      reads that find nothing new, as fast as they are answered
  one-edit   reads that bring one head and one edit, just after a restart
  recent     the same, once the mailbox has handled each of those edits
  deposit    one check-in by each, with an edit

Any wrong answer ends the run. The filled store stays in DIR for the next run.`,
		Example: "  keystead-lab mailload --dir /var/tmp/load -- taskset -c 0 keystead-server mailbox",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if o.dir == "" {
				return errors.New("--dir is required")
			}
			if min(o.boxes, o.watchers, o.concurrency, o.rate, o.wakeRate) < 1 || o.duration < time.Second {
				return errors.New("counts and rates must be at least 1, and --duration at least 1s")
			}
			if o.readers == 0 && o.watchers > o.boxes*watchersPerBox {
				return errors.New("--watchers must be at most three times --boxes")
			}
			return run(cmd.Context(), o, args, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.dir, "dir", "", "`folder` for the stores, about 10 kB a box")
	f.IntVar(&o.boxes, "boxes", 150_000, "boxes in the store")
	f.IntVar(&o.watchers, "watchers", 15_000, "connections held open, three to a box")
	f.IntVar(&o.readers, "readers", 0, "measure the wakes of so many devices that only read, instead")
	f.IntVar(&o.concurrency, "concurrency", 256, "check-ins in flight when saturated")
	f.IntVar(&o.rate, "rate", 3000, "check-ins a second when paced")
	f.IntVar(&o.wakeRate, "wake-rate", 1000, "wakes a second")
	f.DurationVar(&o.duration, "duration", 20*time.Second, "length of each timed phase")
	// --even gives the store's worst case. It is off because some vaults are far busier than others. Turn it on after
	// a change to the store's reads or cache. journal/mailbox-tail.md has one such run, and no paired comparison.
	f.BoolVar(&o.even, "even", false, "draw boxes evenly, which defeats caches, instead of by Zipf's law")
	return cmd
}
