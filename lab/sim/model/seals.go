package model

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/lab/sim/env"
)

// upgrades is nil in a vault that version 2 made.
type upgrades struct {
	Seals  map[*Revision]*OldHoldings
	Merges map[*Revision]oldMerge // by checkpoint
}

// OldHoldings is the revisions of version 1 on a disk, erased ones too, and the checkpoints that it had erased to.
type OldHoldings struct{ Holds, Bases Set }

// oldMerge is what version 1 should add to some records.
type oldMerge struct {
	// Read are the seals that went into them, named all the revisions that those stand for, and edits those that had a key.
	Read, Named, Edits Set
	// applied are those of the revisions, salvaged ones too, that apply.
	applied Set
	// Salvaged are the other edits of the seals that were holes. An unusable snapshot may have kept their values.
	Salvaged Set
	// suspects are the suspect snapshots that went into them. They may then hold what a replay shows or purges.
	suspects Set
	// intact are the edits that some seal has outside those.
	intact Set
	// unproven are the other edits that lie only under snapshots which no paired device had signed or erased to.
	unproven Set
}

func NewUpgrades() *upgrades {
	return &upgrades{Seals: map[*Revision]*OldHoldings{}, Merges: map[*Revision]oldMerge{}}
}

// DropUnsealed runs before a transaction is applied. What an upgrade deletes goes into a seal, and not to the attic.
func (d *Disk) DropUnsealed(out *core.Output) {
	for _, write := range out.Writes {
		if d.Unsealed != nil && write.Value == nil {
			d.Apply(write)
		}
	}
}

// NoteSeals runs after a transaction, which has stored some new revisions.
func (mo *Model) NoteSeals(d *Device, before *Holdings, written []*Revision) {
	if mo.Upgrades == nil {
		return
	}
	if d.Disk.Unsealed != nil && len(d.Disk.Tables[kv.Log]) == len(d.Disk.Log) {
		for r := range mo.In(d.Disk.Had) {
			if r.Kind == format.Seal {
				mo.Upgrades.Seals[r] = d.Disk.Unsealed
			}
		}
		d.Disk.Unsealed = nil
		mo.env.Stats["upgrades"]++
	}
	for seal := range mo.Upgrades.Seals {
		if d.Disk.CanRead(seal) {
			d.Disk.ReadSeals = d.Disk.ReadSeals.With(seal)
		}
	}
	for _, k := range written {
		if k.Kind == format.Checkpoint {
			inputs := before.Used.Union(d.Disk.Accepted.Minus(before.Accepted)).Intersect(mo.SetOf(k))
			mo.Upgrades.Merges[k] = mo.MergeOld(d.Disk, k.Author, mo.SetOf(k), inputs.Union(mo.usedUnchecked(d.Disk, k)))
		}
	}
}

// NoteUnstoredSeals runs when a folder of version 1 is paired again. Its store is upgraded only in memory, so
// the seals that it has just signed reach a disk first as its heir's.
func (mo *Model) NoteUnstoredSeals(d *Device, old *core.Core) {
	if d.Disk.Unsealed == nil {
		return
	}
	for _, signed := range old.Replica.Enclose(new(format.Letter), nil, old.Replica.Graph().Chain(old.Replica.ID())).Revisions {
		if rev := env.Must(format.ParseRevision(old.Replica.Vault(), signed)); rev.Kind == format.Seal {
			if mo.ByHash[rev.Hash] == nil {
				mo.learn(rev)
			}
			mo.Upgrades.Seals[mo.ByHash[rev.Hash]] = d.Disk.Unsealed
		}
	}
}

// usedUnchecked returns the checkpoints that a new one was made from without a verdict, as happens while a seal
// under them is on its way. Their use may have begun and ended within one step.
func (mo *Model) usedUnchecked(disk *Disk, k *Revision) (used Set) {
	applied := mo.takenAsApplied(k)
	for earlier := range mo.In(disk.Checkpoints.Minus(disk.Accepted).Intersect(applied)) {
		whole := !slices.ContainsFunc(earlier.Chunks[:earlier.Op.Snapshot], func(h format.Hash) bool { return !disk.HasChunk(h) })
		old := mo.Upgrades.Merges[earlier]
		lapsed := slices.ContainsFunc(slices.Collect(mo.In(mo.takenAsApplied(earlier).Minus(applied))), func(r *Revision) bool { return r.Kind.HasValues() })
		stillApplies := !lapsed &&
			mo.oldApplied(earlier).Minus(mo.Applied(old.Named, disk.Acts)).Empty()
		if whole && stillApplies {
			used = used.With(earlier)
		}
	}
	return used
}

