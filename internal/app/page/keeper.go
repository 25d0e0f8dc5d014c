//go:build !js

package page

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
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
func (k *keeper) absence(err error) Event {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.running:
		return Event{Phase: "starting"}
	case errors.Is(k.failure, keystead.ErrNoVault):
		return Event{Phase: "new"}
	}
	return Event{Phase: "stopped", Problem: cmp.Or(k.failure, err).Error()}
}

func pause(ctx context.Context) { _ = sleep.For(ctx, knockPause) }

// follow runs until the keeper's context ends.
func (k *keeper) follow(n *News) {
	client := daemon.NewGuest(k.cfg)
	for ; k.ctx.Err() == nil; pause(k.ctx) {
		err := daemon.Watch(k.ctx, client, func(e daemon.Event) {
			if e.Locked {
				n.Publish(Event{Phase: "locked"})
			} else {
				n.Publish(Event{Phase: "open"})
			}
		})
		err = errors.Join(err, client.Release())
		n.revise(func(last Event) (Event, bool) {
			now := k.absence(err)
			now.Serial = last.Serial
			return now, now != last && k.ctx.Err() == nil
		})
	}
}
