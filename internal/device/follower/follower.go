// Package follower fetches new editions of the vault's server list from its servers and its publisher, and tells a pool's keeper of liars.
package follower

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/routes"
)

// A device that is stranded asks at once if its owner waits. Otherwise it waits for strandedFor to twice that, since
// a short outage must not send every device to the publisher, and then ever longer, up to longestPause.
const strandedFor, longestPause = 15 * time.Second, 15 * time.Minute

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

	accuser accuser

	stopFetch context.CancelFunc // nil unless a fetch is under way
	fault     error
	passing   bool // that fault is of a fetch which was not due, so it ends with the reason for that

	// While the device is stranded, askAt is when it next asks, and pause how long it then waits.
	askAt    time.Time
	pause    time.Duration
	askedFor time.Duration // the inquiry for which it last did
	askedOn  uint64        // the edition that it then had
}

// New opens no connection. The settings for TLS may be nil.
func New(device Device, dialer transport.Dialer, settings *tls.Config, logger *slog.Logger) *Follower {
	return &Follower{device: device, dialer: dialer, tls: settings, logger: logger}
}

// Fetching reports whether a fetch is under way.
func (f *Follower) Fetching() bool { return f.stopFetch != nil }

// Fault says why the last fetch failed, if it did.
func (f *Follower) Fault() error { return f.fault }

// Stop ends any request.
func (f *Follower) Stop() {
	if f.Fetching() {
		f.stopFetch()
	}
	if f.accuser.stop != nil {
		f.accuser.stop()
	}
}

// Follow starts a fetch, if one is due, or the device is stranded, or a peer is on a later edition. It also sends any proof that is due.
func (f *Follower) Follow(c *core.Core) {
	lists := c.Replica.Editions
	if lists.Serial() == 0 {
		return
	}
	if f.accuse(c); f.Fetching() {
		return
	}
	stranded := f.strandedAndDue(c)
	fetch, due := lists.Due(c.Scheduler.Idle() && !c.Replica.Contact.InTouch())
	wanted := due
	if !due && (stranded || lists.Trails()) {
		fetch, wanted = lists.Fetch()
	}
	if !wanted {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	f.stopFetch = cancel
	servers := routes.EditionSources(c.Replica)
	go func() {
		defer cancel()
		if !due && !stranded { // The peer that is ahead has asked the publisher.
			f.fromServers(ctx, fetch.Own, servers, 1)
			_ = f.device.Do(func(c *core.Core) error {
				f.stopFetch = nil
				c.Replica.AskPeersFor(fetch.Stated)
				return nil
			})
			return
		}
		validator, err := f.fetch(ctx, fetch, servers, stranded)
		_ = f.device.Do(func(c *core.Core) error {
			if f.stopFetch, f.fault, f.passing = nil, err, !due; err != nil {
				f.logger.Warn("cannot get the latest server list", "error", err)
			}
			if due || err == nil {
				c.Replica.Editions.Fetched(fetch.Began, err == nil, validator)
			}
			c.Replica.AskPeersFor(fetch.Stated)
			return nil
		})
	}()
}

func (f *Follower) strandedAndDue(c *core.Core) bool {
	if !c.Scheduler.Stranded() {
		if f.askAt = (time.Time{}); f.passing {
			f.fault = nil
		}
		return false
	}
	now, inquiry := time.Now(), c.Scheduler.InquiredAt()
	if f.askAt.IsZero() {
		f.askAt, f.pause = now.Add(strandedFor+rand.N(strandedFor)), 2*strandedFor
	}
	// A server may have given an edition from the middle of several moves.
	edition := c.Replica.Editions.Serial()
	if now.Before(f.askAt) && (inquiry == 0 || inquiry == f.askedFor && edition == f.askedOn) {
		return false
	}
	f.pause = min(2*f.pause, longestPause)
	f.askAt, f.askedFor, f.askedOn = now.Add(f.pause), inquiry, edition
	return true
}
