package rotation

import (
	"context"
	"errors"
	"time"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/status"
)

const (
	// settle lets an import, or a sync, end before its backup begins.
	settle = 2 * time.Second
	// The pause after a backup doubles from leastPause with each in the last day, so that is at most 14. It is also
	// perMiB of the file's size, since a large one may go to a cloud, and at most a day.
	leastPause = 5 * time.Second
	perMiB     = time.Minute
	// A failure is tried again after firstRetry, and then less often.
	firstRetry, lastRetry = 5 * time.Second, 10 * time.Minute
	// look is how often an idle device looks at the clock, since timers stop while it sleeps, and for its latest backup.
	look = time.Minute
)

// Keep makes a pass now, after each change, and daily, until ctx ends or the device closes.
func (k *Keeper) Keep(ctx context.Context) {
	var written []time.Time
	var retry time.Duration
	for said := ""; ; {
		err := k.Pass(ctx)
		var last pass
		if k.driver.View(func(*core.Core) error { last = k.last; return nil }) != nil || ctx.Err() != nil {
			return
		}
		if err != nil && err.Error() != said {
			k.driver.Options().Logger.Warn("backup", "trouble", err)
			said = err.Error()
		}
		now, pause, patience := k.now(), time.Duration(0), day
		for len(written) > 0 && now.Sub(written[0]).Abs() > day {
			written = written[1:]
		}
		if last.size > 0 {
			written = append(written, now)
			pause = min(max(leastPause<<min(len(written)-1, 16), perMiB*time.Duration(last.size>>20)), day)
		}
		if retry = min(max(2*retry, firstRetry), lastRetry); err != nil {
			pause = max(pause, retry)
			patience = pause
		} else {
			retry, said = 0, ""
		}
		if !k.await(ctx, last, pause, patience) {
			return
		}
	}
}

// now is the time of day, which goes on while the machine sleeps.
func (k *Keeper) now() time.Time { return k.driver.Options().Now().Round(0) }

// await returns after a pause once the device differs from a pass, or else when patience ends. Another folder ends the pause,
// and so does the deletion of the latest backup.
func (k *Keeper) await(ctx context.Context, last pass, pause, patience time.Duration) (goesOn bool) {
	began := k.now()
	var changes uint64
	for changed := false; ; {
		waited := k.now().Sub(began).Abs()
		if waited >= patience || changed && waited >= pause {
			return sleep.For(ctx, settle) == nil
		}
		until := patience
		if changed {
			until = pause
		}
		turn, cancel := context.WithTimeout(ctx, min(until-waited, look))
		err := k.driver.Await(turn, func(c *core.Core) bool {
			r := c.Replica
			if r.BackupFolder() != last.Folder && r.BackupFolder() != "" {
				patience = 0
				return true
			}
			if changed || r.BackupFolder() == "" || r.Changes() == changes {
				return false
			}
			changes = r.Changes()
			changed = !r.Inventory().Equal(last.own) || last.lacks != (len(status.OfBackup(c.Lacks())) > 0)
			return changed
		})
		ended := turn.Err() != nil
		if cancel(); ctx.Err() != nil || err != nil && !ended {
			return false
		}
		if ended && errors.Is(k.Look(last.Rotation), ErrGone) {
			patience = 0
		}
	}
}
