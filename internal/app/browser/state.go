package browser

import (
	"context"
	"errors"
	"sync"
	"time"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/memory"
)

const (
	// daemonPoll is how often the host looks for a daemon while there is none.
	daemonPoll = 500 * time.Millisecond
	// firstLook is how long the first request waits to hear from the daemon, within the 500 ms that the extension allows.
	firstLook = 300 * time.Millisecond
	// revocationPoll is how often the host looks whether a browser that was given logins has been revoked.
	revocationPoll = time.Second
)

// state is the vault as the extension knows it.
type state struct {
	vault  string // its ID, under which the extension files its key
	closed error  // why nothing can be served, or nil
}

// follow reports each state of the daemon, and of any that takes its place.
func (h *host) follow(ctx context.Context, states chan<- state) {
	report := func(s state) {
		select {
		case states <- s:
		case <-ctx.Done():
		}
	}
	// This program is the installed one as it starts. So a daemon that differs from the start is the older, and any later one is the newer.
	for foundOlder := true; ctx.Err() == nil; {
		err := h.watch(ctx, report)
		differs := errors.Is(err, daemon.ErrVersion)
		if foundOlder = foundOlder && differs; differs {
			report(state{closed: errOldDaemon})
		} else {
			report(state{closed: errNoDaemon})
		}
		select {
		case <-ctx.Done():
		case <-time.After(daemonPoll):
		}
		if differs && !foundOlder {
			h.stop(err)
		}
	}
}

// watch follows one daemon until it goes.
func (h *host) watch(ctx context.Context, report func(state)) error {
	client := daemon.NewGuest(h.daemon)
	defer client.Release() //nolint:errcheck // only closing a vault can fail
	status, err := ops.Status.Peek(ctx, client, ops.None{})
	if err != nil {
		return err
	}
	rebuilt := make(chan struct{}, 1)
	var indexing sync.WaitGroup
	defer indexing.Wait()
	defer close(rebuilt)
	indexing.Go(func() {
		for range rebuilt {
			h.rebuildIndex(ctx)
		}
	})
	return daemon.Watch(ctx, client, func(e daemon.Event) {
		switch {
		case e.Kind == daemon.LockChanged && e.Locked:
			report(state{closed: errLocked})
		case e.Kind == daemon.LockChanged:
			report(state{vault: status.Vault})
		case e.Records != nil && e.Records.All && !e.Locked:
			select {
			case rebuilt <- struct{}{}:
			default:
			}
		}
	})
}

// rebuildIndex has the daemon index the sites now that it may have merged its records anew, so that no page waits for that.
func (h *host) rebuildIndex(ctx context.Context) {
	client := daemon.NewGuest(h.daemon)
	defer client.Release() //nolint:errcheck // only closing a vault can fail
	_, _ = ops.Logins.Peek(ctx, client, "localhost")
}

// announce tells the extension when the vault opens and closes. Without that, an open tab would go on filling.
// It closes known when requests may be answered.
func (h *host) announce(ctx context.Context, states <-chan state, known chan<- struct{}) {
	select {
	case s := <-states:
		h.adopt(s)
	case <-time.After(firstLook):
	}
	close(known)
	poll := time.NewTicker(revocationPoll)
	defer poll.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-states:
			if closed := h.adopt(s); closed {
				memory.Release() // which overwrites the replies
			}
		case <-poll.C:
			h.recallIfRevoked()
		}
	}
}

// adopt changes the state, and reports whether that has closed the vault.
func (h *host) adopt(s state) (closed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	wasOpen, open := h.state.closed == nil, s.closed == nil
	h.state = s
	switch {
	case wasOpen && !open:
		h.locks++
		h.endCeremonies(s.closed)
		h.notify("database-locked")
	case open && !wasOpen:
		if h.endUnlock != nil {
			h.endUnlock()
		}
		h.notify("database-unlocked")
	}
	return wasOpen && !open
}

// recallIfRevoked empties the tabs of a browser that is no longer approved, as a lock does.
func (h *host) recallIfRevoked() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.exposed && h.state.closed == nil && h.stillApproved(call{session: h.session}, h.state.vault) != nil {
		h.exposed = false
		h.notify("database-locked")
	}
}

// notify needs mu.
func (h *host) notify(action string) {
	if h.session != nil {
		h.send(fields{"action": action})
	}
}

func (h *host) tellState(c call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answer(c, fields{"hash": h.state.vault}, h.state.closed)
}
