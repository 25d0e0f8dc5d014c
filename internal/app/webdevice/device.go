// Package webdevice is a device that lives in a browser's worker. It does there what the daemon does on a computer: it keeps
// the vault open and connected, locks it, and answers the page's calls.
//
// It knows nothing of how its code came, so a web app and an extension can share it. In scripts/web, worker.js starts it and
// port.js calls it. Only worker_js.go needs a browser.
package webdevice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/page"
	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/webstore"
)

const (
	// handOverWait is how long another tab gets to let go of the vault. After a reload, the browser frees it a moment late.
	handOverWait = 3 * time.Second
	// roundLimit bounds the sync that follows a wake.
	roundLimit = 20 * time.Second
	// reopenWait is the time between tries to open a vault whose storage has failed.
	reopenWait = 5 * time.Second
)

var (
	errOtherTab = errors.New("the vault is open in another tab or window. Opening it here closes it there")
	errYielded  = errors.New("the vault has been opened in another tab or window. All that you saved here is there")
)

// Device is the page's Host.
type Device struct {
	ctx        context.Context
	options    keystead.Options
	server     *page.Server
	news       page.News
	persistent atomic.Bool
	syncing    atomic.Bool
	// noteVault is told that there is a vault, or that it has retired. So the page can tell a lost store from none.
	noteVault func(has bool)

	// holding is held while the vault is opened, closed or replaced.
	holding sync.Mutex
	current atomic.Pointer[held]
	// reopening is the next try, if the storage has failed. It needs holding.
	reopening *time.Timer
}

// New opens the vault in the background, if there is one, until ctx ends. The options must have a Browser.
func New(ctx context.Context, o keystead.Options, persistent bool) *Device {
	return newDevice(ctx, o, persistent, func(bool) {})
}

func newDevice(ctx context.Context, o keystead.Options, persistent bool, noteVault func(has bool)) *Device {
	// A page may write to the clipboard only at a tap, so nothing can clear that later.
	d := &Device{ctx: ctx, options: o, noteVault: noteVault, server: page.NewServer(func(string) time.Duration { return 0 })}
	d.persistent.Store(persistent)
	d.options.Browser = &keystead.Browser{Origin: o.Browser.Origin, Host: o.Browser.Host, Persistent: d.persistent.Load}
	page.Offer(d.server, "wake", false, d.wake)
	page.Offer(d.server, "scan", false, scan)
	page.Offer(d.server, "yield", false, d.yield)
	page.Offer(d.server, "unlock-by-key", false, d.unlockByKey)
	page.Offer(d.server, "new-unlock-key", true, d.newUnlockKey)
	page.Offer(d.server, "remove-unlock-key", false, d.removeUnlockKey)
	d.offerSites()
	d.news.Publish(page.Event{Phase: "starting"})
	go func() { _ = d.Start(ctx) }() // The news says why it failed.
	return d
}

// Answer runs one of the page's requests, as page.Server.Answer does.
func (d *Device) Answer(ctx context.Context, action string, request io.Reader, out page.Carrier) (whole bool) {
	whole = d.server.Answer(ctx, d, action, request, out)
	if action != "events" && d.news.Latest().Phase != "open" { // It may have outlasted the lock, or held a mistyped passphrase.
		d.news.Forget()
	}
	return whole
}

// Events implements page.Host.
func (d *Device) Events(ctx context.Context, seen int) (page.Event, error) {
	d.news.Await(ctx, seen)
	if h := d.current.Load(); h != nil {
		h.lockIfIdle()
	}
	return d.news.Latest(), ctx.Err()
}

// Start implements page.Host.
func (d *Device) Start(ctx context.Context) error {
	d.holding.Lock()
	defer d.holding.Unlock()
	return d.open(ctx)
}

// open needs holding.
func (d *Device) open(ctx context.Context) error {
	if d.current.Load() != nil {
		return nil
	}
	vault, err := whenFree(ctx, func() (*keystead.Vault, error) { return keystead.Open(d.ctx, d.options) })
	switch {
	case err == nil:
		d.hold(vault, false)
	case errors.Is(err, keystead.ErrNoVault):
		d.news.Publish(page.Event{Phase: "new"})
		return nil
	default:
		d.news.Publish(page.Event{Phase: "stopped", Problem: err.Error()})
		d.reopenAfter(err)
	}
	return err
}

