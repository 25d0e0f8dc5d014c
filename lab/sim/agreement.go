package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// History is erased only by agreement. This file plays the owner, who confirms removals, and checks that rule and what
// follows from it. It keeps its own account of who has confirmed what, and reads none of the product's.

const never = time.Duration(-1)

// confirms sets how long the owner takes to confirm each removal that a device asks about. With "any" the seed chooses each time.
func (l *line) confirms() {
	if len(l.words) > 0 && l.words[0] == "any" {
		l.model.AnswersAfter = func(dice *rand.Rand) time.Duration {
			return []time.Duration{0, 0, 0, time.Second, time.Hour, 3 * env.Day, never, never}[dice.IntN(8)]
		}
		return
	}
	delay := l.duration()
	l.model.AnswersAfter = func(*rand.Rand) time.Duration { return delay }
}

// upgrade ends the old erasing on every device. Those that run are restarted.
func (w *world) upgrade() {
	w.model.OldErasing = false
	for _, d := range w.devices {
		if d.running() {
			d.crash(0)
		} else {
			d.stop()
		}
	}
}

// earlierErasing returns the rule of earlier releases, or nil once the devices have been upgraded. Those did not ask the owner
// about a removal, but after most they waited the full week.
func (d *device) earlierErasing() func(format.Hash, time.Duration, bool) bool {
	if !d.w.model.OldErasing {
		return nil
	}
	return func(_ format.Hash, age time.Duration, used bool) bool {
		return used && len(d.questions()) == 0 || age > model.ErasesAfter && (d.Core.Replica.Contact.InTouch() || len(d.Core.Replica.Peers.All()) == 0)
	}
}

// wouldConfirm reports whether whoever has a device knows a removal for his own. A thief confirms anything.
func (d *device) wouldConfirm(r *model.Revision) bool {
	return d.Stolen || !d.w.model.ThiefsWork.Has(r)
}

// confirm answers yes to what a device asks about, but for a thief's removals. If the line names devices, it is for their removals alone,
// whoever signed them.
func (d *device) confirm(l *line) error {
	if len(l.words) == 0 {
		return d.confirmThose(d.wouldConfirm)
	}
	return l.eachDevice(func(o *device, _ *line) error {
		return d.confirmThose(func(r *model.Revision) bool { return model.Removes(r, o.ID) })
	})
}

// confirmThose confirms those of the removals that the device asks about which pass.
func (d *device) confirmThose(pass func(*model.Revision) bool) error {
	if !d.running() {
		return errStopped
	}
	// An answer may bring up the next question.
	for {
		i := slices.IndexFunc(d.questions(), pass)
		if i < 0 {
			return nil
		}
		r, was := d.questions()[i], d.Disk.Confirmed
		d.w.model.CheckQuestion(d.Device, r)
		d.w.env.Logf("%s is told that %s is meant", d.Name, d.w.model.Label(r))
		d.Disk.Confirmed = was.With(r)
		err := d.command(func(c *core.Core) error { return c.Replica.Eraser.ConfirmRemoval(r.Hash) })
		if errors.Is(err, errCrashed) {
			d.Disk.Confirmed = was
		}
		if err != nil || !d.running() {
			return err
		}
		if slices.Contains(d.questions(), r) {
			env.Fail("erasure", "%s asks again about %s", d.Name, d.w.model.Label(r))
		}
		d.w.env.Stats["removals confirmed"]++
	}
}

// questions returns the removals that a device asks its owner about.
func (d *device) questions() (removals []*model.Revision) {
	for _, u := range d.Core.Replica.Eraser.Unconfirmed() {
		removals = append(removals, d.w.model.ByHash[u.Act.Hash])
	}
	return removals
}

// remindOwner runs after each step. It has the owner answer each question in his own time, or at the device's next step after that.
func (d *device) remindOwner() {
	w := d.w
	if w.model.AnswersAfter == nil || len(w.model.Removals) == 0 || d.answering {
		return
	}
	isDue := func(r *model.Revision) bool {
		at, asked := d.answersAt[r]
		return asked && at != never && at <= w.env.Now && d.wouldConfirm(r)
	}
	for _, r := range d.questions() {
		if _, asked := d.answersAt[r]; asked {
			continue
		}
		d.answersAt[r] = never
		if delay := w.model.AnswersAfter(rand.New(w.env.Stream(d.Name + r.Hash.String()))); delay != never {
			d.answersAt[r] = w.env.Now + delay
			w.env.After(delay, func() { d.input(func(*core.Core) {}) })
		}
	}
	if d.answering = slices.ContainsFunc(d.questions(), isDue); d.answering {
		w.env.After(0, func() {
			_ = d.confirmThose(isDue) // If it has stopped meanwhile, it will ask again.
			d.answering = false
		})
	}
}
