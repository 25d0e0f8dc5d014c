package driver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keystead.example/keystead/internal/device/follower"
	"keystead.example/keystead/internal/device/marks"
	"keystead.example/keystead/internal/device/push"
	"keystead.example/keystead/internal/device/rejections"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
)

// New locks a folder. Open, Install, LoadToRecover or Rehearse then gives the driver its store and core.
func New(ctx context.Context, o Options, create bool) (*Driver, error) {
	if err := transport.CheckProxy(o.Network.Proxy); err != nil {
		return nil, err
	}
	folder, err := o.Storage.Lock(o.Dir, create)
	if err != nil {
		return nil, err
	}
	d := &Driver{options: o, hooks: labhook.From(ctx), folder: folder, marks: marks.New(o.Storage.Marks(o.StateDir), o.Dir, o.Logger), started: time.Now(), done: make(chan struct{})}
	d.proxy.Store(&o.Network.Proxy)
	dialer := transport.Dialer{Dial: o.Network.Dial, Chosen: d.chosenProxy}
	d.follower, d.rejections = follower.New(d, dialer, d.hooks.PublisherTLS, o.Logger), rejections.New(o.Logger)
	d.pusher, err = push.NewPusher(d, push.Config{
		StateDir: o.StateDir, Dialer: dialer, Now: o.Now, Logger: o.Logger,
		PushServers: o.Network.PushServers, NoServers: o.Network.NoServers, NoPush: o.Network.NoPush,
	})
	if err != nil {
		return nil, errors.Join(err, folder.Unlock())
	}
	d.guard.Keystore = o.Keystore
	if d.hooks.NoSync {
		folder.SkipFlushes()
	}
	if space := d.hooks.DiskSpace; space != nil {
		folder.MeasureBy(func() (s storage.Space) { s.Free, s.Total = space(); return s })
	}
	d.stirred, d.timer = make(chan struct{}, 1), time.NewTimer(time.Hour)
	d.timer.Stop()
	go d.keepStepping()
	d.hooks.Inside = d.inside()
	d.hooks.Crash = d.Abort
	return d, nil
}

