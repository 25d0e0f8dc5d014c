package sim

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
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
	// read are the seals that went into them, named all the revisions that those stand for, and edits those that had a key.
	read, named, edits set
	// applied are those of the revisions, salvaged ones too, that apply.
	applied set
	// salvaged are the other edits of the seals that were holes. An unusable snapshot may have kept their values.
	salvaged set
	// suspects are the suspect snapshots that went into them. They may then hold what a replay shows or purges.
	suspects set
	// intact are the edits that some seal has outside those.
	intact set
	// unproven are the other edits that lie only under snapshots which no paired device had signed or erased to.
	unproven set
}

func newUpgrades() *upgrades {
	return &upgrades{seals: map[*revision]*oldHoldings{}, merges: map[*revision]oldMerge{}}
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
	for seal := range w.upgrades.seals {
		if d.disk.canRead(seal) {
			d.disk.readSeals = d.disk.readSeals.with(seal)
		}
	}
	for _, k := range written {
		if k.Kind == format.Checkpoint {
			inputs := before.used.union(d.disk.accepted.minus(before.accepted)).intersect(w.setOf(k))
			w.upgrades.merges[k] = w.mergeOld(d.disk, k.Author, w.setOf(k), inputs.union(w.usedUnchecked(d.disk, k)))
		}
	}
}

// noteUnstoredSeals runs when a folder of version 1 is paired again. Its store is upgraded only in memory, so
// the seals that it has just signed reach a disk first as its heir's.
func (w *world) noteUnstoredSeals(d *device, old *core.Core) {
	if d.disk.unsealed == nil {
		return
	}
	for _, signed := range old.Replica.Enclose(new(format.Letter), nil, old.Replica.Graph().Chain(old.Replica.ID())).Revisions {
		if rev := must(format.ParseRevision(old.Replica.Vault(), signed)); rev.Kind == format.Seal {
			if w.byHash[rev.Hash] == nil {
				w.learn(rev)
			}
			w.upgrades.seals[w.byHash[rev.Hash]] = d.disk.unsealed
		}
	}
}

// usedUnchecked returns the checkpoints that a new one was made from without a verdict, as happens while a seal
// under them is on its way. Their use may have begun and ended within one step.
func (w *world) usedUnchecked(disk *disk, k *revision) (used set) {
	applied := w.takenAsApplied(k)
	for earlier := range w.in(disk.checkpoints.minus(disk.accepted).intersect(applied)) {
		whole := !slices.ContainsFunc(earlier.Chunks[:earlier.Op.Snapshot], func(h format.Hash) bool { return !disk.hasChunk(h) })
		old := w.upgrades.merges[earlier]
		lapsed := slices.ContainsFunc(slices.Collect(w.in(w.takenAsApplied(earlier).minus(applied))), func(r *revision) bool { return r.Kind.HasValues() })
		stillApplies := !lapsed &&
			w.oldApplied(earlier).minus(w.applied(old.named, disk.acts)).empty()
		if whole && stillApplies {
			used = used.with(earlier)
		}
	}
	return used
}

// canRead reports whether a disk has a seal with its pack and snapshots.
func (d *disk) canRead(seal *revision) bool {
	missing := func(h format.Hash) bool { return !d.hasChunk(h) }
	return d.whole.has(seal) && !slices.ContainsFunc(seal.Chunks[:seal.Op.Packed+seal.Op.Snapshot], missing)
}

// sealToCome returns a seal that b has been able to read, or has in a checkpoint, and that would add to a's records.
func (w *world) sealToCome(a, b *device) *revision {
	if w.upgrades == nil {
		return nil
	}
	theirs := b.disk.readSeals
	for k := range w.in(b.disk.used) {
		theirs = theirs.union(w.upgrades.merges[k].read)
	}
	ours := w.mergeOld(a.disk, a.id, a.disk.holds, a.disk.used)
	for seal := range w.in(theirs) {
		lacked := w.upgrades.seals[seal].holds.intersect(w.edits).minus(ours.named).minus(ours.salvaged)
		if !lacked.empty() && (!w.sealIsLost(seal) || !w.keepsValues(a, lacked, ours.named.union(lacked))) {
			return seal
		}
	}
	return nil
}

