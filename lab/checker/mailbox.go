package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// smallBacklog is how many bytes of revisions any mailbox is expected to carry for a device.
const smallBacklog = 64 << 10

// checkMailboxes holds devices that need not be online together to the promise:
// what from wrote and then had 30 s to deposit, to must have after 30 s with that mailbox.
func (v *vault) checkMailboxes(from, to *member, fromReach, toReach map[record.Node]spans) {
	if len(from.edits) == 0 || len(v.removals) > 0 || len(from.disks) > 1 || len(to.disks) > 1 {
		return
	}
	limit := promise + v.Tolerance
	long := func(s spans) spans {
		return slices.DeleteFunc(s, func(s span) bool { return s.to-s.from < limit })
	}
	for _, n := range from.home {
		box := v.servers[n]
		if box == nil || box.role != record.Mailbox {
			continue
		}
		deposits := long(fromReach[n].and(from.active).within(0, v.end))
		for _, visit := range long(toReach[n].and(to.active).within(0, v.end)) {
			i := deposits.next(visit.from) - 1
			if i < 0 || deposits[i].from < to.ready+promise || !box.honest.throughout(deposits[i].from, visit.from) {
				continue
			}
			due := visit.from + limit
			r := v.lastOwn(from, record.EditRevision, deposits[i].to-limit)
			if r == nil || v.clockMoved(from, to, box, due) {
				continue
			}
			v.judged[Converged]++
			if v.got(to, r) > due && v.backlog(to, visit.from) <= smallBacklog {
				v.blame(Converged, to, due, "still lacked %s after %v with mailbox %v, where its author could leave it", v.describe(r.Ref), promise, n)
				return
			}
		}
	}
}

// clockMoved reports whether a deposit may have expired early by t.
func (v *vault) clockMoved(from, to *member, box *node, t time.Duration) bool {
	return v.advanced <= t || slices.ContainsFunc([]*node{from.node, to.node, box}, func(n *node) bool {
		return n.suffered(t, record.SkewClock, record.AdvanceClock)
	})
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
