// Package link times what a phone's owner waits and pays for: one device behind a slow link, with realistic records, and git
// beside it. Every program is a process, with fsync and all verification on, and every answer is checked.
package link

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

type settings struct {
	job, bin, peer, link, fault, since, state string
	seed                                      uint64
	records, count, few, many, devices, kbit  int
	missed                                    []int
	roundTrip, length                         time.Duration
	authorOff, tcpOnly, eleven, keep, profile bool
}

// choices lists what each flag with fixed values takes.
var choices = map[string][]string{
	"peer":  {"", "git", "git-sealed"},
	"link":  {"clean", "lossy", "reno"},
	"since": {"nothing", "purge", "pairing"},
	"state": {"peer-online", "peer-away", "pending"},
	"fault": {"none", "relay-dies", "relays-die", "relay-silent", "relays-silent", "udp-blocked", "new-address", "told", "nat", "tunnel", "sleep", "sleep-nat"},
}

// Command returns the link command.
func Command() *cobra.Command {
	root := &cobra.Command{Use: "link", Short: "Time a phone behind a slow link, with git beside it; needs Linux"}
	add := func(job, short string, records, count int) (*cobra.Command, *settings) {
		s := &settings{job: job}
		cmd := &cobra.Command{Use: job, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
			for name, allowed := range choices {
				if f := cmd.Flags().Lookup(name); f != nil && !slices.Contains(allowed, f.Value.String()) {
					return fmt.Errorf("--%s must be one of %q", name, allowed)
				}
			}
			if s.records < 2 || s.count < 1 {
				return errors.New("--records must be at least 2, and --count at least 1")
			}
			return run(cmd.Context(), *s, cmd.OutOrStdout())
		}}
		f := cmd.Flags()
		f.StringVar(&s.bin, "bin", "bin", "`folder` from lab/link/build, with the programs to measure")
		f.StringVar(&s.link, "link", "clean", "clean; lossy, with 2% loss and 60 ms of jitter each way at 8 Mbit/s; or reno, the same with a TCP that slows at each loss")
		f.DurationVar(&s.roundTrip, "round-trip", 150*time.Millisecond, "from the phone to all else")
		f.Uint64Var(&s.seed, "seed", 1, "`number` that chooses the records, pauses and losses")
		f.IntVar(&s.records, "records", records, "`number` of records in the vault")
		f.IntVar(&s.count, "count", count, "`number` of samples")
		f.BoolVar(&s.tcpOnly, "tcp-only", false, "give the devices no UDP")
		f.BoolVar(&s.eleven, "eleven", false, "use five relays and six mailboxes, for two and three")
		f.BoolVar(&s.keep, "keep", false, "keep the folders, the devices' logs and a list of the packets")
		root.AddCommand(cmd)
		return cmd, s
	}
	const peer = "measure git, or git-sealed with each record encrypted, in place of Keystead"
	const authorOff = "end the author first, so that only mailboxes serve"
	cmd, s := add("first", "Time a first sync, with pairing", 3000, 5)
	cmd.Flags().StringVar(&s.peer, "peer", "", peer)
	cmd, s = add("start", "Time a start with one missed edit, and with --many", 3000, 15)
	cmd.Flags().StringVar(&s.peer, "peer", "", peer)
	cmd.Flags().BoolVar(&s.authorOff, "author-off", false, authorOff)
	cmd.Flags().IntVar(&s.many, "many", 1000, "`number` of missed edits in the longer starts")
	cmd.Flags().IntVar(&s.few, "long-count", 3, "`number` of the longer starts")
	cmd, s = add("bulk", "Time a start with --many imported records on a slow link", 3000, 3)
	cmd.Flags().StringVar(&s.peer, "peer", "", peer)
	cmd.Flags().BoolVar(&s.authorOff, "author-off", false, authorOff)
	cmd.Flags().IntVar(&s.many, "many", 2200, "`number` of new records")
	cmd.Flags().IntVar(&s.kbit, "kbit", 256, "the link's `rate`")
	cmd, s = add("files", "Time an attachment down, a password behind it, and an attachment up", 3000, 1)
	cmd.Flags().StringVar(&s.peer, "peer", "", peer)
	cmd.Flags().IntVar(&s.kbit, "kbit", 1000, "the link's `rate`")
	cmd.Flags().IntVar(&s.many, "size", 3_000_000, "`bytes` that go up; two thirds of that come down")
	cmd, s = add("drawer", "Count what absent devices cost a phone's wakes, as the edits that they miss grow", 3000, 5)
	cmd.Flags().IntSliceVar(&s.missed, "missed", []int{0, 1000, 3000, 10000}, "the `numbers` of edits at which to measure")
	cmd.Flags().IntVar(&s.devices, "devices", 3, "`number` of devices, of which all but two are absent")
	// --profile is off because it takes some of the processor time being measured. Turn it on, with --keep, to see where that goes.
	// journal/the-link-benchmark.md has the method.
	cmd.Flags().BoolVar(&s.profile, "profile", false, "leave a CPU profile of each wake")
	cmd, s = add("asleep", "Count a wake with nothing new, while all but a laptop are asleep", 3000, 5)
	cmd.Flags().IntVar(&s.devices, "devices", 5, "`number` of devices")
	cmd.Flags().StringVar(&s.since, "since", "purge", "what the laptop has done since they fell asleep: nothing, purge or pairing")
	cmd.Flags().DurationVar(&s.length, "after", 45*time.Second, "how long after that to begin; the laptop spreads a snapshot for about 35 s, and each new head is read")
	cmd, s = add("fault", "Time a save, each way in turn, just as something fails or changes", 300, 6)
	cmd.Flags().StringVar(&s.fault, "fault", "new-address", fmt.Sprint("one of ", choices["fault"]))
	cmd.Flags().DurationVar(&s.length, "quiet", 12*time.Second, "wait 1 to 2.5 times this long before each save")
	cmd, s = add("idle", "Count an idle connected phone's packets and its radio's wakes", 3000, 1)
	cmd.Flags().StringVar(&s.state, "state", "peer-online", "peer-online, peer-away, or pending with an edit that the peer has not fetched")
	cmd.Flags().DurationVar(&s.length, "for", 10*time.Minute, "how long each sample lasts")
	add("listing", "Time a listing, and the whole life of a process that fills in one login", 30000, 5)
	cmd, s = add("survey", "Time each command once, with passphrase hashing and no delay", 3000, 1)
	cmd.Flags().IntVar(&s.devices, "devices", 2, "`number` of devices, of which all but two are absent")
	cmd.Flags().IntVar(&s.many, "edits", 0, "`number` of edits that those have missed")
	return root
}
