// Package rounds has the calls that go online and wait: a Sync, a wake by a push, and the wait for an acknowledgement.
package rounds

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/schedule"
	"keystead.example/keystead/internal/sync/tally"
	"keystead.example/keystead/internal/vault/replica"
)

const (
	// localSearch is how long Sync waits for a link to a peer on the local network.
	localSearch = 200 * time.Millisecond
	// It waits for knockWait at a configured address, and for linkWait if a device answers there.
	knockWait, linkWait = 2 * time.Second, 10 * time.Second
	// Without a deadline, it waits for longestWait on the answers that it needs.
	longestWait = 30 * time.Second
	// A pairing waits for slotWait on mailboxes that are not failing. A dial, a read and a check-in take seconds on a poor link.
	slotWait = 10 * time.Second
)

// round is one Sync, and how things stood when it began.
type round struct {
	*schedule.Inquiry
	core    *core.Core
	servers *serverlist.List
	open    paths.Connections
}

// Sync does one round by every path, and says how it fell short. With stay, the device stays connected.
func Sync(ctx context.Context, d *driver.Driver, stay bool) error {
	defer d.Pusher().EndSync(ctx)
	defer d.Release(ctx)
	var r round
	err := d.AcquireNow(stay, func() {
		r = round{d.Core().Scheduler.Inquire(), d.Core(), d.Replica().Editions.Servers(), nil}
		if d.Paths() != nil {
			r.open = d.Paths().Connections()
		}
	})
	if r.Inquiry != nil {
		defer func() { _ = d.View(func(*core.Core) error { r.End(); return d.Flush() }) }()
	}
	if err == nil {
		defer hurryPaths(ctx, d)()
		err = r.hearOut(ctx, d)
	}
	if err == nil && awaitEdition(ctx, d, r) {
		askAgain(d)
		err = r.hearOut(ctx, d)
	}
	if err == nil {
		d.Pusher().WakePeers(ctx)
	}
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	merged := d.AwaitRecordsUntil(ctx)
	err = d.View(func(c *core.Core) error {
		if c != r.core {
			return fmt.Errorf("the round was cut short: %w", d.LastFault())
		}
		return Judge(c, r.Inquiry, merged)
	})
	if err == nil {
		d.NoteOwnPastSought()
	}
	return err
}

// hurryPaths has every path that is down tried again, and silent ones dialled soon, until done is called.
func hurryPaths(ctx context.Context, d *driver.Driver) (done func()) {
	done = func() {}
	deadline, _ := ctx.Deadline()
	_ = d.View(func(*core.Core) error {
		if d.Paths() != nil {
			done = d.Paths().Hurry(deadline)
		}
		return nil
	})
	return done
}

// hearOut lets the round end, and then waits for as long as its verdict may yet get an answer that it needs.
func (r round) hearOut(ctx context.Context, d *driver.Driver) error {
	patience := ctx
	if _, limited := ctx.Deadline(); !limited {
		var cancel context.CancelFunc
		patience, cancel = context.WithTimeout(ctx, longestWait)
		defer cancel()
	}
	var v tally.Verdict
	settled := func(c *core.Core) bool {
		if v = (tally.Verdict{Heard: true}); c == r.core {
			v = r.Verdict()
		}
		return !v.Waiting
	}
	for unverified := r.open; ; {
		if err := finishRound(ctx, d, r.core); err != nil {
			return err
		}
		_ = d.View(func(c *core.Core) error { settled(c); return nil })
		lost := false
		if !v.Reached() && !v.Waiting {
			// A relay with nobody on it is as silent as a connection that has died.
			lost, unverified = unverified.Verify(patience), nil
		}
		if !v.Waiting && !lost {
			return nil
		}
		if d.Await(patience, settled) != nil || patience.Err() != nil {
			return ctx.Err()
		}
		if !v.Reached() {
			askAgain(d) // A relay that has opened only now may have the peers, who need time to answer.
		}
	}
}

