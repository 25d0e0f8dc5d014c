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
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/replica"
)

const (
	// localSearch is how long Sync waits for a link to a peer on the local network.
	localSearch = 200 * time.Millisecond
	// It waits for knockWait at a configured address, and for linkWait if a device answers there.
	knockWait, linkWait = 2 * time.Second, 10 * time.Second
	// It waits for redialWait after connections from before it have turned out to be dead.
	redialWait = 5 * time.Second
	// It waits for lateWait on a mailbox that is connected and has not answered, if nobody else has.
	lateWait = 18 * time.Second
	// A pairing waits for slotWait on the mailboxes.
	slotWait = 2 * time.Second
	// editionWait is how long a Sync that has reached someone waits for the publisher too.
	editionWait = 3 * time.Second
)

// round is how things stood when a Sync began.
type round struct {
	core    *core.Core
	answers uint64
	servers *serverlist.List
	open    paths.Connections
}

// Sync does one round by every path, and says how it fell short. With stay, the device stays connected.
func Sync(ctx context.Context, d *driver.Driver, stay bool) error {
	defer d.Release(ctx)
	var r round
	err := d.AcquireNow(stay, func() {
		r = round{d.Core(), d.Core().Scheduler.TellingAnswers(), d.Replica().Editions.Servers(), nil}
		if d.Paths() != nil {
			r.open = d.Paths().Connections()
		}
		r.core.Scheduler.Refresh(true)
	})
	if err == nil {
		defer hurryPaths(d)()
		err = finishRound(ctx, d, r.core)
	}
	if err == nil && awaitSomebody(ctx, d, r) {
		err = repeatRound(ctx, d, r)
	}
	if err == nil && r.servers.Followed() && awaitEdition(ctx, d, r) {
		err = repeatRound(ctx, d, r)
	}
	if err == nil {
		d.Pusher().WakePeers(ctx)
	}
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	d.AwaitRecords()
	return d.View(func(c *core.Core) error {
		switch {
		case c != r.core:
			return fmt.Errorf("the round was cut short: %w", d.LastFault())
		case c.Replica.Joining():
			return replica.ErrJoining
		case c.Replica.Roster().Get(c.Replica.ID()).Standing() != membership.Paired:
			return replica.ErrNotPaired
		}
		return verdict(d, r)
	})
}

// hurryPaths has silent mailboxes dialled in time for a round, until done is called.
func hurryPaths(d *driver.Driver) (done func()) {
	done = func() {}
	_ = d.View(func(*core.Core) error {
		if d.Paths() != nil {
			done = d.Paths().Hurry()
		}
		return nil
	})
	return done
}

// awaitSomebody gives a round that has reached nobody a while longer, and reports whether there was a reason to.
// A round ends sooner than a silent connection is given up, and sooner than a mailbox with a busy disk or a third name server may answer.
func awaitSomebody(ctx context.Context, d *driver.Driver, r round) bool {
	over := func(c *core.Core) bool { return c != r.core || reached(d, r) }
	done, late := true, false
	_ = d.View(func(c *core.Core) error {
		done, late = over(c), c.Scheduler.AwaitsMailbox() || d.Paths() != nil && d.Paths().AwaitsNames()
		return nil
	})
	if done {
		return false
	}
	wait := lateWait
	if r.open.Verify(ctx) {
		wait = redialWait
	} else if !late {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	_ = d.Await(ctx, over)
	return true
}

// AwaitSlots gives a device that has just been paired, or has paired another, time to leave word in its mailboxes.
// The process may end next, and without that word its peers' Sync would fail for as long as it stays off.
func AwaitSlots(ctx context.Context, d *driver.Driver) {
	ctx, cancel := context.WithTimeout(ctx, slotWait)
	defer cancel()
	_ = d.Await(ctx, func(c *core.Core) bool { return !c.Scheduler.LacksSlot() })
}

func repeatRound(ctx context.Context, d *driver.Driver, r round) error {
	_ = d.Do(func(c *core.Core) error { c.Scheduler.Refresh(true); return nil })
	return finishRound(ctx, d, r.core)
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

// awaitEdition lets a fetch that is under way end, and reports whether the vault has moved on from an edition.
func awaitEdition(ctx context.Context, d *driver.Driver, r round) (moved bool) {
	reached := false
	_ = d.View(func(c *core.Core) error {
		d.FollowPublisher()
		reached = c.Replica.Contact.InTouch()
		return nil
	})
	if reached {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, editionWait)
		defer cancel()
	}
	_ = d.Await(ctx, func(c *core.Core) bool {
		moved = c == r.core && c.Replica.Editions.Servers().Followed() && c.Replica.Editions.Servers() != r.servers
		return !d.Follower().Fetching()
	})
	return moved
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

// FetchOwnPast does a round, and says why the device may still lack something that its keys have signed.
func FetchOwnPast(ctx context.Context, d *driver.Driver) (shortfall string, err error) {
	switch err = Sync(ctx, d, false); {
	case errors.Is(err, errs.ErrUnreached) || errors.Is(err, errs.ErrBehind):
		return err.Error(), nil
	case errors.Is(err, errs.ErrLocalOnly):
		return "", nil
	}
	return "", err
}
