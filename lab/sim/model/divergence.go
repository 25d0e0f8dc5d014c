package model

import (
	"slices"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/lab/sim/env"
)

// owedFlag is a finding that a device must have raised by the time that it holds some removals.
type owedFlag struct {
	peer     format.DeviceID
	removals Set
}

// NoteDivergence works out whether a statement calls for a flag. The device held acts before the step.
func (mo *Model) NoteDivergence(d *Device, x labhook.Exchange, acts Set) {
	ours, theirs := refs(x.Ours), refs(x.Theirs)
	exceeds := func(a, b []format.Ref, visible func(format.Ref) bool) bool {
		covered := mo.Closure(b)
		return slices.ContainsFunc(a, func(t format.Ref) bool {
			r := mo.ByHash[t.Hash]
			return r != nil && !covered.Has(r) && visible(t)
		})
	}
	// Only the side that is further along a branched chain can see the branch.
	along := func(t format.Ref) bool { return history.TopOf(ours, t.Author) >= mo.topUnder(theirs, t.Author) }
	if !exceeds(theirs, ours, func(format.Ref) bool { return true }) || !exceeds(ours, theirs, along) {
		delete(d.Flagged, x.Peer)
		return
	}
	mo.env.Stats["diverged exchanges"]++
	var removals Set
	for _, r := range mo.Removals {
		if mo.Closure(theirs).Has(r) {
			removals = removals.With(r)
		}
	}
	// A statement may leave out the row of a removed author, unless that was its only removal. The row
	// then follows from the removals, so the reader must have them. It needs them as much to tell that from
	// a suspended author, which has no row if the signer holds nothing of its. Nor has one whose
	// removal has reached the signer ahead of its history, and so is not under the statement.
	hasRow := func(author format.DeviceID) bool {
		removedIt := func(signer *Device) bool { return signer.ID == x.Peer && mo.RemovedIn(signer.Disk.Acts, author) }
		return history.TopOf(theirs, author) > 0 || !mo.suspendedBy(d.Disk.Acts, mo.Closure(theirs), author) && !slices.ContainsFunc(mo.Devices, removedIt)
	}
	given := func(t format.Ref) bool { return along(t) && !mo.RemovedIn(removals, t.Author) && hasRow(t.Author) }
	// Rows that are left out may be ones that the reader cannot work out. It need not flag one divergence twice for those.
	inARow := func(t format.Ref) bool { return given(t) && history.TopOf(theirs, t.Author) > 0 }
	if d.Flagged[x.Peer] && removals.Count() >= 2 && !exceeds(ours, theirs, inARow) {
		return
	}
	if removals.Count() < 2 || exceeds(ours, theirs, given) {
		removals = Set{}
	}
	d.OwedFlags = append(d.OwedFlags, owedFlag{x.Peer, removals.Minus(acts)})
}

// CheckFlags requires the flags that have fallen due.
func (mo *Model) CheckFlags(d *Device, raised []findings.Finding) {
	d.OwedFlags = slices.DeleteFunc(d.OwedFlags, func(o owedFlag) bool {
		if slices.ContainsFunc(raised, func(f findings.Finding) bool { return f.Kind == findings.Diverged && f.Devices[0] == o.peer }) {
			if d.Flagged == nil {
				d.Flagged = map[format.DeviceID]bool{}
			}
			d.Flagged[o.peer] = true
			return true
		}
		if !o.removals.Empty() && mo.RemovedIn(d.Disk.Acts, o.peer) {
			return true // It is no longer a peer.
		}
		if o.removals.Minus(d.Disk.Acts).Empty() {
			env.Fail("fork", "%s did not flag that its history and that of %s have diverged", d.Name, mo.Name(o.peer))
		}
		return false
	})
}

// topUnder returns an author's highest number in a frontier, or under it if its row was left out.
func (mo *Model) topUnder(frontier []format.Ref, author format.DeviceID) uint64 {
	if top := history.TopOf(frontier, author); top > 0 {
		return top
	}
	var under []format.Ref
	for r := range mo.In(mo.Closure(frontier)) {
		if r.Version == format.Version {
			under = append(under, r.Ref())
		}
	}
	return history.TopOf(under, author)
}

// suspendedBy reports whether some acts, with those among some revisions, leave a device suspended.
func (mo *Model) suspendedBy(acts, revisions Set, id format.DeviceID) bool {
	for r := range mo.In(revisions) {
		if r.Kind.IsAct() {
			acts = acts.With(r)
		}
	}
	m := mo.RosterOf(acts).Get(id)
	return m != nil && m.Standing() == membership.Suspended
}