// sealIsLost reports whether no survivor can read a seal, or uses a checkpoint that has.
func (w *world) sealIsLost(seal *revision) bool {
	return !slices.ContainsFunc(w.survivors(), func(d *device) bool {
		return d.disk.canRead(seal) || slices.ContainsFunc(slices.Collect(w.in(d.disk.used)), func(k *revision) bool { return w.upgrades.merges[k].read.has(seal) })
	})
}

// keepsValues reports whether a device shows or holds each value of some edits that nothing has replaced. old is all of version 1 that counts.
func (w *world) keepsValues(d *device, edits, old set) bool {
	state, err := d.core.Replica.Records()
	if err != nil {
		return true // It is checked once it is unlocked.
	}
	kept, reached := slices.Concat(inForce(state), held(state, "", "")), w.withOriginals(d.disk.holds).union(old)
	return !slices.ContainsFunc(w.writes, func(o *write) bool {
		return edits.has(o.revision) && o.value != "" && !o.replacedIn(reached) && !slices.Contains(kept, o.value)
	})
}

// withSealsRead returns those of some edits that follow no seal which the records lack. What the
// others replaced may be linked to them only through that seal, and reads warn of it.
func (w *world) withSealsRead(edits set, m oldMerge) set {
	if w.upgrades == nil {
		return edits
	}
	for seal, has := range w.upgrades.seals {
		if has.holds.intersect(w.edits).minus(m.edits).empty() {
			continue
		}
		for r := range w.in(edits) {
			if r.past.has(seal) {
				edits = edits.minus(set{}.with(r))
			}
		}
	}
	return edits
}

// mergeOld works out what the seals among some revisions add to records that start from some checkpoints.
func (w *world) mergeOld(disk *disk, id format.DeviceID, revisions, used set) (m oldMerge) {
	if w.upgrades == nil {
		return m
	}
	for k := range w.in(used) {
		e := w.upgrades.merges[k]
		m.read, m.named, m.edits = m.read.union(e.read), m.named.union(e.named), m.edits.union(e.edits)
		m.salvaged, m.suspects = m.salvaged.union(e.salvaged), m.suspects.union(e.suspects)
	}
	var bases, inHoles set
	covered, summed := w.under(used), m.named
	keys, roster := w.keysOf(disk.acts, id), w.rosterOf(disk.acts)
	for seal := range w.in(revisions.minus(m.read)) {
		has := w.upgrades.seals[seal]
		switch {
		case has == nil, covered.has(seal) && has.holds.minus(summed).empty():
		case !disk.whole.has(seal) && !covered.has(seal):
			m.salvaged, inHoles = m.salvaged.union(has.holds.intersect(w.edits)), inHoles.union(has.holds)
		case disk.canRead(seal) && !slices.ContainsFunc(slices.Collect(w.in(has.holds)), func(r *revision) bool { return roster.Get(r.Author) == nil }):
			m.read, m.named = m.read.with(seal), m.named.union(has.holds)
			for r := range w.in(has.holds.minus(w.under(has.bases)).union(has.bases)) {
				switch {
				case !slices.Contains(keys, r.key):
				case r.Kind == format.Edit:
					m.edits = m.edits.with(r)
				case has.bases.has(r):
					m.edits, bases = m.edits.union(w.setOf(r).intersect(w.edits)), bases.with(r)
				}
			}
		default:
			inHoles = inHoles.union(has.holds) // Its header has come, and its chunks have yet to.
		}
	}
	m.salvaged = m.salvaged.minus(m.edits)
	m.applied = w.applied(m.named, disk.acts).union(w.applied(m.named.union(m.salvaged), disk.acts).intersect(m.salvaged))
	// A checkpoint stays usable if a cut covers what it applied, though only an unusable one shows the way from the cut's tip.
	for k := range w.in(used) {
		m.applied = m.applied.union(w.applied(m.named.union(inHoles), disk.acts).intersect(w.upgrades.merges[k].applied))
	}
	for k := range w.in(bases) {
		if !w.takenAsApplied(k).with(k).minus(m.applied).empty() {
			m.suspects = m.suspects.with(k)
		}
	}
	if !m.suspects.empty() {
		w.weighSuspects(&m, w.applied(revisions, disk.acts), used)
	}
	return m
}

