package driver

import (
	"context"
	"errors"
	"runtime"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/txn"
)

// Read runs f on the records. If they must be merged first, syncing goes on meanwhile.
func (d *Driver) Read(f func(*records.State) error) error {
	ran := false
	err := d.readOnce(func(s *records.State) error { ran = true; return f(s) })
	if !ran && errors.Is(err, kv.ErrDamaged) {
		return d.readOnce(f) // The first failure has shown which chunks have rotted.
	}
	return err
}

// readSound runs f on the records that rot has left. One that is not among them may well exist.
func readSound(c *core.Core, f func(*records.State) error) error {
	s, err := c.Replica.ShownDespiteRot()
	if err == nil {
		err = f(s)
	}
	if errors.Is(err, records.ErrNotFound) {
		return local.ErrRotted
	}
	return err
}

func (d *Driver) readOnce(f func(*records.State) error) error {
	run := func(c *core.Core) error {
		s, err := c.Replica.Shown()
		if err != nil {
			return err
		}
		return f(s)
	}
	d.AwaitRecords()
	var merge func()
	err := d.View(func(c *core.Core) (err error) {
		if merge, err = c.Replica.BeginRecords(); errors.Is(err, replica.ErrJoining) {
			return d.readEarlier(f)
		} else if errors.Is(err, local.ErrRotted) {
			return readSound(c, f)
		} else if err != nil {
			return err
		} else if merge == nil {
			return run(c)
		}
		d.merging.Add(1)
		return nil
	})
	if merge == nil {
		return err
	}
	merge()
	d.merging.Done()
	return d.View(run)
}

// Query returns what f reads from the vault's records.
func Query[T any](d *Driver, f func(*records.State) (T, error)) (out T, err error) {
	err = d.Read(func(s *records.State) (err error) {
		out, err = f(s)
		return err
	})
	return out, errs.Public(err)
}

// Write saves what f drafts, and returns the hash of its last revision, or "" if there was nothing to save.
func (d *Driver) Write(f func(s *records.State, now int64) (records.Draft, error)) (string, error) {
	d.AwaitRecords()
	var last format.Hash
	err := d.Do(func(c *core.Core) error {
		s, err := c.Replica.Shown()
		if err != nil {
			return err
		}
		c.Replica.Current.WatchRecords()
		s.SetStore(c.Replica.Wanted.HoldsChunk)
		draft, err := f(s, d.options.Now().UnixMilli())
		if err == nil {
			last, err = c.Replica.Save(draft)
		}
		return err
	})
	if err != nil || last == (format.Hash{}) {
		return "", err
	}
	return last.String(), nil
}

// AwaitRecords has a large vault's records merged, without holding the lock meanwhile.
func (d *Driver) AwaitRecords() { d.AwaitRecordsUntil(context.Background()) }

// AwaitRecordsUntil is AwaitRecords that ends with ctx, and reports whether they are merged.
func (d *Driver) AwaitRecordsUntil(ctx context.Context) bool {
	err := d.Await(ctx, func(c *core.Core) bool {
		if !c.Replica.Background.AwaitsRecords() || d.CurrentFault() != nil {
			return true
		}
		d.workAside()
		return false
	})
	return err == nil
}

// CountRecords merges the records if their counts of held values and rivals may be out of date, as they are after a Glance.
func (d *Driver) CountRecords() {
	uncounted := false
	_ = d.View(func(c *core.Core) error {
		uncounted = c.Replica.Author() != nil && c.Replica.Current.Uncounted()
		return nil
	})
	if uncounted {
		_ = d.Read(func(*records.State) error { return nil }) // What keeps them from being read is a doubt itself.
	}
}

// Glance is as in compaction.Background.
func (d *Driver) Glance(narrow records.Narrow, read func(*records.State)) bool {
	c := d.coreToGlanceAt()
	return c != nil && c.Replica.Background.Glance(d.turnsOf(c), narrow, read)
}

// ReadAhead is as in compaction.Background.
func (d *Driver) ReadAhead() bool {
	c := d.coreToGlanceAt()
	return c != nil && c.Replica.Background.ReadAhead(d.turnsOf(c))
}

func (d *Driver) coreToGlanceAt() (began *core.Core) {
	_ = d.View(func(c *core.Core) error {
		if !c.Replica.Carried.HandingOver() { // Only Shown has the stranded edits.
			began = c
		}
		return nil
	})
	return began
}

// Stepper is a survey of the records.
type Stepper interface{ Step() (done bool) }

// StepFunc makes a Stepper of a function.
type StepFunc func() bool

// Step calls it.
func (f StepFunc) Step() bool { return f() }

// Survey runs the surveys that begin returns, in short turns, and calls end in the turn in which all are up to date.
// If the records are merged anew meanwhile, it begins again.
func (d *Driver) Survey(begin func(*records.State) []Stepper, end func(*records.State)) error {
	const patience = 3 // After so many beginnings it keeps the lock, so that it ends.
	var of *records.State
	var surveys []Stepper
	for begun, done := 0, false; !done; {
		err := d.Read(func(s *records.State) error {
			if s != of {
				of, surveys, begun = s, begin(s), begun+1
			}
			// A joining device reads its earlier store anew each time.
			for more := true; more; more = !done && (begun >= patience || d.core.Replica.Joining()) {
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
			return errs.Public(err)
		}
		if !done {
			runtime.Gosched() // Otherwise it would take the lock again ahead of those that wait.
		}
	}
	return nil
}

// Surveyed returns the result of one survey.
func Surveyed[T any](d *Driver, begin func(*records.State) *records.Survey[T]) ([]T, error) {
	var survey *records.Survey[T]
	if err := d.Survey(func(s *records.State) []Stepper { survey = begin(s); return []Stepper{survey} }, nil); err != nil {
		return nil, err
	}
	return lists.OrEmpty(survey.Result()), nil
}

// MapInTurns is lists.Map for a conversion that needs the lock.
func MapInTurns[A, B any](d *Driver, in []A, err error, f func(A) B) ([]B, error) {
	out := make([]B, 0, len(in))
	for _, some := range txn.Portions(in, func(A) int { return 0 }) {
		if err == nil {
			err = d.View(func(*core.Core) error { out = append(out, lists.Map(some, f)...); return nil })
		}
	}
	if err != nil {
		return nil, err
	}
	return out, nil
}
