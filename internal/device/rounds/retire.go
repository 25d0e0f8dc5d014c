package rounds

import (
	"context"
	"errors"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// retireAgain is how long a leaver waits before it asks again. A removal is told only once, and may have been missed.
const retireAgain = 2 * time.Second

// Retire takes a device through whichever steps of retiring are left, and returns its heir.
func Retire(ctx context.Context, d *driver.Driver) (*membership.Member, error) {
	if heir, err := d.EraseRetired(); err == nil || errors.Is(err, errs.ErrClosed) {
		return heir, err
	}
	defer d.Release(ctx)
	if err := d.Acquire(); err != nil {
		return nil, err
	}
	isOut := func(c *core.Core) bool { return !c.Replica.Self().Paired() }
	var stood bool
	if err := d.View(func(c *core.Core) error { stood = c.Replica.Retiring(); return nil }); err != nil {
		return nil, err
	}
	// A round need not succeed. The request judges by the mailboxes that it has read, and the doubts that it has brought.
	for {
		_ = Sync(ctx, d, false)
		asked := d.AskToRetire(stood)
		stood = stood || asked == nil
		localOnly := errors.Is(asked, replica.ErrNotHandedOver)
		if errors.Is(asked, replica.ErrNotPaired) {
			return d.EraseRetired()
		} else if asked != nil && !localOnly && !errors.Is(asked, driver.ErrSlotsUnread) {
			return nil, asked
		}
		pause, cancel := context.WithTimeout(ctx, retireAgain)
		stays := false
		err := d.Await(pause, func(c *core.Core) bool {
			stays = stood && !c.Replica.Retiring()
			return stays || isOut(c) || localOnly && c.Replica.Acks.WithoutBrowsers().LocalOnly() == 0
		})
		if cancel(); stays {
			return nil, driver.ErrStays
		} else if err == nil && asked == nil {
			return d.EraseRetired()
		}
		switch {
		case ctx.Err() == nil && !errors.Is(err, errs.ErrClosed):
		case !errors.Is(err, context.DeadlineExceeded) && err != nil:
			return nil, err
		case localOnly:
			return nil, errs.Also(asked, errs.ErrLocalOnly)
		case asked != nil:
			return nil, asked
		default:
			return nil, errs.Also(replica.ErrUnanswered, replica.ErrRetiring)
		}
	}
}