// CanRead reports whether a disk has a seal with its pack and snapshots.
func (d *Disk) CanRead(seal *Revision) bool {
	missing := func(h format.Hash) bool { return !d.HasChunk(h) }
	return d.Whole.Has(seal) && !slices.ContainsFunc(seal.Chunks[:seal.Op.Packed+seal.Op.Snapshot], missing)
}

// KeepsValues reports whether a device shows or holds each value of some edits that nothing has replaced. old is all of version 1 that counts.
func (mo *Model) KeepsValues(d *Device, edits, old Set) bool {
	state, err := d.Core.Replica.Records()
	if err != nil {
		return true // It is checked once it is unlocked.
	}
	kept, reached := slices.Concat(inForce(state), Held(state, "", "")), mo.WithOriginals(d.Disk.Holds).Union(old)
	return !slices.ContainsFunc(mo.Writes, func(o *Write) bool {
		return edits.Has(o.Revision) && o.Value != "" && !o.ReplacedIn(reached) && !slices.Contains(kept, o.Value)
	})
}

// WithSealsRead returns those of some edits that follow no seal which the records lack. What the
// others replaced may be linked to them only through that seal, and reads warn of it.
func (mo *Model) WithSealsRead(edits Set, m oldMerge) Set {
	if mo.Upgrades == nil {
		return edits
	}
	for seal, has := range mo.Upgrades.Seals {
		if has.Holds.Intersect(mo.Edits).Minus(m.Edits).Empty() {
			continue
		}
		for r := range mo.In(edits) {
			if r.Past.Has(seal) {
				edits = edits.Minus(Set{}.With(r))
			}
		}
	}
	return edits
}

// MergeOld works out what the seals among some revisions add to records that start from some checkpoints.
func (mo *Model) MergeOld(disk *Disk, id format.DeviceID, revisions, used Set) (m oldMerge) {
	if mo.Upgrades == nil {
		return m
	}
	for k := range mo.In(used) {
		e := mo.Upgrades.Merges[k]
		m.Read, m.Named, m.Edits = m.Read.Union(e.Read), m.Named.Union(e.Named), m.Edits.Union(e.Edits)
		m.Salvaged, m.suspects = m.Salvaged.Union(e.Salvaged), m.suspects.Union(e.suspects)
	}
	var bases, inHoles Set
	covered, summed := mo.Under(used), m.Named
	keys, roster := mo.KeysOf(disk.Acts, id), mo.RosterOf(disk.Acts)
	for seal := range mo.In(revisions.Minus(m.Read)) {
		has := mo.Upgrades.Seals[seal]
		switch {
		case has == nil, covered.Has(seal) && has.Holds.Minus(summed).Empty():
		case !disk.Whole.Has(seal) && !covered.Has(seal):
			m.Salvaged, inHoles = m.Salvaged.Union(has.Holds.Intersect(mo.Edits)), inHoles.Union(has.Holds)
		case disk.CanRead(seal) && !slices.ContainsFunc(slices.Collect(mo.In(has.Holds)), func(r *Revision) bool { return roster.Get(r.Author) == nil }):
			m.Read, m.Named = m.Read.With(seal), m.Named.Union(has.Holds)
			for r := range mo.In(has.Holds.Minus(mo.Under(has.Bases)).Union(has.Bases)) {
				switch {
				case !slices.Contains(keys, r.Key):
				case r.Kind == format.Edit:
					m.Edits = m.Edits.With(r)
				case has.Bases.Has(r):
					m.Edits, bases = m.Edits.Union(mo.SetOf(r).Intersect(mo.Edits)), bases.With(r)
				}
			}
		default:
			inHoles = inHoles.Union(has.Holds) // Its header has come, and its chunks have yet to.
		}
	}
	m.Salvaged = m.Salvaged.Minus(m.Edits)
	m.applied = mo.Applied(m.Named, disk.Acts).Union(mo.Applied(m.Named.Union(m.Salvaged), disk.Acts).Intersect(m.Salvaged))
	// A checkpoint stays usable if a cut covers what it applied, though only an unusable one shows the way from the cut's tip.
	for k := range mo.In(used) {
		m.applied = m.applied.Union(mo.Applied(m.Named.Union(inHoles), disk.Acts).Intersect(mo.Upgrades.Merges[k].applied))
	}
	for k := range mo.In(bases) {
		if !mo.takenAsApplied(k).With(k).Minus(m.applied).Empty() {
			m.suspects = m.suspects.With(k)
		}
	}
	if !m.suspects.Empty() {
		mo.weighSuspects(&m, mo.Applied(revisions, disk.Acts), used)
	}
	return m
}

