package page

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/bell"
	"keystead.example/keystead/internal/host/memory"
)

// heartbeat bounds a tab's wait for news. The tab thus knows soon when nothing answers,
// and several tabs never use up the six connections that a browser allows them.
const heartbeat = time.Second

// Event is how the host stands.
type Event struct {
	// Phase is "open" or "locked"; or, with no vault open, "starting", "stopped" or "new".
	Phase   string `json:"phase"`
	Problem string `json:"problem,omitempty"`
	// Serial changes whenever the page should look again.
	Serial int `json:"serial"`
}

// News follows the host for all tabs.
type News struct {
	changed bell.Bell

	mu   sync.Mutex
	last Event
	// forgetting is set while a release of memory is due.
	forgetting atomic.Bool
}

// Forget soon overwrites the secrets that requests have left in memory. It waits for their connections to close.
func (n *News) Forget() {
	if !n.forgetting.Swap(true) {
		time.AfterFunc(heartbeat, func() {
			n.forgetting.Store(false)
			memory.Release()
		})
	}
}

// Latest returns the last event.
func (n *News) Latest() Event {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.last
}

// Publish has the tabs look again.
func (n *News) Publish(e Event) { n.revise(func(Event) (Event, bool) { return e, true }) }

// revise publishes what look finds, if that is news. Nothing newer can come in between, and be replaced.
func (n *News) revise(look func(last Event) (now Event, isNews bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now, isNews := look(n.last); isNews {
		now.Serial = n.last.Serial + 1
		if n.last = now; now.Phase != "open" {
			n.Forget()
		}
		n.changed.Ring()
	}
}

// Await returns once there is news since the serial that a tab has seen, or else at the heartbeat.
func (n *News) Await(ctx context.Context, seen int) {
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	if changed := n.changed.Next(); n.Latest().Serial == seen {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
