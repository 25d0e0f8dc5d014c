package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// checkMonotonic judges monotonic.
func (v *vault) checkMonotonic() {
	for _, m := range v.members {
		for i := 1; i < len(m.states); i++ {
			v.judged[Monotonic]++
			now, floor := m.states[i], m.states[i-1].frontier
			if j := slices.IndexFunc(m.disks, func(d disk) bool { return d.first == i }); j >= 0 {
				copied := m.disks[j].copied
				if copied == always || m.swapped(copied-lag, min(copied+lag, now.at-1)) {
					continue
				}
				floor = m.frontierAt(copied - lag)
			}
			if r, lost := v.lacks(now.frontier, floor); lost {
				v.blame(Monotonic, m, now.at, "moved backward: its frontier no longer covers %s", v.describe(r))
			}
		}
		if b, ok := v.branches[m.key]; ok && !m.suffered(b.at+v.Tolerance, record.Restore) && len(m.blind) == 0 {
			twins := v.slots[slot{m.key, b.seq}]
			if twins[0].author == m && twins[1].author == m {
				v.blame(Monotonic, m, b.at, "signed two revisions numbered %d, though its disk was never swapped", b.seq)
			}
		}
	}
}

// checkSaved judges that a saved edit is on its origin's disk, and stays there,
// and that no frontier vouches for a revision that was never stored.
func (v *vault) checkSaved() {
	var checkpoints []*revision
	for _, r := range v.revisions {
		if r.Kind == record.CheckpointRevision {
			checkpoints = append(checkpoints, r)
		}
	}
	for _, m := range v.members {
		for _, e := range m.edits {
			v.checkSavedEdit(e)
		}
		if len(m.blind) > 0 || len(m.states) == 0 {
			continue
		}
		last := m.states[len(m.states)-1].frontier
		for _, r := range v.revisions {
			if _, ok := m.stored[r]; ok || v.isSeeded(r.Ref) || !v.covers(last, r.Ref) {
				continue
			}
			if !slices.ContainsFunc(checkpoints, func(c *revision) bool { return v.covers(last, c.Ref) && (c == r || v.covers(c.Parents, r.Ref)) }) {
				v.blame(Synced, m, v.got(m, r), "has a frontier that covers %s, which it never stored", v.describe(r.Ref))
			}
		}
	}
}

func (v *vault) checkSavedEdit(e *edit) {
	m := e.by
	if e.Revision == (record.Hash{}) {
		if !v.mayRefuse(e) {
			v.blame(NoLoss, m, e.returned, "refused an edit, though it was paired and running: %s", e.Error)
		}
		return
	}
	v.judged[Synced]++
	if e.rev == nil || v.gotWhole(m, e.rev) > e.returned {
		v.blame(Synced, m, e.returned, "said that edit %v was saved before it was on disk", e.Revision)
		return
	}
	for _, s := range m.states[m.stateAt(e.returned)+1:] {
		if s.reopened && !v.covers(s.frontier, e.rev.Ref) {
			if !m.swapped(e.rev.first, s.at) {
				v.blame(Synced, m, s.at, "reopened without its saved edit, %s", v.describe(e.rev.Ref))
			}
			return
		}
	}
}

// mayRefuse reports whether a save had a reason to fail.
func (v *vault) mayRefuse(e *edit) bool {
	m := e.by
	if e.Due < m.ready || !m.running.throughout(e.Due, e.returned+lag) || v.expelled(m, e.returned+v.Tolerance) || v.blindBy(e.returned) {
		return true
	}
	// A file, too, needs a record to go to.
	forestalled := (e.Delete || e.Class == record.Attachment) && slices.ContainsFunc(v.edits, func(d *edit) bool {
		return d.Delete && d.Record == e.Record && d.rev != nil && v.got(m, d.rev) <= e.returned && (e.Delete || v.got(m, d.rev) > e.looked())
	})
	if forestalled || e.Record == record.Digest("") { // there was no record left to change
		return true
	}
	// A newcomer writes nothing until it has its sponsor's frontier.
	return slices.ContainsFunc(v.members, func(p *member) bool {
		return m.sponsoredBy(p) && !v.contains(m.frontierAt(e.Due), p.frontierAt(m.ready))
	})
}

// checkSyncedClaims judges that another paired device backs each claim.
func (v *vault) checkSyncedClaims() {
	for _, m := range v.members {
		for _, c := range m.synced {
			v.judged[Synced]++
			r := v.revisions[c.body.Revision]
			if r == nil {
				v.blame(Synced, m, c.at, "showed %v as synced, which no device has stored", c.body.Revision)
			} else if !slices.ContainsFunc(v.members, func(p *member) bool { return p != m && v.backs(p, m, r, c.at) }) {
				v.blame(Synced, m, c.at, "showed %s as synced, but no other paired device had all of it on disk", v.describe(r.Ref))
			}
		}
	}
}

// backs reports whether, at t, origin may count on peer's copy of r. A copy that
// the lab took away still counts until the origin hears of that.
func (v *vault) backs(peer, origin *member, r *revision, t time.Duration) bool {
	if v.knowsUnpaired(origin, peer, t-lag) && v.knowsUnpaired(origin, peer, t) { // a restore may have undone it
		return false
	}
	if peer.blind.touches(r.first-v.Tolerance, t+v.Tolerance) {
		return true
	}
	got := v.gotWhole(peer, r)
	if got > t+v.Tolerance {
		return false
	}
	if v.covers(peer.frontierAt(t+v.Tolerance), r.Ref) {
		return true
	}
	// The peer has lost it. What counts is the peer's last word to the origin.
	lost := peer.disks[len(peer.disks)-1].at
	for _, d := range slices.Backward(peer.disks) {
		if d.at > got {
			lost = d.at
		}
	}
	for _, x := range slices.Backward(between(origin.exchanges, lost+v.Tolerance, t)) {
		// A slow path may bring its old word late. Bad news alone gets a moment to take effect.
		if x.body.Peer == peer.key && (x.at <= t-lag || v.covers(x.body.Theirs, r.Ref)) {
			return v.covers(x.body.Theirs, r.Ref) || origin.swapped(x.at, t)
		}
	}
	return true
}
