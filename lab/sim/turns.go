package sim

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/lab/sim/env"
)

// settle has all devices online together, which phones seldom are. Here they only take turns, through the mailboxes
// or by bundle. Some may stay locked, and some away.

const (
	// maxRounds is how often each device may have its turn before they must agree.
	maxRounds = 12
	// turnLimit is the most that one turn takes, beside the time for what is missing on slow links. Each mailbox gets a copy.
	turnLimit = 10 * time.Minute
)

var errBusy = errors.New("its round is not over")

// rota says who takes turns, and how.
type rota struct {
	away, locked []*device
	// removesAway has the owner remove the devices that are away, once erasing has waited for them.
	removesAway bool
	byBundle    bool
	bundles     map[*device]bundleFile // the latest of each
	takers      []*device
	limit       time.Duration
	// goOn asks for the check that erasing and joining go on (absence.go).
	goOn bool
	// keysWanted says that a taker has warned of edits that it cannot read, so that the owner unlocks the others.
	keysWanted bool
	newcomer   *device
}

// rota reads the words of the turns command.
func (l *line) rota() *rota {
	r := &rota{bundles: map[*device]bundleFile{}, goOn: len(l.words) > 0}
	for len(l.words) > 0 {
		switch word := l.word(); word {
		case "away":
			r.away = l.someDevices()
		case "locked":
			r.locked = l.someDevices()
		case "bundles":
			r.byBundle = true
		case "removing":
			r.removesAway = true
		case "any":
			l.drawRota(r)
		default:
			env.Fail("script", "turns cannot be %q", word)
		}
	}
	return r
}

// drawRota has the seed choose. Each device is away or locked in one run of four.
func (w *world) drawRota(r *rota) {
	dice := rand.New(w.env.Stream("rota"))
	r.byBundle = dice.IntN(4) == 0
	for _, d := range w.devices {
		switch dice.IntN(4) {
		case 0:
			r.away = append(r.away, d)
		case 1:
			r.locked = append(r.locked, d)
		}
	}
	r.removesAway = dice.IntN(2) == 0
}

// takeTurns heals the world, and requires that the devices come to agree with no two of them running at once.
func (w *world) takeTurns(r *rota) {
	if w.model.Misled(w.model.AllRevisions()) {
		env.Fail("script", "nothing is promised until each device that has lied is removed")
	}
	w.heal(w.servers)
	w.followAlarms()
	r.limit = turnLimit + w.transferTime(nil)
	for _, d := range w.devices {
		d.stop()
		d.Locked = slices.Contains(r.locked, d)
		if !d.Destroyed && !slices.Contains(r.away, d) {
			r.takers = append(r.takers, d)
		}
	}
	w.env.Logf("turns: %d away, %d locked, by bundle %v", len(r.away), len(r.locked), r.byBundle)
	w.leave(r)
	w.agreeInTurns(r)
	if r.goOn {
		w.checkGoesOn(r)
	}
}

func (w *world) agreeInTurns(r *rota) {
	var err error
	for round := 0; round < maxRounds; round++ {
		had := r.newcomersStock()
		r.round()
		if err = w.agreeApart(r); err == nil {
			w.env.Stats["most rounds of turns"] = max(w.env.Stats["most rounds of turns"], round+1)
			return
		}
		if r.newcomersStock() > had {
			round-- // A whole vault may be many times the quota.
		}
	}
	env.Fail("turns", "after %d rounds: %v", maxRounds, err)
}

func (r *rota) round() {
	for _, d := range r.takers {
		r.byBundle = r.byBundle || r.goOn && d.outgrowsQuota()
		r.turn(d)
	}
}

// outgrowsQuota reports whether a device has a chunk or an edit that no deposit could hold. Word of removals
// may take half of a slot.
func (d *device) outgrowsQuota() bool {
	room := d.w.quota
	if len(d.w.model.Removals) > 0 {
		room /= 2
	}
	items := slices.AppendSeq(slices.Collect(maps.Values(d.Disk.Tables[kv.Chunks])), maps.Values(d.Disk.Tables[kv.Bodies]))
	return room != 0 && slices.ContainsFunc(items, func(item []byte) bool { return len(item)+letters.PartOverhead > room })
}

func (r *rota) turn(d *device) {
	d.offline = r.byBundle
	// What only this device has, it can pass on only while unlocked. It says so, and the owner obliges.
	if d.start(); d.Locked && (d.Core.Replica.Carried.HandingOver() || d.Core.Replica.Basis.HoldsLastCopies() || r.keysWanted) {
		env.Must(0, d.unlock())
		d.w.env.Stats["unlocked for a turn"]++
		defer func() { d.Locked = true }()
	}
	if !r.byBundle {
		d.takeTurn(r.limit)
		return
	}
	for _, writer := range d.w.devices {
		if file, ok := r.bundles[writer]; ok && writer != d {
			_ = d.readBundle(file) // It may be for other devices, or from one that has been removed.
		}
	}
	d.w.pass(time.Second)
	env.Must(0, d.command(settleNow))
	if file, err := d.writeBundle(false); err == nil {
		r.bundles[d] = file
		d.w.env.Stats["bundles carried in turns"]++
	}
	d.stop()
	d.w.pass(time.Minute)
}

// takeTurn does what `keystead sync` does with no daemon.
func (d *device) takeTurn(limit time.Duration) {
	d.input(func(c *core.Core) { c.Scheduler.Refresh(true) })
	err := d.w.await(limit, func() error {
		if d.flushing || !d.Core.Scheduler.Idle() {
			return errBusy
		}
		return nil
	})
	if err != nil {
		env.Fail("turns", "%s after %v: %v", d.Name, limit, err)
	}
	env.Must(0, d.command(func(c *core.Core) error { c.Scheduler.Settle(); c.Scheduler.Leave(); return nil }))
	d.carrier.finish()
	d.asleep = true // It does no more, but closing a connection first sends what is queued.
	d.w.pass(time.Second)
	d.stop()
	d.w.pass(time.Minute)
}

// agreeApart opens the folders of some devices, with no time for them to speak, and checks that they agree.
func (w *world) agreeApart(r *rota) error {
	for _, d := range r.takers {
		d.start()
		defer d.stop()
		r.keysWanted = r.keysWanted || !d.Locked && d.Core.Replica.Reporter.Unread().Unreadable > 0
	}
	applies := func(a, b *device) bool { return recognises(a, b) && (!r.byBundle || !strangerOfTheRemoved(a, b)) }
	// A lock excuses nothing here, since turn unlocks each device that says it needs that.
	return w.converged(applies, func(*device) bool { return false })
}

// strangerOfTheRemoved reports whether b knows a only as descending from a device that is out. No bundle would tell a so.
func strangerOfTheRemoved(a, b *device) bool {
	m := a.Core.Replica.Self()
	for b.Core.Replica.Roster().Get(m.ID) == nil {
		m = a.Core.Replica.Roster().Get(m.Admission.Author)
	}
	return !b.Core.Replica.Roster().Get(m.ID).Paired()
}
