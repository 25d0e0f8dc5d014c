package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// A device that stays away may have said more than it has sent. This file requires that the others do without it.

const (
	// daysHeldUp is how long erasing is left to wait for a device or a confirmation. It outlasts the timeout of earlier releases.
	daysHeldUp = 9
	// daysToErase is how many turns each device may need once nothing holds it up. Holes take a week longer.
	daysToErase = 4
)

func (w *world) words(words ...string) *line { return &line{w, words} }

func settleNow(c *core.Core) error {
	c.Scheduler.Settle()
	return nil
}

// leave lets each device that will stay away do a last thing, and have one turn, which may be cut short.
func (w *world) leave(r *rota) {
	dice := rand.New(w.env.Stream("leaving"))
	for _, d := range r.away {
		if d.Destroyed {
			continue
		}
		d.offline = r.byBundle
		d.start()
		path := "left-by-" + d.Name
		_ = d.put(path, d.unique()) // A device that is out refuses all of these.
		switch dice.IntN(4) {
		case 0:
			_ = d.purge(w.words(path))
			_ = d.command(settleNow)
		case 1:
			_ = d.attach(w.words(path, d.unique(), "300k"))
		case 2:
			_ = d.renew(w.words())
		}
		if dice.IntN(2) == 0 {
			r.turn(d)
		} else {
			w.pass(time.Duration(dice.IntN(3000)) * time.Millisecond)
			d.stop()
		}
		w.env.Stats["devices that stay away"]++
	}
}

// circle returns an unlocked taker that can write, and that no other knows to be out or to descend from one that is. It also returns
// the other takers that it counts as paired.
func (w *world) circle(r *rota) (owner *device, others []*device) {
	for _, d := range r.takers {
		d.start()
		defer d.stop()
	}
	survivors := w.survivors()
	i := slices.IndexFunc(survivors, func(d *device) bool {
		out := slices.ContainsFunc(survivors, func(o *device) bool { return strangerOfTheRemoved(d, o) })
		return !d.Locked && !out && !d.Core.Replica.Joining() && !d.Core.Replica.IsRestored()
	})
	if i < 0 {
		return nil, nil
	}
	owner = survivors[i]
	return owner, slices.DeleteFunc(survivors, func(d *device) bool { return d == owner || !owner.Core.Replica.Roster().Get(d.ID).Paired() })
}

// checkGoesOn has a taker purge a record and pair a device. With a turn each a day, that must join, and all
// must erase once the owner has done what they wait for. CheckErasure sees that none does so sooner.
func (w *world) checkGoesOn(r *rota) {
	owner, others := w.circle(r)
	if owner == nil {
		return
	}
	owner.start()
	path, name := "goes-on-"+owner.unique(), fmt.Sprint("newcomer", len(w.devices))
	if owner.put(path, owner.unique()) != nil {
		owner.stop()
		return
	}
	secret := w.model.Writes[len(w.model.Writes)-1].Revision
	env.Must(0, owner.purge(w.words(path)))
	env.Must(0, owner.command(settleNow))
	env.Must(0, owner.pair(w.words(name)))
	newcomer := w.device(name)
	owner.stop()
	newcomer.stop()
	r.takers, r.newcomer = append(r.takers, newcomer), newcomer
	w.agreeInTurns(r)
	if !w.model.RosterOf(owner.Disk.Acts).Get(owner.ID).Paired() {
		w.env.Stats["sponsors that turn out to be removed"]++ // Such a device erases nothing, and deposits for nobody.
		w.checkGoesOn(r)                                      // The others must still go on.
		return
	}
	if newcomer.Joining {
		env.Fail("turns", "%s agrees with its sponsor, and is still joining", name)
	}
	if !w.clearTheWay(owner, r) {
		w.env.Stats["purges that wait for an absent device"]++
		return
	}
	days := daysToErase
	if w.model.EverOldErasing || w.model.Upgrades != nil || len(w.model.Traitors) > 0 {
		days += int(holesWait / env.Day)
	}
	var waiting []*device
	for range days + 1 {
		waiting = slices.DeleteFunc(slices.Concat(others, []*device{owner, newcomer}), func(d *device) bool { return !d.Disk.Whole.Has(secret) })
		if len(waiting) == 0 {
			w.env.Stats["purges erased in turns"]++
			return
		}
		w.pass(env.Day)
		r.round()
	}
	// An edit whose key no taker has stops checkpoints, and the device says so.
	owner.start()
	defer owner.stop()
	if owner.Core.Replica.Reporter.Unread().Unreadable > 0 && w.needsKeyOfNoTaker(owner, r) {
		w.env.Stats["purges that wait for an absent key"]++
		return
	}
	env.Fail("turns", "%s has not erased %s after %d days", waiting[0].Name, w.model.Label(secret), days)
}

// clearTheWay lets erasing wait for some days, if anything holds it up. The owner then removes the devices that are gone, and confirms
// each removal on each taker. It reports false if he goes on waiting for a device that is away.
func (w *world) clearTheWay(owner *device, r *rota) bool {
	var absent []format.DeviceID
	asked := false
	for _, d := range r.takers {
		d.start()
		asked = asked || len(d.questions()) > 0
		if d == owner {
			absent = r.absentFor(d)
		}
		d.stop()
	}
	if absent == nil && !asked {
		return true
	}
	for range daysHeldUp {
		w.pass(env.Day)
		r.round()
	}
	awaited := func(d *device) bool { return !d.Destroyed && slices.Contains(absent, d.ID) }
	if !r.removesAway && slices.ContainsFunc(r.away, awaited) {
		return false
	}
	owner.start()
	for _, id := range absent {
		if owner.Core.Replica.Roster().Get(id).Paired() {
			env.Must(0, owner.command(func(c *core.Core) error { return c.Remove(id) }))
			w.env.Stats["absent devices removed"]++
		}
	}
	owner.stop()
	w.agreeInTurns(r)
	for _, d := range r.takers {
		d.start()
		env.Must(0, d.confirmThose(func(*model.Revision) bool { return true }))
		d.stop()
	}
	return true
}

// absentFor returns the devices that one counts as paired, and that take no turns.
func (r *rota) absentFor(d *device) (absent []format.DeviceID) {
	for _, m := range d.w.model.RosterOf(d.Disk.Acts).Members {
		if m.Paired() && !m.Paper && !slices.ContainsFunc(r.takers, func(o *device) bool { return o.ID == m.ID }) {
			absent = append(absent, m.ID)
		}
	}
	return absent
}

// needsKeyOfNoTaker is needsPaperKey, as if the devices that are away were gone.
func (w *world) needsKeyOfNoTaker(d *device, r *rota) bool {
	for _, o := range r.takers {
		o.start()
		defer o.stop()
	}
	return w.needsPaperKey(d)
}

// newcomersStock counts what the device that checkGoesOn has paired has received while joining.
func (r *rota) newcomersStock() int {
	if r.newcomer == nil || !r.newcomer.Joining {
		return 0
	}
	disk := r.newcomer.Disk
	return disk.Holds.Count() + disk.Acts.Count() + len(disk.Tables[kv.Chunks])
}
