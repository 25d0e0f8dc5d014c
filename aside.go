package keystead

import (
	"context"
	"errors"
	"runtime"
	"time"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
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
func (v *Vault) turnsOf(began *core.Core) txn.Turn {
	return func(f func()) (ran bool) {
		err := v.view(func(c *core.Core) error {
			if ran = c == began; !ran {
				return nil
			}
			c.Replica.Current.WatchRecords()
			if f(); c.Replica.MustWrite() || c.Replica.Err() != nil {
				return v.flush()
			}
			return nil
		})
		return ran && err == nil
	}
}

// workAside starts the next long work, unless some is running. It needs the lock.
func (v *Vault) workAside() {
	if v.aside.ended != nil || v.core == nil {
		return
	}
	work := v.core.Replica.Aside.NextWork()
	if work == nil && v.aside.scrub {
		work = v.scrubber()
	}
	if work == nil {
		return
	}
	ended, turn := make(chan struct{}), v.turnsOf(v.core)
	v.aside.ended = ended
	go func() {
		defer close(ended)
		work(givingWay(turn))
		_ = v.view(func(*core.Core) error { v.aside.ended = nil; return v.flush() })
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

// busyAside needs the lock.
func (v *Vault) busyAside() bool { return v.aside.ended != nil }

// scrub follows a commit that has erased something. It needs the lock.
func (v *Vault) scrub(atOnce bool) {
	if v.aside.scrub = true; atOnce || v.store.Size() < int64(v.asideFrom())*scrubAsideFactor {
		v.scrubber()(txn.AtOnce)
	}
}

func (v *Vault) asideFrom() int {
	if v.hooks.AsideFrom != 0 {
		return v.hooks.AsideFrom
	}
	return asideFrom
}

// scrubber needs the lock. A failure is not tried again until the next Open.
func (v *Vault) scrubber() func(txn.Turn) {
	disk := v.store
	v.aside.scrub = false
	return func(turn txn.Turn) {
		if err := disk.ScrubInTurns(turn); errors.Is(err, store.ErrInterrupted) {
			_ = v.view(func(*core.Core) error { v.aside.scrub = v.store.Unscrubbed(); return nil })
		} else if err != nil {
			v.options.Logger.Warn("cannot rewrite the store without its erased data", "error", err)
		}
	}
}

// finishScrub is for a vault that is closing: it erases to a checkpoint that the last step wrote, and ends any rewriting. It needs the lock.
func (v *Vault) finishScrub() {
	if !v.closed && !v.faulty && v.core.Replica.UpkeepDue() {
		v.core.Scheduler.Settle()
		_ = v.flush()
	}
	if !v.closed && (v.aside.scrub || v.busyAside()) && v.store.Unscrubbed() {
		v.scrub(true)
	}
}

// awaitRecords has a large vault's records merged, without holding the lock meanwhile.
func (v *Vault) awaitRecords() {
	_ = v.await(context.Background(), func(c *core.Core) bool {
		if !c.Replica.Aside.AwaitsRecords() || v.currentFault() != nil {
			return true
		}
		v.workAside()
		return false
	})
}

// glance is as in package replica.
func (v *Vault) glance(path string, read func(*records.State)) bool {
	var began *core.Core
	_ = v.view(func(c *core.Core) error { began = c; return nil })
	return began != nil && began.Replica.Aside.Glance(v.turnsOf(began), path, read)
}

// stepper is a survey of the records.
type stepper interface{ Step() (done bool) }

type stepFunc func() bool

func (f stepFunc) Step() bool { return f() }

// survey runs the surveys that begin returns, in short turns, and calls end in the turn in which all are up to date.
// If the records are merged anew meanwhile, it begins again.
func (v *Vault) survey(begin func(*records.State) []stepper, end func(*records.State)) error {
	const patience = 3 // After so many beginnings it keeps the lock, so that it ends.
	var of *records.State
	var surveys []stepper
	for begun, done := 0, false; !done; {
		err := v.read(func(s *records.State) error {
			if s != of {
				of, surveys, begun = s, begin(s), begun+1
			}
			// A joining device reads its earlier store anew each time.
			for more := true; more; more = !done && (begun >= patience || v.core.Replica.Joining()) {
				done = true
				for _, survey := range surveys {
					done = survey.Step() && done
				}
			}
			if done && end != nil {
				end(s)
			}
			return nil
		})
		if err != nil {
			return publicError(err)
		}
		if !done {
			runtime.Gosched() // Otherwise it would take the lock again ahead of those that wait.
		}
	}
	return nil
}

// surveyed returns the result of one survey.
func surveyed[T any](v *Vault, begin func(*records.State) *records.Survey[T]) ([]T, error) {
	var survey *records.Survey[T]
	if err := v.survey(func(s *records.State) []stepper { survey = begin(s); return []stepper{survey} }, nil); err != nil {
		return nil, err
	}
	return orEmpty(survey.Result()), nil
}

// orEmpty makes a list an array in JSON.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

// mappedInTurns is mapped for a conversion that needs the lock.
func mappedInTurns[A, B any](v *Vault, in []A, err error, f func(A) B) ([]B, error) {
	out := make([]B, 0, len(in))
	for _, some := range txn.Portions(in, func(A) int { return 0 }) {
		if err == nil {
			err = v.view(func(*core.Core) error { out = append(out, mapped(some, f)...); return nil })
		}
	}
	if err != nil {
		return nil, err
	}
	return out, nil
}
