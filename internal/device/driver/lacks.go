package driver

import (
	"context"
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/status"
)

// comingWait is how long a copy of the vault waits for what is being fetched.
const comingWait = 10 * time.Second

// AwaitComing gives a running round some time to bring what it is fetching, so that a copy of the vault does not fall short of that.
func (d *Driver) AwaitComing() {
	ctx, cancel := context.WithTimeout(context.Background(), comingWait)
	defer cancel()
	// If it fails, the copy says what it lacks, or that the vault has closed.
	_ = d.Await(ctx, func(c *core.Core) bool {
		return !slices.ContainsFunc(c.Lacks(), func(l status.Lack) bool { return l.Coming })
	})
}
