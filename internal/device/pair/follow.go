package pair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/replica"
)

// broughtWait is how long a device that has followed waits for its values to be synced. The inviting one may have gone offline.
const broughtWait = 2 * time.Second

// ErrUnrelated refuses a folder that would follow a move which was not made from its vault.
var ErrUnrelated = fmt.Errorf("%w, and the inviting device's vault was not made from it", errs.ErrVaultExists)

// checkMove refuses a newcomer that would find that out once it is paired, and delete its store.
func (i *Invitation) checkMove() error {
	if i.request.Leaves == nil {
		return nil
	}
	related, err := driver.Query(i.device, func(s *records.State) (bool, error) { return transfer.CameFrom(s, *i.request.Leaves), nil })
	if err == nil && !related {
		return ErrUnrelated
	}
	return err
}

// ConfirmMove follows the opening of a store that has just become its folder's vault, and has acknowledged nothing so far.
// It waits a while for the sponsor to hear that, and to store what the folder has brought. Otherwise the next sync does both.
func ConfirmMove(ctx context.Context, d *driver.Driver) {
	await := func(most time.Duration, done func(*core.Core) bool) {
		wait, cancel := context.WithTimeout(ctx, most)
		defer cancel()
		_ = d.Await(wait, done)
	}
	var sound uint64
	_ = d.Do(func(c *core.Core) error {
		sound = c.Replica.Statement().Counter
		c.Scheduler.Refresh(true)
		return nil
	})
	await(sponsorSilence, func(c *core.Core) bool {
		unaware := func(p *replica.Peer) bool { return p.ID == c.Replica.Self().Admission.Author && p.Echoed < sound }
		return !slices.ContainsFunc(c.Replica.Peers.All(), unaware)
	})
	await(broughtWait, func(c *core.Core) bool { return c.Replica.Acks.LocalOnly() == 0 })
	rounds.AwaitSlots(ctx, d)
}
