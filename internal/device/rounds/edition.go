package rounds

import (
	"context"
	"errors"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/sync/core"
)

// editionWait is how long a Sync that has reached someone waits for the publisher too, unless that has proved too short.
const editionWait = 3 * time.Second

// awaitEdition lets a fetch that is under way end, and reports whether the vault has moved on from an edition.
func awaitEdition(ctx context.Context, d *driver.Driver, r round) (moved bool) {
	var follows, reached, slow bool
	_ = d.View(func(c *core.Core) error {
		d.FollowPublisher()
		follows, reached, slow = c.Replica.Editions.Serial() != 0, c.Replica.Contact.InTouch(), c.Replica.Editions.Slow()
		return nil
	})
	if !follows {
		return false
	}
	if deadline, limited := ctx.Deadline(); reached && (limited || !slow) {
		wait := editionWait
		if slow { // The rest is for a round on the new servers.
			wait = max(wait, time.Until(deadline)-editionWait)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, wait)
		defer cancel()
	}
	err := d.Await(ctx, func(c *core.Core) bool {
		moved = c == r.core && c.Replica.Editions.Serial() != 0 && c.Replica.Editions.Servers() != r.servers
		return moved || !d.Follower().Fetching()
	})
	if errors.Is(err, context.DeadlineExceeded) {
		_ = d.Do(func(c *core.Core) error {
			if d.Follower().Fetching() {
				c.Replica.Editions.Outwaited()
			}
			return nil
		})
	}
	return moved
}
