package rounds

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/push"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
)

const (
	// longestWake bounds a wake that has no deadline.
	longestWake = 25 * time.Second
	// hintWait is how long a woken device waits for what a push has hinted at, which may still be on its way to a mailbox.
	hintWait = 10 * time.Second
	// leaveTime is kept back from a wake's deadline, for the last messages to leave and the files to close.
	leaveTime = 750 * time.Millisecond
)

// Wake has work end before ctx's deadline, and does not wait for it beyond that: a system kills an app that overstays.
// After a cancellation it does wait, since the work may hold the folder.
func Wake(ctx context.Context, message []byte, work func(context.Context, []byte, *atomic.Bool) error) (bool, error) {
	message = bytes.Clone(message) // The work may outlast the call.
	allowed := longestWake
	var overdue <-chan time.Time
	if deadline, ok := ctx.Deadline(); ok {
		allowed = max(time.Until(deadline)-leaveTime, time.Until(deadline)/2)
		overdue = time.After(time.Until(deadline))
	}
	var changed atomic.Bool
	done := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, allowed)
		defer cancel()
		done <- work(ctx, message, &changed)
	}()
	select {
	case err := <-done:
		if err != nil && errors.Is(ctx.Err(), context.Canceled) {
			err = ctx.Err()
		}
		return changed.Load(), err
	case <-overdue:
		return changed.Load(), cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
}

// ReceivePush takes in a pushed message, and syncs. It keeps changed up to date, since Wake may return first.
func ReceivePush(ctx context.Context, d *driver.Driver, message []byte, changed *atomic.Bool) error {
	var before format.Hash
	var sender format.DeviceID
	err := d.Do(func(c *core.Core) (err error) {
		before = c.Replica.Graph().Head()
		if sender, err = c.Replica.TakePush(push.Decrypt(c, message)); err != nil {
			return errs.Also(fmt.Errorf("pushed message: %w", err), records.ErrInvalid)
		}
		return nil
	})
	look := func() {
		_ = d.View(func(c *core.Core) error { changed.Store(c.Replica.Graph().Head() != before); return nil })
	}
	if look(); err != nil {
		return err
	}
	defer look()
	defer d.Release(ctx)
	if err := d.Acquire(); err != nil {
		return err
	}
	if err = Sync(ctx, d, false); errors.Is(err, errs.ErrBehind) && awaitHinted(ctx, d, sender) {
		err = Sync(ctx, d, false)
	}
	if errors.Is(err, errs.ErrLocalOnly) && !errors.Is(err, errs.ErrUnreached) && !errors.Is(err, errs.ErrBehind) {
		return nil
	}
	return err
}

// awaitHinted reports whether a peer held something that this device lacked, and now has.
func awaitHinted(ctx context.Context, d *driver.Driver, peer format.DeviceID) (waited bool) {
	ctx, cancel := context.WithTimeout(ctx, hintWait)
	defer cancel()
	err := d.Await(ctx, func(c *core.Core) bool {
		lacks := c.Replica.Contact.Awaits(peer)
		waited = waited || lacks
		return !lacks
	})
	return waited && err == nil
}
