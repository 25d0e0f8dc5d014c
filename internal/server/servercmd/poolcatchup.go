package servercmd

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/pool"
)

// A keeper cannot tell that its history is from a backup, and what it signed on one would outrank the editions that it has forgotten.
// So after each start it asks its servers for those, and signs nothing meanwhile.

// maxWaits is how many rounds it waits for members that do not answer, while some do. Servers that its history lacks are due to register twice in that time.
const maxWaits = 2 * roundsPerRegistration

// askMembers ends the wait once all members have been asked and most have shown an edition, or else counts one round of it.
func (k *keeper) askMembers(ctx context.Context) {
	for again := true; again; { // A later edition may name further servers.
		k.mu.Lock()
		waits, had := k.waits, k.signed
		var members []pool.Registration
		for _, m := range k.pool.Members {
			members = append(members, m.Registration)
		}
		k.mu.Unlock()
		if waits == 0 {
			return
		}
		var answered atomic.Int64
		var asks errgroup.Group
		asks.SetLimit(probesAtOnce)
		for _, m := range members {
			asks.Go(func() error {
				if k.askForEdition(ctx, m) {
					answered.Add(1)
				}
				return nil
			})
		}
		if _ = asks.Wait(); ctx.Err() != nil {
			return
		}
		k.mu.Lock()
		switch again = k.signed != had; {
		case again:
		case 2*int(answered.Load()) > len(members):
			k.waits = 0
		case answered.Load() == 0 && !k.reaches: // The fault may be at this end, and then no server can have registered either.
			k.Logger.Warn("no server can be reached, so the keeper signs nothing")
		default:
			k.waits--
			k.Logger.Warn("most servers have not shown their edition, so the keeper waits before it signs", "rounds_left", k.waits)
		}
		k.mu.Unlock()
	}
	k.noteChange()
}

// askForEdition reports whether a server showed an edition, and goes on from that if it is a later one of this keeper's.
func (k *keeper) askForEdition(ctx context.Context, r pool.Registration) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	list, answered := publisher.FromServers(ctx, k.prober.dialer(), []wire.Server{{Addr: r.Addrs[0], Key: r.Key}}, k.served.Load().list, 1)
	// What an earlier keeper's key has signed may be a thief's.
	if list != nil && list.Signed() && list.Charter != nil && list.Charter.Keeper == publicHalf(k.key) {
		k.mu.Lock()
		defer k.mu.Unlock()
		if list.Signature != k.signed.Signature && list.MayReplace(k.signed) == nil {
			k.goOnFrom(list)
		}
	}
	return answered > 0
}

func (k *keeper) goOnFrom(list *serverlist.List) {
	k.Logger.Warn("the pool's history is older than a server's edition, so the keeper goes on from that", "serial", list.Serial)
	k.signed = list
	k.pool.CatchUp(list, k.Now())
	if k.checkCharter(k.charter) != nil { // The charter's file is from the backup too.
		k.charter = list
	}
	k.pool.SetCharter(k.charter)
	k.noteChange()
}
