// Package follower fetches new editions of the vault's server list from its publisher.
package follower

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"time"

	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/servers/editions"
)

// editionTimeout allows for the largest list on a slow link.
const editionTimeout = time.Minute

// Device is what a Follower needs of the driver.
type Device interface {
	// Do runs f under the lock, and returns once what it did is durable.
	Do(f func(*core.Core) error) error
}

// Follower is a vault's dealings with the publisher of its server list. The device's lock guards it.
type Follower struct {
	device Device
	dialer transport.Dialer
	tls    *tls.Config
	logger *slog.Logger

	stopFetch context.CancelFunc // nil unless a fetch is under way
	fault     error
}

// New opens no connection. The settings for TLS may be nil.
func New(device Device, dialer transport.Dialer, settings *tls.Config, logger *slog.Logger) *Follower {
	return &Follower{device: device, dialer: dialer, tls: settings, logger: logger}
}

// Fetching reports whether a fetch is under way.
func (f *Follower) Fetching() bool { return f.stopFetch != nil }

// Fault says why the last fetch failed, if it did.
func (f *Follower) Fault() error { return f.fault }

// Stop ends any fetch.
func (f *Follower) Stop() {
	if f.Fetching() {
		f.stopFetch()
	}
}

// Follow starts a fetch, if one is due.
func (f *Follower) Follow(c *core.Core) {
	if f.Fetching() {
		return
	}
	fetch, due := c.Replica.Editions.Due(c.Scheduler.Idle() && !c.Replica.Contact.InTouch())
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), editionTimeout)
	f.stopFetch = cancel
	go func() {
		defer cancel()
		list, validator, err := f.fetchEdition(ctx, fetch)
		_ = f.device.Do(func(c *core.Core) error {
			if list != nil {
				err = c.Replica.TakeEdition(list)
			}
			// A cache may still hold an edition that a peer has brought the successor of.
			if errors.Is(err, serverlist.ErrOlder) {
				err = nil
			}
			if f.stopFetch, f.fault = nil, err; err != nil {
				f.logger.Warn("cannot get the latest server list", "error", err)
			}
			c.Replica.Editions.Fetched(fetch.Began, err == nil, validator)
			return nil
		})
	}()
}

func (f *Follower) fetchEdition(ctx context.Context, fetch editions.Fetch) (list *serverlist.List, validator string, err error) {
	via := f.dialer.HTTPS()
	defer via.CloseIdleConnections() // and any whose handshake has outlived its request
	via.TLSClientConfig = f.tls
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
