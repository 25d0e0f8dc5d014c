package follower

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
)

// Proofs that the keeper has not taken are sent again after a pause, which doubles. Each vault of a liar may be sending one.
const firstProofPause, longestProofPause = 30 * time.Second, 6 * time.Hour

// accuser sends a pool's keeper the proofs against mailboxes that it still has in service.
// Nothing is stored: the edition shows which are yet to be sent.
type accuser struct {
	stop context.CancelFunc // nil unless proofs are on their way
	told []wire.Key
	// Nothing is due until the acts or the edition differ from these, or retryAt has come.
	acts    format.Digest
	serial  uint64
	retryAt time.Time
	pause   time.Duration
}

func (f *Follower) accuse(c *core.Core) {
	a, list := &f.accuser, c.Replica.Editions.Servers()
	if a.stop != nil || !list.HasKeeper() || time.Now().Before(a.retryAt) {
		return
	}
	acts := c.Replica.Roster().Digest
	if a.retryAt.IsZero() && acts == a.acts && list.Serial == a.serial {
		return
	}
	a.acts, a.serial, a.retryAt = acts, list.Serial, time.Time{}
	var text []byte
	var liars []wire.Key
	for _, fault := range c.Replica.Places.Convictions() {
		if _, listed := list.Find(wire.Mailbox, fault.Server); listed && !slices.Contains(list.Retiring, fault.Server) && !slices.Contains(a.told, fault.Server) {
			text, liars = append(text, format.ProofText((&format.Proof{Fault: fault}).Marshal())...), append(liars, fault.Server)
		}
	}
	if !transport.HasSockets || liars == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), editionTimeout)
	a.stop = cancel
	go func() {
		defer cancel()
		via := f.web()
		defer via.CloseIdleConnections()
		err := publisher.SendProofs(ctx, via, list.URL, text)
		_ = f.device.Do(func(*core.Core) error {
			if a.stop = nil; err == nil {
				a.told, a.pause = append(a.told, liars...), 0
				return nil
			}
			f.logger.Warn("cannot tell the pool's keeper of a mailbox that has lied", "error", err)
			a.pause = min(max(2*a.pause, firstProofPause), longestProofPause)
			a.retryAt = time.Now().Add(a.pause - rand.N(a.pause/2))
			return nil
		})
	}()
}
