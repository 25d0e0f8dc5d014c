package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// History is erased only by agreement. This file plays the owner, who confirms removals, and checks that rule and what
// follows from it. It keeps its own account of who has confirmed what, and reads none of the product's.

// erasesAfter is how long earlier releases waited for a peer before they erased without it.
const erasesAfter = 7 * day

// owner is how the script has the owner answer, and which rule the devices erase by.
type owner struct {
	// answersAfter draws how long he takes to confirm a removal on a device. It is nil if he must be told to.
	answersAfter func(dice *rand.Rand) time.Duration
	// oldErasing is set while the devices erase as earlier releases did, and everOldErasing stays so.
	oldErasing, everOldErasing bool
}

const never = time.Duration(-1)

// confirms sets how long the owner takes to confirm each removal that a device asks about. With "any" the seed chooses each time.
func (l *line) confirms() {
	if len(l.words) > 0 && l.words[0] == "any" {
		l.answersAfter = func(dice *rand.Rand) time.Duration {
			return []time.Duration{0, 0, 0, time.Second, time.Hour, 3 * day, never, never}[dice.IntN(8)]
		}
		return
	}
	delay := l.duration()
	l.answersAfter = func(*rand.Rand) time.Duration { return delay }
}

// upgrade ends the old erasing on every device. Those that run are restarted.
func (w *world) upgrade() {
	w.oldErasing = false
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
	if !d.w.oldErasing {
		return nil
	}
	return func(_ format.Hash, age time.Duration, used bool) bool {
		return used && len(d.questions()) == 0 || age > erasesAfter && (d.core.Replica.Contact.InTouch() || len(d.core.Replica.Peers()) == 0)
	}
}

// wouldConfirm reports whether whoever has a device knows a removal for his own. A thief confirms anything.
func (d *device) wouldConfirm(r *revision) bool { return d.stolen || !d.w.thiefsWork.has(r) }

// confirm answers yes to what a device asks about, but for a thief's removals. If the line names devices, it is for their removals alone,
// whoever signed them.
func (d *device) confirm(l *line) error {
	if len(l.words) == 0 {
		return d.confirmThose(d.wouldConfirm)
	}
	return l.eachDevice(func(o *device, _ *line) error {
		return d.confirmThose(func(r *revision) bool { return removes(r, o.id) })
	})
}

// confirmThose confirms those of the removals that the device asks about which pass.
func (d *device) confirmThose(pass func(*revision) bool) error {
	if !d.running() {
		return errStopped
	}
	// An answer may bring up the next question.
	for {
		i := slices.IndexFunc(d.questions(), pass)
		if i < 0 {
			return nil
		}
		r, was := d.questions()[i], d.disk.confirmed
		d.w.checkQuestion(d, r)
		d.w.logf("%s is told that %s is meant", d.name, d.w.label(r))
		d.disk.confirmed = was.with(r)
		err := d.command(func(c *core.Core) error { return c.Replica.Eraser.ConfirmRemoval(r.Hash) })
		if errors.Is(err, errCrashed) {
			d.disk.confirmed = was
		}
		if err != nil || !d.running() {
			return err
		}
		if slices.Contains(d.questions(), r) {
			fail("erasure", "%s asks again about %s", d.name, d.w.label(r))
		}
		d.w.stats["removals confirmed"]++
	}
}

// questions returns the removals that a device asks its owner about.
func (d *device) questions() (removals []*revision) {
	for _, u := range d.core.Replica.Eraser.Unconfirmed() {
		removals = append(removals, d.w.byHash[u.Act.Hash])
	}
	return removals
}

// checkQuestion requires that a device asks about no removal that it or the paper key has signed. The owner here
// would say yes, and a needless wait would go unnoticed.
func (w *world) checkQuestion(d *device, r *revision) {
	if r.Author == d.id || r.Author == w.paper.Identity.ID() {
		fail("erasure", "%s asks about %s, which needs no confirming there", d.name, w.label(r))
	}
}

// remindOwner runs after each step. It has the owner answer each question in his own time, or at the device's next step after that.
func (d *device) remindOwner() {
	w := d.w
	if w.answersAfter == nil || len(w.removals) == 0 || d.answering {
		return
	}
	isDue := func(r *revision) bool {
		at, asked := d.answersAt[r]
		return asked && at != never && at <= w.now && d.wouldConfirm(r)
	}
	for _, r := range d.questions() {
		if _, asked := d.answersAt[r]; asked {
			continue
		}
		d.answersAt[r] = never
		if delay := w.answersAfter(rand.New(w.stream(d.name + r.Hash.String()))); delay != never {
			d.answersAt[r] = w.now + delay
			w.after(delay, func() { d.input(func(*core.Core) {}) })
		}
	}
	if d.answering = slices.ContainsFunc(d.questions(), isDue); d.answering {
		w.after(0, func() {
			_ = d.confirmThose(isDue) // If it has stopped meanwhile, it will ask again.
			d.answering = false
		})
	}
}