// weighSuspects fills in intact and unproven. vouched has the seals that apply.
func (mo *Model) weighSuspects(m *oldMerge, vouched, used Set) {
	var believed Set
	for k := range mo.In(used) {
		earlier := mo.Upgrades.Merges[k]
		believed, vouched = believed.Union(earlier.Edits.Minus(earlier.unproven)), vouched.Minus(earlier.Read)
	}
	for seal := range mo.In(m.Read) {
		has := mo.Upgrades.Seals[seal]
		m.intact = m.intact.Union(has.Holds.Minus(mo.Under(has.Bases.Intersect(m.suspects))))
		if vouched.Has(seal) {
			believed = believed.Union(has.Holds)
		}
	}
	m.unproven = m.Edits.Minus(m.intact).Minus(believed)
}

// oldApplied returns the revisions of version 1 that a checkpoint of version 2 took as applied.
func (mo *Model) oldApplied(k *Revision) Set {
	if mo.Upgrades == nil {
		return Set{}
	}
	m := mo.Upgrades.Merges[k]
	return m.applied.Intersect(m.Edits)
}

// checkDoubted is checkReplay where a suspect snapshot may have caused more to be held. No value may be lost, and
// none may be shown that the replay does not show, with or without the edits that are unproven or omitted.
func (mo *Model) checkDoubted(d *Device, state *records.State, merged, applied, omitted Set, old oldMerge) {
	replayed := mo.replay(merged, applied)
	kept, showable := mo.ownersValues(replayed), mo.ownersValues(replayed)
	for _, edits := range []Set{merged.Minus(old.unproven), merged.Union(omitted)} {
		showable = showable.Union(mo.ownersValues(mo.replay(edits, applied)))
	}
	kept = kept.Intersect(mo.ownersValues(mo.replay(merged.Union(omitted), applied)))
	ours, theirs := inForce(state), inForce(replayed)
	listed := mo.ownersValues(state)
	for _, o := range mo.Writes {
		switch r := o.Revision; {
		case o.Value == "":
		case slices.Contains(ours, o.Value) && !showable.Has(r):
			env.Fail("revived", "%s shows %s=%.20s of %s, but the whole history gives %s", d.Name, o.Path, o.Value, mo.Label(r), Summary(replayed))
		case !kept.Has(r) || listed.Has(r) || slices.Contains(Held(state, "", ""), o.Value):
		case slices.ContainsFunc(o.Discarded, merged.Has):
		case !slices.Contains(theirs, o.Value) && o.ReplacedIn(merged.Intersect(applied)):
			// It is only an old value of a record in the trash.
		case old.Edits.Has(r) && !old.intact.Has(r) && o.ReplacedIn(mo.Under(old.suspects)):
			// Version 1 erased every copy of it, for an edit that was cut only afterwards.
		default:
			env.Fail("lost-edit", "%s neither shows nor holds %s=%.20s of %s", d.Name, o.Path, o.Value, mo.Label(r))
		}
	}
	mo.env.Stats["records checked beside a suspect snapshot"]++
}

// inForce lists the values that are shown, or would be if their records came back from the trash.
func inForce(state *records.State) []string {
	values, _ := Everything(state)
	for _, r := range state.List(true) {
		if whole := env.Must(state.Get(r.Path)); whole.Trashed {
			values = slices.AppendSeq(values, maps.Values(whole.Fields))
			for _, f := range whole.Files {
				values = append(values, f.Name)
			}
		}
	}
	return values
}

// CheckOldSynced is checkSynced for the edits of version 1, which another device may have had before or in a seal.
func (mo *Model) CheckOldSynced(d *Device) {
	if mo.Upgrades == nil {
		return
	}
	var here, elsewhere Set
	for id, ever := range mo.Ever {
		if id != d.ID && !mo.RemovedIn(d.Disk.Acts, id) {
			elsewhere = elsewhere.Union(ever)
		}
	}
	for seal, has := range mo.Upgrades.Seals {
		if elsewhere.Has(seal) {
			elsewhere = elsewhere.Union(has.Holds)
		}
		if seal.Author == d.ID && d.Disk.Holds.Has(seal) {
			here = here.Union(has.Holds)
		}
	}
	for r := range mo.In(here.Minus(elsewhere)) {
		if r.Kind == format.Edit && r.Author == d.ID && (d.Core.Replica.Acks.Synced(r.Hash) || d.Core.Replica.Acks.LocalOnly() == 0) {
			env.Fail("synced", "%s does not show %s as local-only, but no paired device has stored it", d.Name, mo.Label(r))
		}
	}
}
