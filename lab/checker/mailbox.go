package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

const (
	// carried is the backlog that a mailbox must carry. Revisions may take half of its 16 MiB
	// for a device, and half of that is left for envelopes.
	carried = 4 << 20
	// retention is how long a mailbox keeps a deposit.
	retention = 7 * 24 * time.Hour
)

// checkMailboxes holds devices that need not be online together to the promise:
// what from wrote and then had 30 s to deposit, to must have after 30 s with that mailbox.
func (v *vault) checkMailboxes(from, to *member, fromReach, toReach map[record.Node]spans) {
	if len(from.edits) == 0 {
		return
	}
	for _, n := range from.home {
		box := v.servers[n]
		if box == nil || box.role != record.Mailbox {
			continue
		}
		// The author cannot leave anything for a newcomer before it has heard of it.
		for _, deposit := range fromReach[n].and(from.active).within(max(0, to.ready+promise), v.end) {
			for _, visit := range toReach[n].and(to.active).within(0, v.end) {
				if r, due := v.owedThrough(box, from, to, deposit, visit); r != nil {
					v.judged[Converged]++
					if v.got(to, r) > due && v.backlog(to, due-promise) <= carried {
						v.blame(Converged, to, due, "still lacked %s after %v with mailbox %v, where its author could leave it", v.describe(r.Ref), promise, n)
						return
					}
				}
			}
		}
	}
}

// owedThrough is the last edit that from had time to deposit and to had time to fetch, if any, and when it was due.
func (v *vault) owedThrough(box *node, from, to *member, deposit, visit span) (*revision, time.Duration) {
	limit := promise + v.world.Tolerance
	written := min(deposit.to, visit.to-limit) - limit
	r := v.lastOwn(from, record.EditRevision, written)
	if r == nil || written < deposit.from {
		return nil, never
	}
	since := max(r.made, deposit.from)
	due := max(visit.from, since+limit) + limit
	moved := slices.ContainsFunc(v.removals, func(o *removal) bool { return o.at <= due })
	swapped := from.lostDisk(r.made, since+limit) || from.swapped(r.made, since+limit) || to.swapped(always, due)
	// After a removal or a restore the reading is not timed. checkLeft requires that it loses nothing.
	if due > visit.to || moved || swapped || v.spoils(box, r.made, due) {
		return nil, never
	}
	return r, due
}

// spoils reports whether a mailbox may lose, hide or expire by some time what was made at another.
func (v *vault) spoils(box *node, made, by time.Duration) bool {
	lied := slices.ContainsFunc(box.lies, func(l lie) bool { return l.from <= by && l.to > made })
	return lied || box.sufferedBetween(made, by, record.Wipe, record.Restore) || by-made+v.jumped(made-lag, by)+box.drift(by) >= retention
}

// backlog is the size of the revisions that existed at t and that m lacked.
func (v *vault) backlog(m *member, t time.Duration) (size int) {
	for _, r := range v.revisions {
		if r.first <= t && v.got(m, r) > t {
			size += r.Size
		}
	}
	return size
}
