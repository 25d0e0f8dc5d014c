package page

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// knockPause is the time between two tries at a daemon that is not there.
const knockPause = 100 * time.Millisecond

// keeper runs a daemon in this process if none runs. It does not step in by itself for one that stops,
// which would keep a service from restarting.
type keeper struct {
	ctx  context.Context
	cfg  daemon.Config
	runs sync.WaitGroup

	mu      sync.Mutex
	running bool
	failure error // of its last run
}

func (k *keeper) start() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.running || k.ctx.Err() != nil {
		return
	}
	k.running, k.failure = true, nil
	k.runs.Go(func() {
		err := daemon.Run(k.ctx, k.cfg, nil)
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.running = false; !errors.Is(err, daemon.ErrRunning) {
			k.failure = err
		}
	})
}

// event tells the page to look again.
type event struct {
	// Phase is "open" or "locked"; or, with no daemon, "starting", "stopped" or "new".
	Phase   string `json:"phase"`
	Problem string `json:"problem,omitempty"`
}

// absence says why no daemon answers. A try at one has failed with err.
func (k *keeper) absence(err error) event {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.running:
		return event{Phase: "starting"}
	case errors.Is(k.failure, keystead.ErrNoVault):
		return event{Phase: "new"}
	}
	return event{"stopped", cmp.Or(k.failure, err).Error()}
}

// events sends a step whenever anything changes, for as long as the tab listens.
func (c *call) events(ops.None) (ops.None, error) {
	if c.keeper.absence(daemon.ErrNoDaemon).Phase == "new" { // A command may have made a vault since.
		c.keeper.start()
	}
	for last := (event{}); c.ctx.Err() == nil; c.pause() {
		err := daemon.Watch(c.ctx, c.client, func(e daemon.Event) {
			if last = (event{Phase: "open"}); e.Locked {
				last.Phase = "locked"
			}
			_ = c.step(last) // If the tab has gone, ctx ends.
		})
		if now := c.keeper.absence(errors.Join(err, c.client.Release())); now != last && c.ctx.Err() == nil {
			last = now
			_ = c.step(now)
		}
	}
	return ops.None{}, c.ctx.Err()
}

func (c *call) pause() {
	select {
	case <-c.ctx.Done():
	case <-time.After(knockPause):
	}
}

// start returns once a daemon runs.
func (c *call) start(ops.None) (ops.None, error) {
	for c.keeper.start(); c.ctx.Err() == nil; c.pause() {
		now := c.keeper.absence(daemon.ErrNoDaemon)
		if daemon.Runs(c.ctx, c.Daemon) || now.Phase == "new" {
			break
		} else if now.Phase == "stopped" {
			return ops.None{}, errors.New(now.Problem)
		}
	}
	return ops.None{}, c.ctx.Err()
}

func (c *call) unlock(passphrase string) (ops.None, error) {
	_, err := daemon.Unlock.Call(c.ctx, c.client, daemon.Unlocking{Passphrase: []byte(passphrase)})
	return ops.None{}, err
}

// touch puts off auto-lock, as any read would. The page calls it while the owner types or clicks.
func (c *call) touch(ops.None) (ops.None, error) {
	_, err := ops.ConflictsAt.Call(c.ctx, c.client, "")
	return ops.None{}, err
}
