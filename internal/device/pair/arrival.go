package pair

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

var errNewcomerLeft = errs.Also(errors.New("it has stopped answering; run `keystead sync` there and here, "+
	"or if it has no vault, `keystead devices remove` it and invite it again"), errs.ErrNoAnswer)

// awaitNewcomer waits until a device that has been admitted has signed that it holds a frontier.
// It is called again after each pause in which it has sent nothing, and given up after newcomerPauses of them in a row.
func awaitNewcomer(ctx context.Context, d *driver.Driver, n *Newcomer, id format.DeviceID, frontier []format.Ref, pause time.Duration) error {
	var (
		out         bool
		spoke, last time.Duration
		err         error
	)
	arrived := func(c *core.Core) bool {
		out, n.Incomplete, spoke = !c.Replica.Roster().Get(id).Paired(), c.Replica.Newcomers.LacksParts(id), c.Scheduler.SpokeAt(id)
		return out || c.Replica.Newcomers.Reached(id, frontier)
	}
	for silent := 0; ; last = spoke {
		wait, cancel := context.WithTimeout(ctx, pause)
		err = d.Await(wait, arrived)
		if cancel(); ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			break
		}
		if spoke != last {
			silent = 0
			continue
		}
		if silent++; silent == newcomerPauses {
			err = errNewcomerLeft
			break
		}
		_ = d.Do(func(c *core.Core) error { c.Scheduler.Refresh(true); return nil }) // The next wait sees a closing.
	}
	switch {
	case err != nil:
		return fmt.Errorf("%q is paired, but has not confirmed that it holds the vault: %w", n.Name, err)
	case out:
		return fmt.Errorf("%q was removed or suspended before it held the vault", n.Name)
	}
	return nil
}
