package sim

import (
	"slices"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
)

// This file follows version 1 through an upgrade. The model never opens a seal. It takes one to stand
// for all that its signer's disk held before, so the replay notices whatever a seal has left out.

// upgrades is nil in a vault that version 2 made.
type upgrades struct {
	seals  map[*revision]*oldHoldings
	merges map[*revision]oldMerge // by checkpoint
}

// oldHoldings is the revisions of version 1 on a disk, erased ones too, and the checkpoints that it had erased to.
type oldHoldings struct{ holds, bases set }

// oldMerge is what version 1 should add to some records.
type oldMerge struct {
	edits, applied set
	// unknown says that a seal or a key is missing, or that a keep is due for what has been erased.
	unknown bool
	// suspects are the suspect snapshots that went into them. They may then hold what a replay shows or purges.
	suspects set
	// intact are the edits that some seal has outside those.
	intact set
}

// dropUnsealed runs before a transaction is applied. What an upgrade deletes goes into a seal, and not to the attic.
func (d *disk) dropUnsealed(out *core.Output) {
	for _, write := range out.Writes {
		if d.unsealed != nil && write.Value == nil {
			d.Apply(write)
		}
	}
}

// noteSeals runs after a transaction, which has stored some new revisions.
func (w *world) noteSeals(d *device, before *holdings, written []*revision) {
	if w.upgrades == nil {
		return
	}
	if d.disk.unsealed != nil && len(d.disk.Tables[kv.Log]) == len(d.disk.log) {
		for r := range w.in(d.disk.had) {
			if r.Kind == format.Seal {
				w.upgrades.seals[r] = d.disk.unsealed
			}
		}
		d.disk.unsealed = nil
		w.stats["upgrades"]++
	}
	for _, k := range written {
		if k.Kind == format.Checkpoint {
			inputs := before.used.union(d.disk.accepted.minus(before.accepted)).intersect(w.closure(k.Parents))
			w.upgrades.merges[k] = w.mergeOld(d.disk, k.Author, k.past, inputs)
		}
	}
}

// canRead reports whether a disk has a seal with its pack and snapshots.
func (d *disk) canRead(seal *revision) bool {
	missing := func(h format.Hash) bool { return !d.hasChunk(h) }
	return d.whole.has(seal) && !slices.ContainsFunc(seal.Chunks[:seal.Op.Packed+seal.Op.Snapshot], missing)
}

// sealToCome returns a seal that a's records need and only b can read. They are not replayed until it has come.
func (w *world) sealToCome(a, b *device) *revision {
	if w.upgrades == nil {
		return nil
	}
	for r := range w.in(a.disk.holds.minus(w.under(a.disk.used))) {
		if r.Kind == format.Seal && b.disk.canRead(r) && !a.disk.canRead(r) {
			return r
		}
	}
	return nil
}

// mergeOld works out what the seals among some revisions add to records that start from some checkpoints.
func (w *world) mergeOld(disk *disk, id format.DeviceID, revisions, used set) (m oldMerge) {
	if w.upgrades == nil {
		return m
	}
	var all, fresh oldHoldings
	covered, keys := w.under(used), w.keysOf(disk.acts, id)
	for seal := range w.in(revisions) {
		has := w.upgrades.seals[seal]
		if has == nil {
			continue
		}
		if all.holds = all.holds.union(has.holds); !covered.has(seal) {
			fresh.holds, fresh.bases = fresh.holds.union(has.holds), fresh.bases.union(has.bases)
			m.unknown = m.unknown || !disk.canRead(seal)
		}
	}
	for r := range w.in(all.holds) {
		if r.Kind == format.Edit {
			m.edits = m.edits.with(r)
		}
		unreadable := w.rosterOf(disk.acts).Get(r.Author) == nil || r.Kind == format.Edit && !slices.Contains(keys, r.key)
		m.unknown = m.unknown || fresh.holds.has(r) && unreadable
	}
	m.applied = w.applied(all.holds, disk.acts)
	for k := range w.in(fresh.bases) {
		if !w.takenAsApplied(k).with(k).minus(m.applied).empty() {
			m.suspects = m.suspects.with(k)
		}
	}
	for k := range w.in(used) {
		earlier := w.upgrades.merges[k]
		awaitsKeep := disk.erased.has(k) && !earlier.applied.intersect(earlier.edits).minus(m.applied).empty()
		m.unknown, m.suspects = m.unknown || earlier.unknown || awaitsKeep, m.suspects.union(earlier.suspects)
	}
	for seal, has := range w.upgrades.seals {
		if revisions.has(seal) {
			m.intact = m.intact.union(has.holds.minus(w.under(has.bases.intersect(m.suspects))))
		}
	}
	return m
}

// checkDoubted is checkReplay where a suspect snapshot may have caused more to be held. Nothing may be lost, and a
// value that the replay does not show may be shown only while a held one in its record warns of that.
func (w *world) checkDoubted(d *device, state *records.State, merged, applied set, old oldMerge) {
	replayed := w.replay(merged, applied)
	ours, theirs := w.ownersValues(state), w.ownersValues(replayed)
	for _, o := range w.writes {
		switch r := o.revision; {
		case o.value == "":
		case old.edits.has(r) && !old.intact.has(r) && !ours.has(r) && o.replacedIn(w.under(old.suspects)):
			// Version 1 erased every copy of it, for an edit that was cut only afterwards.
		case theirs.has(r) && !ours.has(r) && !slices.Contains(held(state, "", ""), o.value):
			fail("lost-edit", "%s neither shows nor holds %s=%.20s of %s", d.name, o.path, o.value, w.label(r))
		case ours.has(r) && !theirs.has(r) && (!state.HeldAt(o.path) || w.purgedIn(o, merged.intersect(applied))):
			fail("revived", "%s shows %s=%.20s of %s, but the whole history gives %s", d.name, o.path, o.value, w.label(r), summary(replayed))
		}
	}
	w.stats["records checked beside a suspect snapshot"]++
}

func (w *world) purgedIn(old *write, applied set) bool {
	return slices.ContainsFunc(old.replacedBy, func(by *write) bool { return by.value == "" && !by.trashes && applied.has(by.revision) })
}

// checkOldSynced is checkSynced for the edits of version 1, which another device may have had before or in a seal.
func (w *world) checkOldSynced(d *device) {
	if w.upgrades == nil {
		return
	}
	var here, elsewhere set
	for id, ever := range w.ever {
		if id != d.id && !w.removedIn(d.disk.acts, id) {
			elsewhere = elsewhere.union(ever)
		}
	}
	for seal, has := range w.upgrades.seals {
		if elsewhere.has(seal) {
			elsewhere = elsewhere.union(has.holds)
		}
		if seal.Author == d.id && d.disk.holds.has(seal) {
			here = here.union(has.holds)
		}
	}
	for r := range w.in(here.minus(elsewhere)) {
		if r.Kind == format.Edit && r.Author == d.id && (d.core.Synced(r.Hash) || d.core.LocalOnly() == 0) {
			fail("synced", "%s does not show %s as local-only, but no paired device has stored it", d.name, w.label(r))
		}
	}
}
