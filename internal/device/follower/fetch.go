package follower

import (
	"context"
	"errors"
	"net/http"
	"time"

	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/servers"
)

const (
	// editionTimeout allows for the largest list on a slow link.
	editionTimeout = time.Minute
	// headStart is how long the servers have before the publisher is asked too. They send only a difference, and it the whole.
	headStart = 1500 * time.Millisecond
	// witnesses is how many servers must know of no later edition, if the publisher does not answer. One alone may be behind, or lie.
	witnesses = 3
	// freshPerRefresh makes an edition fresh for ten minutes at a pool's default pace, which is twice a server's wait.
	freshPerRefresh = 6
)

// fetch asks some servers and the publisher, and takes each edition as it comes. The error is the publisher's, unless a server has stood in.
func (f *Follower) fetch(ctx context.Context, fetch servers.Fetch, servers []wire.Server, stranded bool) (validator string, err error) {
	var later *serverlist.List
	var answered int
	first, stop := context.WithCancel(ctx)
	defer stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		later, answered = f.fromServers(first, fetch.Own, servers, 1)
	}()
	select {
	case <-done:
		if later != nil {
			if fetch.Validator = later.Tag(); !stranded && isFresh(later, fetch.Began) {
				return fetch.Validator, nil
			}
		}
	case <-time.After(headStart):
	}
	if validator, err = f.fromPublisher(ctx, fetch); err == nil {
		stop()
	}
	if <-done; err == nil || answered == 0 {
		return validator, err
	}
	if f.logger.Warn("the server list's publisher does not answer, so its servers were asked", "error", err); later == nil {
		f.fromServers(ctx, fetch.Own, servers, witnesses)
	}
	return fetch.Validator, nil
}

// isFresh reports whether a keeper signed an edition so lately that it need not be asked. A large pool changes more often than
// its servers ask, so it would mostly send the whole list again. A server that lies can hold a vault back only by that margin.
func isFresh(list *serverlist.List, now int64) bool {
	age := time.UnixMilli(now).Sub(time.UnixMilli(int64(list.Serial)))
	return list.HasKeeper() && age.Abs() < list.RefreshEvery()/freshPerRefresh
}

func (f *Follower) fromServers(ctx context.Context, own *serverlist.List, servers []wire.Server, enough int) (later *serverlist.List, answered int) {
	ctx, cancel := context.WithTimeout(ctx, editionTimeout)
	defer cancel()
	if later, answered = publisher.FromServers(ctx, f.dialer, servers, own, enough); later != nil && f.take(later) != nil {
		return nil, 0
	}
	return later, answered
}

func (f *Follower) fromPublisher(ctx context.Context, fetch servers.Fetch) (validator string, err error) {
	var via http.RoundTripper
	if transport.HasSockets {
		web := f.web()
		defer web.CloseIdleConnections() // and any whose handshake has outlived its request
		via = web
	}
	list, validator, err := publisher.FetchAny(ctx, via, fetch.URLs, fetch.Validator, editionTimeout)
	if list != nil {
		err = f.take(list)
	}
	return validator, err
}

func (f *Follower) web() *http.Transport {
	via := f.dialer.HTTPS()
	via.TLSClientConfig = f.tls
	return via
}

func (f *Follower) take(list *serverlist.List) (err error) {
	_ = f.device.Do(func(c *core.Core) error {
		err = c.Replica.TakeEdition(list)
		return nil
	})
	// A cache may still hold an edition that a peer has brought the successor of.
	if errors.Is(err, serverlist.ErrOlder) {
		return nil
	}
	return err
}