// AwaitSlots gives a device that has just been paired, or has paired another, time to leave word in its mailboxes.
// The process may end next, and without that word its peers' Sync would fail for as long as it stays off.
func AwaitSlots(ctx context.Context, d *driver.Driver) {
	ctx, cancel := context.WithTimeout(ctx, slotWait)
	defer cancel()
	_ = d.Await(ctx, func(c *core.Core) bool { return !c.Scheduler.LacksSlot() })
}

func askAgain(d *driver.Driver) {
	_ = d.Do(func(c *core.Core) error { c.Scheduler.Refresh(true); return nil })
}

// finishRound waits for the servers, and then looks on the local network and at the configured
// addresses for the peers that they have not brought.
func finishRound(ctx context.Context, d *driver.Driver, began *core.Core) error {
	over := func(c *core.Core) bool { return c != began || c.Scheduler.Idle() && !d.BusyAside() }
	start := time.Now()
	err := d.Await(ctx, over)
	for first := true; err == nil; first = false {
		var searching, linking, idle bool
		err = d.View(func(c *core.Core) error {
			searching = first && c == began && !d.Options().Network.NoDiscovery && d.SeekPeers(true)
			// The core waits for the first answer on a link, which may have come up since it was last idle.
			linking, idle = c == began && isLinking(d, time.Since(start)), over(c)
			return nil
		})
		if err != nil || !searching && !linking && idle {
			break
		}
		select {
		case <-time.After(localSearch):
			err = d.Await(ctx, over)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// isLinking reports whether a configured address may yet bring a peer that has not answered. It needs the lock.
func isLinking(d *driver.Driver, waited time.Duration) bool {
	if d.Paths() == nil || !slices.ContainsFunc(d.Replica().Peers.All(), func(p *replica.Peer) bool { return !d.Core().Scheduler.Answered(p.ID) }) {
		return false
	}
	some, answered := d.Paths().Unlinked()
	return some && (waited < knockWait || answered && waited < linkWait)
}

// WaitSynced keeps the device online until a peer holds a revision, or none could.
func WaitSynced(ctx context.Context, d *driver.Driver, hash format.Hash) error {
	defer d.Release(ctx)
	if err := d.Acquire(); err != nil {
		return err
	}
	var hopeless error
	err := d.Await(ctx, func(c *core.Core) bool {
		switch {
		case c.Replica.Acks.Synced(hash):
			return true
		case !c.Replica.Self().Paired():
			hopeless = replica.ErrNotPaired
		case len(c.Replica.Peers.All()) == 0:
			hopeless = fmt.Errorf("%w: no other device is paired", errs.ErrLocalOnly)
		}
		return hopeless != nil
	})
	if err != nil && errors.Is(err, ctx.Err()) {
		return errs.Sentence{errs.ErrLocalOnly, err}
	}
	return errors.Join(err, hopeless)
}

// slotRounds allows for mailboxes that are slower than a peer, whose answer ends a round.
const slotRounds = 3

// ReadSlots does rounds until the device may leave its mailbox slots for good, or has tried enough.
func ReadSlots(ctx context.Context, d *driver.Driver) {
	needed := false
	_ = d.View(func(c *core.Core) error { needed = c.Scheduler.LeavesInMailboxes() || !c.MayLeaveSlots(); return nil })
	if !needed || d.LacksLinkKey() {
		return
	}
	defer d.Release(ctx)
	if d.Acquire() != nil {
		return
	}
	for i := 0; i < slotRounds && needed && ctx.Err() == nil; i++ {
		_ = Sync(ctx, d, false)
		_ = d.View(func(c *core.Core) error { needed = !c.MayLeaveSlots(); return nil })
	}
}

// FetchOwnPast does a round, and says why the device may still lack something that its keys have signed.
func FetchOwnPast(ctx context.Context, d *driver.Driver) (shortfall string, err error) {
	switch err = Sync(ctx, d, false); {
	case errors.Is(err, errs.ErrUnreached) || errors.Is(err, errs.ErrBehind):
		shortfall = err.Error()
	case err != nil && !errors.Is(err, errs.ErrLocalOnly):
		return "", err
	}
	d.NoteOwnPastSought()
	return shortfall, nil
}
