package pool

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// editions are those that the keeper has been seen to serve, oldest first.
type editions struct {
	mu   sync.Mutex
	seen []*serverlist.List
}

func (e *editions) all() []*serverlist.List {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.seen
}

func (e *editions) latest() *serverlist.List {
	if all := e.all(); all != nil {
		return all[len(all)-1]
	}
	return new(serverlist.List)
}

func (e *editions) inService(role wire.Role, key wire.Key) bool {
	list := e.latest()
	_, listed := list.Find(role, key)
	return listed && !slices.Contains(list.Retiring, key)
}

// watch asks more often than the keeper publishes.
func (r *run) watch(ctx context.Context, address string) {
	url, _, _ := serverlist.ParseAddress(address) // The keeper has printed it.
	via := new(http.Transport)
	defer via.CloseIdleConnections()
	for held := ""; sleep(ctx, min(r.ProbeEvery/12, 250*time.Millisecond)); {
		list, tag, _ := publisher.Fetch(ctx, via, url, held) // It may be dead.
		if list == nil {
			continue
		}
		if last := r.editions.latest(); list.Serial <= last.Serial {
			r.violated("another edition with serial %d follows %d", list.Serial, last.Serial)
		}
		r.editions.mu.Lock()
		r.editions.seen, held = append(r.editions.seen, list), tag
		r.editions.mu.Unlock()
	}
}
