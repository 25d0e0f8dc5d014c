package driver

import (
	"errors"
	"runtime"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/txn"
)

// Work that grows with the vault takes the lock only in short turns, so that edits pass it. See journal/large-vaults.md.

const (
	// asideFrom is the size of a vault's records, in bytes, from which that is worth while: a checkpoint then takes some 10 ms.
	asideFrom = 256 << 10
	// scrubAsideFactor times that is the size of a file that takes as long to rewrite.
	scrubAsideFactor = 16
	briefWork        = 2 * time.Millisecond
	longestPause     = 3 * time.Millisecond
)

// aside is the state of the one goroutine that does a vault's own long work.
type aside struct {
	ended chan struct{} // nil unless it runs
	scrub bool          // the store's file is yet to be rewritten
}

// turnsOf returns the Turn for work on one core.
func (d *Driver) turnsOf(began *core.Core) txn.Turn {
	return func(f func()) (ran bool) {
		err := d.View(func(c *core.Core) error {
			if ran = c == began; !ran {
				return nil
			}
			c.Replica.Current.WatchRecords()
			if f(); c.Replica.MustWrite() && d.store != nil || c.Replica.Err() != nil { // A Reader has no store.
				return d.Flush()
			}
			return nil
		})
		return ran && err == nil
	}
}

// workAside starts the next long work, unless some is running. It needs the lock.
func (d *Driver) workAside() {
	if d.aside.ended != nil || d.core == nil {
		return
	}
	work := d.core.Replica.Background.NextWork()
	if work == nil && d.aside.scrub {
		work = d.scrubber()
	}
	if work == nil {
		return
	}
	ended, turn := make(chan struct{}), d.turnsOf(d.core)
	d.aside.ended = ended
	go func() {
		defer close(ended)
		work(givingWay(turn))
		_ = d.View(func(*core.Core) error { d.aside.ended = nil; return d.Flush() })
	}()
}

// givingWay pauses after each turn. An edit needs the lock several times on its way, and would otherwise wait a turn or two for each.
// Brief work makes none, since on a busy processor each sends it to the back of the queue.
func givingWay(turn txn.Turn) txn.Turn {
	var held time.Duration
	return func(f func()) bool {
		began := time.Now()
		ran := turn(f)
		if took := time.Since(began); took > time.Millisecond {
			time.Sleep(min(took, longestPause))
		} else if held += took; held > briefWork {
			runtime.Gosched()
		}
		return ran
	}
}

// BusyAside needs the lock.
func (d *Driver) BusyAside() bool { return d.aside.ended != nil }

// scrub follows a commit that has erased something. It needs the lock.
func (d *Driver) scrub(atOnce bool) {
	if d.aside.scrub = true; atOnce || d.store.Size() < int64(d.asideFrom())*scrubAsideFactor {
		d.scrubber()(txn.AtOnce)
	}
}

func (d *Driver) asideFrom() int {
	if d.hooks.AsideFrom != 0 {
		return d.hooks.AsideFrom
	}
	return asideFrom
}

// scrubber needs the lock. A failure is not tried again until the next Open.
func (d *Driver) scrubber() func(txn.Turn) {
	disk := d.store
	d.aside.scrub = false
	return func(turn txn.Turn) {
		if err := disk.ScrubInTurns(turn); errors.Is(err, storage.ErrInterrupted) {
			_ = d.View(func(*core.Core) error { d.aside.scrub = d.store.Unscrubbed(); return nil })
		} else if err != nil {
			d.options.Logger.Warn("cannot rewrite the store without its erased data", "error", err)
		}
	}
}

// finishScrub is for a vault that is closing: it erases to a checkpoint that the last step wrote, and ends any rewriting. It needs the lock.
func (d *Driver) finishScrub() {
	if !d.closed && !d.faulty && d.core.Replica.UpkeepDue() {
		d.core.Scheduler.Settle()
		_ = d.Flush()
	}
	if !d.closed && (d.aside.scrub || d.BusyAside()) && d.store.Unscrubbed() {
		d.scrub(true)
	}
}
