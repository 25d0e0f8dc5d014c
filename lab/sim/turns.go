package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/core"
)

// settle has all devices online together, which phones seldom are. Here they only take turns, through the mailboxes.

const (
	// maxRounds is how often each device may have its turn before they must agree.
	maxRounds = 12
	// turnLimit is the most that one turn takes, beside the time for what is missing on slow links. Each mailbox gets a copy.
	turnLimit = 10 * time.Minute
)

var errBusy = errors.New("its round is not over")

// takeTurns heals the world, and requires that the devices come to agree with no two of them running at once.
func (w *world) takeTurns() {
	if w.misled(w.allRevisions()) {
		fail("script", "nothing is promised until each device that has lied is removed")
	}
	w.heal(w.servers, false)
	limit := turnLimit + w.transferTime(nil)
	for _, d := range w.devices {
		d.stop()
	}
	takers := slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return d.destroyed })
	var err error
	for round := range maxRounds {
		for _, d := range takers {
			d.takeTurn(limit)
		}
		if err = w.agreeApart(takers); err == nil {
			w.stats["most rounds of turns"] = max(w.stats["most rounds of turns"], round+1)
			return
		}
	}
	fail("turns", "after %d rounds: %v", maxRounds, err)
}

// takeTurn does what `keystead sync` does with no daemon.
func (d *device) takeTurn(limit time.Duration) {
	d.start()
	d.input(func(c *core.Core) { c.Refresh(true) })
	err := d.w.await(limit, func() error {
		if d.flushing || !d.core.Idle() {
			return errBusy
		}
		return nil
	})
	if err != nil {
		fail("turns", "%s after %v: %v", d.name, limit, err)
	}
	must(0, d.command(func(c *core.Core) error { c.Settle(); c.Leave(); return nil }))
	d.asleep = true // It does no more, but closing a connection first sends what is queued.
	d.w.pass(time.Second)
	d.stop()
	d.w.pass(time.Minute)
}

// agreeApart opens the folders of some devices, with no time for them to speak, and checks that they agree.
func (w *world) agreeApart(devices []*device) error {
	for _, d := range devices {
		d.start()
		defer d.stop()
	}
	return w.converged(recognises)
}

// withTurns has a script end with turns, in place of the first of its closing settles.
func withTurns(script string) string {
	lines := strings.Split(strings.TrimSpace(script), "\n")
	closing := func(line string) bool { return strings.HasPrefix(line, "settle") || line == "idle" }
	for closing(lines[len(lines)-1]) {
		lines = lines[:len(lines)-1]
	}
	return strings.Join(append(lines, "turns", "settle", ""), "\n")
}
