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
	"keystead.example/keystead/internal/host/sleep"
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
	return event{Phase: "stopped", Problem: cmp.Or(k.failure, err).Error()}
}

func pause(ctx context.Context) { _ = sleep.For(ctx, knockPause) }

// start returns once a daemon runs.
func (c *call) start(ops.None) (ops.None, error) {
	for c.keeper.start(); c.ctx.Err() == nil; pause(c.ctx) {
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

// lock waits for a daemon that is suspended, also if the tab closes meanwhile: the owner has left, and counts on it.
func (c *call) lock(in ops.None) (ops.None, error) {
	for {
		_, err := daemon.Lock.Call(c.keeper.ctx, c.client, in)
		switch {
		case errors.Is(err, daemon.ErrNoDaemon), errors.Is(err, daemon.ErrInterrupted): // its keys went with it
			return in, nil
		case !errors.Is(err, daemon.ErrSilent):
			return in, err
		}
	}
}

// touch puts off auto-lock, as any read would. The page calls it while the owner types or clicks.
func (c *call) touch(ops.None) (ops.None, error) {
	_, err := ops.ConflictsAt.Call(c.ctx, c.client, "")
	return ops.None{}, err
}