// weighSuspects fills in intact and unproven. vouched has the seals that apply.
func (w *world) weighSuspects(m *oldMerge, vouched, used set) {
	var believed set
	for k := range w.in(used) {
		earlier := w.upgrades.merges[k]
		believed, vouched = believed.union(earlier.edits.minus(earlier.unproven)), vouched.minus(earlier.read)
	}
	for seal := range w.in(m.read) {
		has := w.upgrades.seals[seal]
		m.intact = m.intact.union(has.holds.minus(w.under(has.bases.intersect(m.suspects))))
		if vouched.has(seal) {
			believed = believed.union(has.holds)
		}
	}
	m.unproven = m.edits.minus(m.intact).minus(believed)
}

// oldApplied returns the revisions of version 1 that a checkpoint of version 2 took as applied.
func (w *world) oldApplied(k *revision) set {
	if w.upgrades == nil {
		return set{}
	}
	m := w.upgrades.merges[k]
	return m.applied.intersect(m.edits)
}

// checkDoubted is checkReplay where a suspect snapshot may have caused more to be held. No value may be lost, and
// none may be shown that the replay does not show, with or without the edits that are unproven or omitted.
func (w *world) checkDoubted(d *device, state *records.State, merged, applied, omitted set, old oldMerge) {
	replayed := w.replay(merged, applied)
	kept, showable := w.ownersValues(replayed), w.ownersValues(replayed)
	for _, edits := range []set{merged.minus(old.unproven), merged.union(omitted)} {
		showable = showable.union(w.ownersValues(w.replay(edits, applied)))
	}
	kept = kept.intersect(w.ownersValues(w.replay(merged.union(omitted), applied)))
	ours, theirs := inForce(state), inForce(replayed)
	listed := w.ownersValues(state)
	for _, o := range w.writes {
		switch r := o.revision; {
		case o.value == "":
		case slices.Contains(ours, o.value) && !showable.has(r):
			fail("revived", "%s shows %s=%.20s of %s, but the whole history gives %s", d.name, o.path, o.value, w.label(r), summary(replayed))
		case !kept.has(r) || listed.has(r) || slices.Contains(held(state, "", ""), o.value):
		case slices.ContainsFunc(o.discarded, merged.has):
		case !slices.Contains(theirs, o.value) && o.replacedIn(merged.intersect(applied)):
			// It is only an old value of a record in the trash.
		case old.edits.has(r) && !old.intact.has(r) && o.replacedIn(w.under(old.suspects)):
			// Version 1 erased every copy of it, for an edit that was cut only afterwards.
		default:
			fail("lost-edit", "%s neither shows nor holds %s=%.20s of %s", d.name, o.path, o.value, w.label(r))
		}
	}
	w.stats["records checked beside a suspect snapshot"]++
}

// inForce lists the values that are shown, or would be if their records came back from the trash.
func inForce(state *records.State) []string {
	values, _ := everything(state)
	for _, r := range state.List(true) {
		if whole := must(state.Get(r.Path)); whole.Trashed {
			values = slices.AppendSeq(values, maps.Values(whole.Fields))
			for _, f := range whole.Files {
				values = append(values, f.Name)
			}
		}
	}
	return values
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
		if r.Kind == format.Edit && r.Author == d.id && (d.core.Replica.Acks.Synced(r.Hash) || d.core.Replica.Acks.LocalOnly() == 0) {
			fail("synced", "%s does not show %s as local-only, but no paired device has stored it", d.name, w.label(r))
		}
	}
}