// reopenAfter has the vault opened again if its failure can pass, since the extension may have no page to ask for that. It needs holding.
func (d *Device) reopenAfter(err error) {
	if d.reopening != nil {
		d.reopening.Stop()
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrMaybeSaved) || errors.Is(err, webstore.ErrDisconnected) {
		d.reopening = time.AfterFunc(reopenWait, func() {
			if d.ctx.Err() == nil {
				_ = d.Start(d.ctx) // The news says why it failed.
			}
		})
	}
}

// whenFree tries again for a moment while another tab has the vault.
func whenFree(ctx context.Context, try func() (*keystead.Vault, error)) (*keystead.Vault, error) {
	for end := time.Now().Add(handOverWait); ; {
		if vault, err := try(); !errors.Is(err, keystead.ErrInUse) {
			return vault, err
		} else if time.Now().After(end) || sleep.For(ctx, handOverWait/60) != nil {
			return nil, errOtherTab
		}
	}
}

// hold serves a vault until it closes. It needs holding.
func (d *Device) hold(vault *keystead.Vault, unlocked bool) {
	h, events := newHeld(vault, &d.news, unlocked), vault.Events(d.ctx)
	d.current.Store(h)
	d.noteVault(true)
	vault.Connect()
	go func() {
		for range events {
			h.publish()
		}
		d.holding.Lock()
		defer d.holding.Unlock()
		if d.current.Load() == h { // It has closed by itself, as when the browser has cleared the site.
			_, err := vault.Status()
			if errors.Is(err, keystead.ErrNoVault) { // It has retired.
				d.noteVault(false)
				d.release(page.Event{Phase: "new"})
				return
			}
			d.release(page.Event{Phase: "stopped", Problem: cmp.Or(err, keystead.ErrClosed).Error()})
			d.reopenAfter(err)
		}
	}()
}

// release closes any vault, and tells the page how things now stand. It needs holding.
func (d *Device) release(now page.Event) {
	if h := d.current.Swap(nil); h != nil {
		h.retire()
		d.news.Publish(now)
		_ = h.vault.Close() // Each save was durable when it was confirmed.
	}
}

// yield lets another tab have the vault, unless a pairing needs it here.
func (d *Device) yield(ops.None, io.Reader) (kept bool, _ error) {
	if !d.holding.TryLock() {
		return true, nil
	}
	defer d.holding.Unlock()
	d.release(page.Event{Phase: "stopped", Problem: errYielded.Error()})
	d.reopenAfter(errYielded)
	return false, nil
}

// Become implements page.Host. It goes on with the vault that the work returns, which saves hashing the passphrase again.
func (d *Device) Become(ctx context.Context, work page.Becoming) error {
	d.holding.Lock()
	defer d.holding.Unlock()
	if work.Fresh && d.current.Load() != nil {
		return fmt.Errorf("a vault %w here; reload this page", keystead.ErrExists)
	}
	d.release(page.Event{Phase: "starting"})
	vault, err := whenFree(work.Stop, func() (*keystead.Vault, error) { return work.Run(d.options, func() error { return nil }, func() {}) })
	if err == nil {
		d.hold(vault, true)
		return nil
	}
	opened := d.open(ctx)
	if !errors.Is(err, keystead.ErrJoining) {
		return err
	} else if opened != nil {
		return opened
	}
	return d.Unlock(ctx, []byte(work.Passphrase))
}

// waking is what the page knows when it comes to the front, the network changes, or the browser grants persistence.
type waking struct {
	Persistent bool `json:"persistent"`
}

// wake checks every path, and syncs in the background.
func (d *Device) wake(in waking, _ io.Reader) (ops.None, error) {
	changed := d.persistent.Swap(in.Persistent) != in.Persistent
	h := d.current.Load()
	if h == nil {
		return ops.None{}, nil
	}
	h.vault.NetworkChanged()
	if !d.syncing.Swap(true) || changed { // Only a new round tells the peers of that.
		go func() {
			defer d.syncing.Store(false)
			ctx, cancel := context.WithTimeout(d.ctx, roundLimit)
			defer cancel()
			_ = h.vault.Sync(ctx) // The page shows how the device stands.
		}()
	}
	h.publish() // The page then asks for the status, which notices a store that has gone.
	return ops.None{}, nil
}
