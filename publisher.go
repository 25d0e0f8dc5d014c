package keystead

import (
	"context"
	"errors"
	"time"

	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/servers/editions"
)

const (
	// editionTimeout allows for the largest list on a slow link.
	editionTimeout = time.Minute
	// editionWait is how long a Sync that has reached someone waits for the publisher too.
	editionWait = 3 * time.Second
)

// following is a vault's dealings with the publisher of its server list.
type following struct {
	// stopFetch is nil unless a fetch is under way.
	stopFetch context.CancelFunc
	// publisherFault says why the last one failed.
	publisherFault error
}

// followPublisher starts a fetch, if the device is online and one is due. It needs the lock.
func (v *Vault) followPublisher() {
	if v.manager == nil || v.stopFetch != nil || v.options.Network.NoServers || !v.core.Replica.Editions.Servers().Followed() {
		return
	}
	fetch, due := v.core.Replica.Editions.Due(v.core.Scheduler.Idle() && !v.core.Replica.Contact.InTouch())
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), editionTimeout)
	v.stopFetch = cancel
	go func() {
		defer cancel()
		list, validator, err := v.fetchEdition(ctx, fetch)
		_ = v.do(func(c *core.Core) error {
			if list != nil {
				err = c.Replica.TakeEdition(list)
			}
			// A cache may still hold an edition that a peer has brought the successor of.
			if errors.Is(err, serverlist.ErrOlder) {
				err = nil
			}
			if v.stopFetch, v.publisherFault = nil, err; err != nil {
				v.options.Logger.Warn("cannot get the latest server list", "error", err)
			}
			c.Replica.Editions.Fetched(err == nil, validator)
			return nil
		})
	}()
}

func (v *Vault) fetchEdition(ctx context.Context, fetch editions.Fetch) (list *serverlist.List, validator string, err error) {
	via := transport.Dialer{Dial: v.options.Network.Dial}.HTTPS()
	defer via.CloseIdleConnections() // and any whose handshake has outlived its request
	via.TLSClientConfig = v.hooks.PublisherTLS
	for i, url := range fetch.URLs {
		// An address that never answers must leave the next one its time.
		share, cancel := context.WithTimeout(ctx, editionTimeout/time.Duration(len(fetch.URLs)-i))
		list, validator, err = publisher.Fetch(share, via, url, fetch.Validator)
		if cancel(); err == nil {
			break
		}
	}
	return list, validator, err
}

// awaitEdition lets a fetch that is under way end, and reports whether the vault has moved on from an edition.
func (v *Vault) awaitEdition(ctx context.Context, r round) (moved bool) {
	reached := false
	_ = v.view(func(c *core.Core) error {
		v.followPublisher()
		reached = c.Replica.Contact.InTouch()
		return nil
	})
	if reached {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, editionWait)
		defer cancel()
	}
	_ = v.await(ctx, func(c *core.Core) bool {
		moved = c == r.core && c.Replica.Editions.Servers().Followed() && c.Replica.Editions.Servers() != r.servers
		return v.stopFetch == nil
	})
	return moved
}
