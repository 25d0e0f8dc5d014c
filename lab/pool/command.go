// Package pool runs a keeper, its volunteers' servers and real devices through days of churn and faults, with nobody's help,
// and judges what the pool made of them. The keeper and each server are processes. See journal/the-keeper.md.
package pool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/proto/wire"
)

// Config describes a run.
type Config struct {
	Dir               string
	Seed              uint64
	Relays, Mailboxes int
	// Strangers is the share of the servers that none of the Operators vouches for.
	Operators int
	Strangers float64
	Vaults    int
	// Each of the Days lasts Day, and then every clock steps on by 24 hours. The keeper is dead on KeeperDay.
	Days, KeeperDay int
	Day, ProbeEvery time.Duration
	// Replaced and Faulty are the shares of each role's servers that meet that fate in a day.
	Replaced, Faulty float64
	// Sample is how many made-up vaults rank the last edition. A twentieth of them rank each other one. With none, load is not judged.
	Sample int

	faults map[wire.Role][]fault // to be taken in turn
}

// Command returns the pool command.
func Command() *cobra.Command {
	cmd := &cobra.Command{Use: "pool", Short: "Take a pool through days of churn and faults, with real devices editing", Args: cobra.NoArgs}
	c, f := &Config{faults: everyFault}, cmd.Flags()
	f.SortFlags = false
	f.StringVar(&c.Dir, "dir", "", "a new `folder` in which to keep data and logs (default: a temporary one)")
	f.Uint64Var(&c.Seed, "seed", 1, "for the order of faults; keys and timing are not seeded")
	f.IntVar(&c.Relays, "relays", 300, "relays")
	f.IntVar(&c.Mailboxes, "mailboxes", 40, "mailboxes")
	f.IntVar(&c.Operators, "operators", 12, "operators in the charter")
	f.Float64Var(&c.Strangers, "strangers", 0.1, "the share of servers that nobody vouches for")
	f.IntVar(&c.Vaults, "vaults", 200, "vaults of three devices; in half of them no two are online together")
	f.IntVar(&c.Days, "days", 10, "days of churn")
	f.IntVar(&c.KeeperDay, "keeper-day", 3, "the `day` for which the keeper is killed, or 0")
	f.DurationVar(&c.Day, "day", time.Minute, "how long a day lasts")
	f.DurationVar(&c.ProbeEvery, "probe-every", 3*time.Second, "the keeper's pace")
	f.Float64Var(&c.Replaced, "replaced", 0.1, "the share of servers that are killed and replaced in a day")
	f.Float64Var(&c.Faulty, "faulty", 0.05, "the share that hang, refuse writes or lie in a day")
	f.IntVar(&c.Sample, "sample", 400_000, "made-up vaults by which load is measured")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if min(c.Relays, c.Mailboxes, c.Operators, c.Vaults, c.Days) < 1 || min(c.Day, c.ProbeEvery) < 100*time.Millisecond {
			return errors.New("each count must be positive, and each time at least 100ms")
		}
		if c.Dir != "" {
			err = os.Mkdir(c.Dir, 0o700)
		} else if c.Dir, err = os.MkdirTemp("", "keystead-pool"); err == nil {
			defer func() { err = errors.Join(err, os.RemoveAll(c.Dir)) }()
		}
		if err != nil {
			return err
		}
		return Run(cmd.Context(), *c, cmd.OutOrStdout())
	}
	cmd.AddCommand(loadCommand())
	return cmd
}

// run is what the parts of a run share.
type run struct {
	Config
	calendar calendar
	editions editions
	proofs   sync.Map // has the key of each mailbox against which a device holds a proof
	mended   sync.Map // by a spoilt server's address, when it was mended, or the zero time

	mu         sync.Mutex
	out        io.Writer
	began      time.Time
	figures    map[string][]time.Duration
	violations int
}

func newRun(c Config, out io.Writer) *run {
	return &run{Config: c, out: out, began: time.Now(), figures: map[string][]time.Duration{}}
}

// Run prints what happens, and fails if a promise was broken.
func Run(ctx context.Context, c Config, out io.Writer) error {
	r := newRun(c, out)
	v := &volunteers{run: r, random: rand.New(rand.NewPCG(c.Seed, 0))}
	var watching sync.WaitGroup
	defer watching.Wait()
	defer v.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := v.startKeeper(); err != nil {
		return err
	}
	watching.Go(func() { r.watch(ctx, v.address) })
	if err := v.found(ctx); err != nil {
		return err
	}
	r.say("%d servers are listed, and have aged a week", c.Relays+c.Mailboxes)
	owners, err := r.pair(ctx)
	defer owners.close()
	if err != nil {
		return err
	}
	r.say("%d vaults are paired", c.Vaults)
	first := len(r.editions.all()) - 1
	editing, stopEditing := context.WithCancel(ctx)
	defer stopEditing()
	edited := make(chan struct{})
	go func() { defer close(edited); owners.edit(ctx, editing) }()
	err = v.live(ctx)
	stopEditing()
	if <-edited; errors.Join(err, ctx.Err()) != nil {
		return errors.Join(err, ctx.Err())
	}
	owners.close()
	v.close()
	if c.Sample >= sampleForMoves {
		r.judgeShares(r.editions.all()[first:])
	}
	return r.report()
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.out, "%4.0f s  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// await reports whether something comes true in time.
func await(ctx context.Context, within time.Duration, done func() bool) bool {
	for began := time.Now(); !done(); {
		if time.Since(began) > within || !sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
