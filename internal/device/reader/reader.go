// Package reader reads a vault that another process may be writing to, and starts again if that gets in the way.
package reader

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
)

// Reader has the latest snapshot that it could read whole. It is safe for concurrent use.
type Reader struct {
	options driver.Options
	mu      sync.Mutex // orders unlocking and closing
	current atomic.Pointer[frozen]
}

// Open reads the vault in o.Dir, locked.
func Open(ctx context.Context, o driver.Options) (*Reader, error) {
	r := &Reader{options: o}
	if err := r.load(ctx, false); err != nil {
		return nil, err
	}
	return r, nil
}

// Device returns the driver on that snapshot.
func (r *Reader) Device() *driver.Driver { return r.current.Load().device }

// Outdated reports whether the app has stored anything that the Reader does not show.
func (r *Reader) Outdated() bool { return r.current.Load().outdated() }

// Close forgets the keys and records.
func (r *Reader) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Device().Forget()
}

// frozen is a device on a snapshot.
type frozen struct {
	device          *driver.Driver
	chunks          *keptChunks
	outdated        func() bool
	seemsRolledBack bool
}

// readerTries bounds how often a Reader starts again because the app has written meanwhile.
const readerTries = 20

func (r *Reader) load(ctx context.Context, damaged bool) error {
	for range readerTries {
		f, err := freeze(ctx, r.options, damaged)
		// The second copy of the head is ahead of a snapshot also if the app has written since.
		if errors.Is(err, storage.ErrChanged) || err == nil && f.seemsRolledBack && f.outdated() {
			continue
		}
		if err == nil {
			r.current.Store(f)
		}
		return err
	}
	return storage.ErrChanged
}

// freeze salvages in memory a store that turns out to be damaged, or is known to be.
func freeze(ctx context.Context, o driver.Options, damaged bool) (*frozen, error) {
	snapshot, err := o.Storage.Snapshot(ctx, o.Dir)
	if snapshot == nil {
		return nil, err
	}
	f := &frozen{outdated: snapshot.Outdated, chunks: &keptChunks{Snapshot: snapshot}}
	if err == nil && !damaged {
		f.device, f.seemsRolledBack, err = driver.OpenSnapshot(o, f.chunks)
	}
	if err == nil && damaged || errors.Is(err, kv.ErrDamaged) {
		f.device, f.outdated, err = driver.OpenDamaged(o, snapshot)
	}
	return f, err
}

// Unlock reads the records at once, since the app may erase the checkpoint that they start from. It leaves
// merging them to the first read, which may need only a few.
func (r *Reader) Unlock(open func(*driver.Driver) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for try := range readerTries {
		f := r.current.Load()
		d := f.device
		err := open(d)
		if err == nil {
			err = d.View(func(c *core.Core) error { c.Replica.ShowHandOver(); return c.Replica.Err() })
		}
		if err == nil && !f.chunks.keepDuring(d.ReadAhead) {
			err = d.Read(func(*records.State) error { return nil })
		}
		damaged := try == 0 && errors.Is(err, kv.ErrDamaged) // Only merging reads the snapshot.
		if !errors.Is(err, storage.ErrChanged) && !damaged {
			return err
		}
		if err := r.load(context.Background(), damaged); err != nil {
			return err
		}
	}
	return storage.ErrChanged
}
