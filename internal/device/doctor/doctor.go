// Package doctor has the part of a diagnosis that uses the network. The library adds what the status shows.
package doctor

import (
	"context"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/replica"
)

// longestRound is what the round has if the diagnosis has no deadline.
const longestRound = 15 * time.Second

// TryRound syncs, so that the status is fresh, and returns what Sync does. It leaves half of the time to the other checks.
func TryRound(ctx context.Context, d *driver.Driver) error {
	allowed := longestRound
	if deadline, ok := ctx.Deadline(); ok {
		allowed = time.Until(deadline) / 2
	}
	round, cancel := context.WithTimeout(ctx, allowed)
	defer cancel()
	err := rounds.Sync(round, d, false)
	awaitLaggards(round, d)
	return err
}

// awaitLaggards gives the peers that seem to differ more time than a round does. One on a busy machine
// would otherwise be reported by a statement that it is about to replace. One that is absent is not waited for.
func awaitLaggards(ctx context.Context, d *driver.Driver) {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = d.Await(ctx, func(c *core.Core) bool { // Those that stay silent show in the status.
		return !slices.ContainsFunc(c.Replica.Peers.All(), func(p *replica.Peer) bool {
			differs := c.Replica.Offers.HasRevisionsFor(p) || c.Replica.Contact.MustFetchFrom(p)
			return differs && c.Scheduler.MayAnswer(p.ID)
		})
	})
}

// CheckNetwork says what stands between the device and its servers, and their list.
func CheckNetwork(ctx context.Context, d *driver.Driver) (checks []paths.Check) {
	var manager driver.Links
	hasServers := false
	_ = d.View(func(c *core.Core) error {
		manager, hasServers = d.Paths(), c.Replica.Places.AllServers() != nil
		if fault := d.Follower().Fault(); fault != nil {
			checks = append(checks, paths.Check{
				Name: "server list", Detail: "its latest edition could not be fetched: " + fault.Error(),
				Hint: "the servers in use go on working; if this lasts, ask the list's publisher",
			})
		}
		return nil
	})
	if !hasServers || d.Options().Network.NoServers {
		checks = append(checks, paths.Check{Name: "servers", OK: true, Detail: "none in use: devices sync only when they can reach each other directly"})
	}
	if manager != nil {
		checks = append(checks, manager.Diagnose(ctx)...)
	}
	_ = d.View(func(c *core.Core) error {
		for i, check := range checks {
			if !check.OK && check.Mailbox != nil && c.Scheduler.OnlyForEarlierKeys(*check.Mailbox) {
				checks[i].OK, checks[i].Hint = true, ""
				checks[i].Detail = "is on an earlier list, and asked only for what this device's earlier keys may have left there: " + check.Detail
			}
		}
		return nil
	})
	return checks
}
