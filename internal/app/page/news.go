package page

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/host/memory"
)

// heartbeat bounds a tab's wait for news. The tab thus knows soon when nothing answers,
// and several tabs never use up the six connections that a browser allows them.
const heartbeat = time.Second

// event is how the daemon stands.
type event struct {
	// Phase is "open" or "locked"; or, with no daemon, "starting", "stopped" or "new".
	Phase   string `json:"phase"`
	Problem string `json:"problem,omitempty"`
	// Serial changes whenever the page should look again.
	Serial int `json:"serial"`
}

// news follows the daemon for all tabs.
type news struct {
	changed daemon.Bell

	mu   sync.Mutex
	last event
	// forgetting is set while a release of memory is due.
	forgetting atomic.Bool
}

// forget soon overwrites the secrets that requests have left in memory. It waits for their connections to close.
func (n *news) forget() {
	if !n.forgetting.Swap(true) {
		time.AfterFunc(heartbeat, func() {
			n.forgetting.Store(false)
			memory.Release()
		})
	}
}

func (n *news) latest() event {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.last
}

func (n *news) publish(e event) { n.revise(func(event) (event, bool) { return e, true }) }

// revise publishes what look finds, if that is news. Nothing newer can come in between, and be replaced.
func (n *news) revise(look func(last event) (now event, isNews bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now, isNews := look(n.last); isNews {
		now.Serial = n.last.Serial + 1
		if n.last = now; now.Phase != "open" {
			n.forget()
		}
		n.changed.Ring()
	}
}

// follow runs until the keeper's context ends.
func (n *news) follow(k *keeper) {
	client := daemon.NewGuest(k.cfg)
	for ; k.ctx.Err() == nil; pause(k.ctx) {
		err := daemon.Watch(k.ctx, client, func(e daemon.Event) {
			if e.Locked {
				n.publish(event{Phase: "locked"})
			} else {
				n.publish(event{Phase: "open"})
			}
		})
		err = errors.Join(err, client.Release())
		n.revise(func(last event) (event, bool) {
			now := k.absence(err)
			now.Serial = last.Serial
			return now, now != last && k.ctx.Err() == nil
		})
	}
}

// events answers once there is news since the serial that the tab has seen, or else at the heartbeat.
// It does not answer for a daemon that does not.
func (c *call) events(seen int) (event, error) {
	if seen == 0 && c.keeper.absence(daemon.ErrNoDaemon).Phase == "new" { // A command may have made a vault since.
		c.keeper.start()
		// A daemon that has been found meanwhile does not say again how it stands.
		c.news.revise(func(last event) (event, bool) { return event{Phase: "starting"}, last.Phase == "new" })
	}
	ctx, cancel := context.WithTimeout(c.ctx, heartbeat)
	defer cancel()
	if changed := c.news.changed.Next(); c.news.latest().Serial == seen {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	for errors.Is(c.client.Attach(c.ctx), daemon.ErrSilent) {
		pause(c.ctx)
	}
	return c.news.latest(), c.ctx.Err()
}