// Start runs the steps that give a new driver its store and core, and cleans up if one fails.
func (d *Driver) Start(steps func() error) error {
	if err := steps(); err != nil {
		_ = d.shutDown(d.core != nil)
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.guard.Optional = false
	return nil
}

// ForgoKeystore lets a store load, until Start returns, although its link key cannot be unwrapped.
func (d *Driver) ForgoKeystore() { d.guard.Optional = true }

// LacksLinkKey reports whether that has happened. Such a device can reach nobody.
func (d *Driver) LacksLinkKey() bool { return d.guard.Missing() }

// Open loads the folder's vault, and returns the chunks of any save that was killed.
// After ForgoKeystore, one whose link key cannot be unwrapped is only read.
func (d *Driver) Open() (strays []format.Hash, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.load(); err != nil {
		return nil, err
	}
	if d.unwritten = d.guard.Missing(); d.unwritten {
		return nil, nil
	}
	strays = d.core.Replica.Wanted.Strays()
	if d.hooks.OnOpen != nil {
		d.hooks.OnOpen(d.core.Replica.Reporter.Contents())
	}
	d.clearAttic(nil)
	if !d.store.ReadOnly() {
		if d.guard.WantsRewrite() {
			d.core.Replica.Keys.Rewrap(d.core.Replica.Keys.WrappedAuthor())
		}
	}
	// A full disk must not keep the owner from reading.
	if err := d.Flush(); errors.Is(err, keys.ErrKeystore) {
		return nil, err
	} else if err == nil && !d.store.ReadOnly() {
		d.keepSpares()
		if d.guard.Keystore != nil { // The app is about to rely on it.
			return strays, d.guardEarlier()
		}
	}
	return strays, nil
}

// LoadToRecover loads the copy that a recovery starts from, and reports whether that is the paper key's and can sync under its old keys.
func (d *Driver) LoadToRecover(paper format.DeviceID, recovery func(*core.Core) error) (canSync bool, err error) {
	d.ForgoKeystore() // The paper key must work after the keystore is lost.
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recovering = true
	if err := d.load(); err != nil {
		return false, err
	}
	r := d.core.Replica
	canSync = !r.Joining() && r.Self().Paired() && !d.guard.Missing() && paper == r.Roster().Paper.ID
	return canSync, d.takeBackEarlier(recovery)
}

// Rehearse is Install for a core that is only to be read. Nothing is put in place, and Abort must follow.
func (d *Driver) Rehearse(build func(storage.Store) (*core.Core, error)) (err error) {
	if d.store, err = d.folder.Stage(); err == nil {
		d.core, err = build(d.store)
	}
	return err
}

func (d *Driver) load() (err error) {
	if d.store, d.core, err = d.ReadFolder(); err != nil {
		return err
	}
	d.hasOldStore = d.folder.OldDir() != ""
	d.checkStanding(d.core)
	d.askEarlier()
	d.adoptEarlierAttic()
	return nil
}

func (d *Driver) openCore() (*core.Core, error) {
	c, err := d.readCore(d.store)
	if err != nil {
		return nil, err
	}
	d.checkStanding(c)
	if d.faulty && errors.Is(d.fault, kv.ErrDamaged) {
		_ = c.Replica.Readback.FindRot() // or each use of a rotted chunk would fail the device again
	}
	return c, nil
}

// checkStanding tells a core that has just been read what only its machine knows.
func (d *Driver) checkStanding(c *core.Core) {
	c.Replica.Envelopes.SetRelease(d.options.Version)
	d.marks.Check(c, machine{d})
	c.Replica.SetProvisional(d.folder.IsNext())
	if d.store.Behind() {
		c.Replica.Rollback.FoundBehind()
	}
}

// Install makes the folder's vault from the core that build returns. Nothing is in
// place until all of it is durable.
func (d *Driver) Install(build func(storage.Store) (*core.Core, error), before func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	first := !d.folder.HasVault()
	var err error
	if d.store, err = d.folder.Stage(); err != nil {
		return err
	}
	c, err := build(d.store)
	if err != nil {
		return err
	}
	c.Replica.Envelopes.SetRelease(d.options.Version)
	c.Replica.SetProvisional(d.folder.IsNext())
	err = c.Step(installer{machine{d}, c, before})
	if err != nil && first && d.core == nil {
		if left := d.store.Withdraw(); left != nil {
			err = fmt.Errorf("%w; an unfinished vault may be left in the folder, so delete that: %w", err, left)
		}
	}
	return err
}

// Close sends what is owed, and releases the folder.
func (d *Driver) Close() error { return d.CloseBy(context.Background()) }

// CloseBy is Close, but waits for no push once ctx has ended.
func (d *Driver) CloseBy(ctx context.Context) error {
	d.pusher.Finish(ctx)
	return d.shutDown(true)
}

// Abort drops the memory, sockets and files, without writing anything more.
func (d *Driver) Abort() { _ = d.shutDown(false) }

func (d *Driver) shutDown(clean bool) error {
	d.mu.Lock()
	var replaced error
	if clean && !d.closed {
		// All that matters is on disk already, so a failure here loses nothing, unless the files are gone.
		d.core.Scheduler.Settle()
		d.core.Scheduler.Leave()
		d.store.Last()
		_ = d.Flush()
		d.finishScrub()
		_ = d.store.Settle()
		if err := d.store.Check(); errors.Is(err, storage.ErrReplaced) {
			replaced = err
		}
		d.rejections.Flush()
	}
	manager, err := d.manager, errors.Join(replaced, d.closeFiles())
	d.manager = nil
	d.mu.Unlock()
	if manager != nil && clean {
		manager.Close()
	} else if manager != nil {
		manager.Abort()
	}
	return err
}

// closeFiles ends all but the connections. It must be called under the lock.
func (d *Driver) closeFiles() (err error) {
	if d.closed {
		return nil
	}
	d.closed, d.core = true, nil
	close(d.done)
	d.timer.Stop()
	d.follower.Stop()
	d.rejections.Stop()
	d.pusher.Stop()
	d.Signal()
	d.options.Closed()
	if d.store != nil {
		err = d.store.Close()
	}
	return errors.Join(err, d.folder.Unlock())
}
