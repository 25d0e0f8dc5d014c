package sim

import (
	"slices"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// This file checks the fourth promise: a statement that diverges from the device's history is flagged at once.

// owedFlag is a finding that a device must have raised by the time that it holds some removals.
type owedFlag struct {
	peer     format.DeviceID
	removals set
}

// noteDivergence works out whether a statement calls for a flag. The device held acts before the step.
func (w *world) noteDivergence(d *device, x labhook.Exchange, acts set) {
	ours, theirs := refs(x.Ours), refs(x.Theirs)
	exceeds := func(a, b []format.Ref, visible func(format.Ref) bool) bool {
		covered := w.closure(b)
		return slices.ContainsFunc(a, func(t format.Ref) bool {
			r := w.byHash[t.Hash]
			return r != nil && !covered.has(r) && visible(t)
		})
	}
	// Only the side that is further along a branched chain can see the branch.
	along := func(t format.Ref) bool { return history.TopOf(ours, t.Author) >= w.topUnder(theirs, t.Author) }
	if !exceeds(theirs, ours, func(format.Ref) bool { return true }) || !exceeds(ours, theirs, along) {
		return
	}
	w.stats["diverged exchanges"]++
	var removals set
	for _, r := range w.removals {
		if w.closure(theirs).has(r) {
			removals = removals.with(r)
		}
	}
	// A statement may leave out the row of a removed author, unless that was its only removal. The row
	// then follows from the removals, so the reader must have them. It needs them as much to tell that from
	// a suspended author, which has no row if the signer holds nothing of its. Nor has one whose
	// removal has reached the signer ahead of its history, and so is not under the statement.
	hasRow := func(author format.DeviceID) bool {
		removedIt := func(signer *device) bool { return signer.id == x.Peer && w.removedIn(signer.disk.acts, author) }
		return history.TopOf(theirs, author) > 0 || !w.suspendedBy(d.disk.acts, w.closure(theirs), author) && !slices.ContainsFunc(w.devices, removedIt)
	}
	given := func(t format.Ref) bool { return along(t) && !w.removedIn(removals, t.Author) && hasRow(t.Author) }
	if removals.count() < 2 || exceeds(ours, theirs, given) {
		removals = set{}
	}
	d.owedFlags = append(d.owedFlags, owedFlag{x.Peer, removals.minus(acts)})
}

// checkFlags requires the flags that have fallen due.
func (w *world) checkFlags(d *device, raised []findings.Finding) {
	d.owedFlags = slices.DeleteFunc(d.owedFlags, func(o owedFlag) bool {
		if slices.ContainsFunc(raised, func(f findings.Finding) bool { return f.Kind == findings.Diverged && f.Devices[0] == o.peer }) {
			return true
		}
		if !o.removals.empty() && w.removedIn(d.disk.acts, o.peer) {
			return true // It is no longer a peer.
		}
		if o.removals.minus(d.disk.acts).empty() {
			fail("fork", "%s did not flag that its history and that of %s have diverged", d.name, w.name(o.peer))
		}
		return false
	})
}

// topUnder returns an author's highest number in a frontier, or under it if its row was left out.
func (w *world) topUnder(frontier []format.Ref, author format.DeviceID) uint64 {
	if top := history.TopOf(frontier, author); top > 0 {
		return top
	}
	var under []format.Ref
	for r := range w.in(w.closure(frontier)) {
		if r.Version == format.Version {
			under = append(under, r.Ref())
		}
	}
	return history.TopOf(under, author)
}

// suspendedBy reports whether some acts, with those among some revisions, leave a device suspended.
func (w *world) suspendedBy(acts, revisions set, id format.DeviceID) bool {
	for r := range w.in(revisions) {
		if r.Kind.IsAct() {
			acts = acts.with(r)
		}
	}
	m := w.rosterOf(acts).Get(id)
	return m != nil && m.Standing() == membership.Suspended
}