// noteVouching runs after a device has signed some revisions. It follows the folder's keys, whose removals need no
// confirming. Nor do those that the owner has seen in a recovery.
func (w *world) noteVouching(d *device, before *holdings, signed []*revision) {
	if !slices.Contains(d.disk.selves, d.id) {
		d.disk.selves = append(slices.Clip(d.disk.selves), d.id)
	}
	if slices.ContainsFunc(signed, func(r *revision) bool { return r.Kind == format.Admit && r.Author == w.paper.Identity.ID() }) {
		d.disk.confirmed = d.disk.confirmed.union(before.acts)
	}
}

// unconfirmed returns the removals among some acts that nobody has vouched for on a disk.
func (w *world) unconfirmed(disk *disk, acts set) (removals set) {
	for _, r := range w.removals {
		ours := slices.Contains(disk.selves, r.Author) || r.Author == w.paper.Identity.ID()
		if acts.has(r) && !ours && !disk.confirmed.has(r) {
			removals = removals.with(r)
		}
	}
	return removals
}

// withholder returns a device whose agreement to a checkpoint a disk lacks, under some acts, and why. That is one which is
// paired and has never used it, or one that only unconfirmed removals have put out.
func (w *world) withholder(d *device, acts set, k *revision) (name, why string) {
	roster := w.rosterOf(acts)
	for _, m := range roster.Members {
		used := w.used[m.ID]
		if m.Paired() && !m.Paper && m.ID != d.id && w.traitors[m.ID] == 0 && !used.has(k) && !w.under(used).has(k) {
			return m.Name, "has never used it"
		}
	}
	for _, m := range w.rosterOf(acts.minus(w.unconfirmed(d.disk, acts))).Members {
		if m.Paired() && !roster.Get(m.ID).Paired() {
			return m.Name, "is out by a removal that is not confirmed"
		}
	}
	return "", ""
}

// checkErasure requires the agreement of every device for each checkpoint that a step has erased to.
func (w *world) checkErasure(d *device, before *holdings) {
	for k := range w.in(d.disk.erased.minus(before.erased)) {
		// An act that this step has stored may have come after the erasure.
		name, why := w.withholder(d, d.disk.acts, k)
		if name != "" && !before.acts.empty() {
			name, why = w.withholder(d, before.acts, k)
		}
		first := slices.IndexFunc(d.disk.moments, func(m moment) bool { return m.checkpoints.has(k) })
		switch waited := d.disk.age - d.disk.moments[first].age; {
		case name == "":
			w.stats["erasures by agreement"]++
		case w.oldErasing && waited+ageSlack >= erasesAfter:
			w.stats["erasures after seven days, as earlier releases did"]++
		default:
			fail("erasure", "%s erased to %s after %v, though %s %s", d.name, w.label(k), waited, name, why)
		}
		if w.noteErasure(d, k); d.locked {
			w.stats["erasures while locked"]++
		}
	}
}

func (w *world) noteErasure(d *device, k *revision) {
	if w.oldErasing {
		return
	}
	if d.disk.agreed = d.disk.agreed.with(k); !d.stolen {
		w.agreedTo = w.agreedTo.union(w.takenAsApplied(k).with(k))
	}
}

// underAgreed returns the checkpoints that a disk has erased to by agreement, with all that they took as applied.
func (w *world) underAgreed(disk *holdings) (all set) {
	for k := range w.in(disk.agreed.intersect(disk.checkpoints)) {
		all = all.union(w.takenAsApplied(k)).with(k)
	}
	return all
}

// checkAgreedStands requires that a device goes on using each checkpoint that it has erased to by agreement, or a later one.
func (w *world) checkAgreedStands(d *device, used set) {
	if len(w.traitors) > 0 {
		return // It may have found the checkpoint false.
	}
	for k := range w.in(d.disk.agreed.intersect(d.disk.checkpoints).minus(used).minus(w.under(used))) {
		fail("agreed", "%s has erased to %s by agreement, and no longer uses it", d.name, w.label(k))
	}
}

// checkNothingGivenUp is what the rule is for: none of the owner's devices ever writes a checkpoint without an edit
// that it lacks. A member that lies can still bring that about, and so can what an earlier release has erased.
func (w *world) checkNothingGivenUp(d *device, k, lacked *revision) {
	if !d.stolen && len(w.traitors) == 0 && !w.everOldErasing && w.upgrades == nil {
		fail("given-up", "%s wrote %s without %s", d.name, w.label(k), w.label(lacked))
	}
}

// withUpgradeMidway has a script erase as earlier releases did until just before its devices last come together.
func withUpgradeMidway(script string) string {
	lines := strings.SplitAfter(script, "\n")
	reunion := len(lines) - 1
	for i, line := range slices.Backward(lines) {
		if strings.HasPrefix(line, "settle") || strings.HasPrefix(line, "turns") {
			reunion = i
		}
		if strings.Contains(line, "mend all servers") {
			reunion = i
			break
		}
	}
	return "setup old-erasing\n" + strings.Join(slices.Insert(lines, reunion, "upgrade\n"), "")
}
