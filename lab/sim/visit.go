package sim

import (
	"errors"
	"time"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/sync/core"
)

// syncTimeout is the default of the command `sync`.
const syncTimeout = 30 * time.Second

// visit does what `keystead sync` does, in a process of its own unless the device is running.
func (d *device) visit(l *line) error {
	limit := syncTimeout
	if len(l.words) > 0 {
		limit = l.duration()
	}
	return d.syncThen(limit, nil)
}

// syncThen runs a round, and then the rest of a command in the same process. then may be nil.
func (d *device) syncThen(limit time.Duration, then func(*core.Core) error) error {
	stopped := d.Core == nil
	d.start()
	d.askPublisher()
	err := d.syncOnce(limit)
	if err == nil && then != nil {
		err = d.command(then)
	}
	if stopped { // A deferred call would run after a failed check too, and could hide that behind another.
		d.exit()
	}
	return err
}

// syncOnce waits as rounds.Sync does, and holds the device to the product's verdict. A verdict that falls short is no error here.
func (d *device) syncOnce(limit time.Duration) error {
	if err := d.command(func(c *core.Core) error { d.inquiry = c.Scheduler.Inquire(); return nil }); err != nil {
		return err
	}
	w, began, inquiry := d.w, d.Core, d.inquiry
	_ = w.await(limit, func() error { // The command gives its verdict at its timeout too.
		if d.Core == began && (d.flushing || !began.Scheduler.Idle() || inquiry.Verdict().Waiting) {
			return errBusy
		}
		return nil
	})
	if d.Core != began || d.flushing && !d.flush() || d.Core != began {
		return errCrashed
	}
	verdict := rounds.Judge(began, inquiry, true)
	w.env.Logf("%s's sync says: %v", d.Name, verdict)
	if claimsAll(verdict) {
		w.checkSuccess(d)
	}
	return d.command(func(c *core.Core) error {
		if inquiry.End(); verdict == nil || errors.As(verdict, new(errs.Sentence)) {
			w.noteLeft(d, c.Scheduler.LastVerdict())
		}
		return nil
	})
}

// claimsAll reports whether a verdict says that the device has the others' news. An edit of its own may still be local-only.
func claimsAll(verdict error) bool {
	return verdict == nil || errors.Is(verdict, errs.ErrLocalOnly) && !errors.Is(verdict, errs.ErrUnreached) && !errors.Is(verdict, errs.ErrBehind)
}

// exit ends the device's process in good order, if it is running.
func (d *device) exit() {
	if d.command(func(c *core.Core) error { c.Scheduler.Settle(); c.Scheduler.Leave(); return nil }) == nil && d.running() {
		d.carrier.finish()
		d.asleep = true // It does no more, but closing a connection first sends what is queued.
		d.w.pass(time.Second)
	}
	d.stop()
}

var errSlotsUnread = errors.New("it has yet to read its mailboxes")

// move is `paper-key replace`, or following one. The new vault is not simulated: the device leaves this one for good,
// and what it shows or holds counts as kept.
func (d *device) move(*line) error {
	var brought []*promise
	err := d.syncThen(syncTimeout, func(c *core.Core) error {
		if !c.MayLeaveSlots() {
			return errSlotsUnread
		}
		if _, err := c.Replica.ShownForMove(); err != nil {
			return err
		}
		brought = d.w.keptBy(d)
		return nil
	})
	if err != nil {
		return err
	}
	for _, p := range brought {
		p.moved = true
	}
	d.w.moved = true
	d.destroy()
	return nil
}
