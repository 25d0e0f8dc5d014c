package records

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// This file merges snapshots of format version 1, which cannot always tell what they have seen,
// and may have taken in a removed device's edits.

// Suspicion says how to read a snapshot that may have applied edits which do not apply.
// Such a snapshot drops and kills nothing: it only adds the changes that nothing else has.
type Suspicion struct {
	// Held says which revisions do not apply.
	Held func(Origin) bool
	// Unproved says that a removed device may have made it up, so that all of it is held for good.
	Unproved bool
	// Saw reports whether it claims to have been made with knowledge of a revision.
	Saw func(Origin) bool
}

// Hindsight is what all the sources of a merge together show about version 1.
type Hindsight struct {
	// Presumes reports whether a change that is held for good would apply if it were proved, or known not to be purged.
	Presumes func(o Origin, unproved bool) bool
	// Purged is what an earlier merge gave as Lacked, if the purges in question have come to apply since.
	Purged []byte
}

func findChange(list []*Change, id codec.ChangeID) *Change {
	i, ok := slices.BinarySearchFunc(list, id, func(c *Change, id codec.ChangeID) int { return bytes.Compare(c.id[:], id[:]) })
	if !ok {
		return nil
	}
	return list[i]
}

// withhold lowers the standing of one change, and not of those that share its source.
func (c *Change) withhold(to standing) {
	src := *c.src
	src.standing = max(src.standing, to)
	c.src = &src
}

// holdDoubted holds for good the changes that some base may have seen and forgotten. lists has each base's changes.
func holdDoubted(bases []Base, lists [][]*Change) {
	for i, base := range bases {
		if base.Doubts == nil {
			continue
		}
		doubts := func(c *Change) bool {
			own := findChange(lists[i], c.id)
			if own == nil {
				return base.Doubts(c.src.Origin)
			}
			// The base has merged a snapshot that doubted it, and one more old copy settles nothing.
			return own.src.standing == quarantined && !own.copied && base.mayHaveMerged(c.src.Origin)
		}
		for j, list := range lists {
			for k := range list {
				if c := list[k]; j != i && !c.copied && doubts(c) {
					c.withhold(quarantined)
				}
			}
		}
	}
}

// mayHaveMerged reports whether a base may have a revision of version 1 from a seal. What it has of others is salvaged.
func (b Base) mayHaveMerged(o Origin) bool {
	return b.Old(o) && (b.Saw(o) || b.Doubts(o) || b.MayHavePurged != nil && b.MayHavePurged(o))
}

// doubt is what suspect snapshots add to a merge, whether directly or through a checkpoint that has merged them.
type doubt struct {
	// extras count only where nothing else has the change. The copy with the fewest dead writes comes first.
	extras []*Change
	purges []possiblePurge
	// purged and presumed come from the Hindsight. Only Begin may ask that.
	purged   []byte
	presumed map[claim]bool
}

// possiblePurge is a snapshot that lacks changes, of which nobody can tell whether the owner purged them or a thief.
type possiblePurge struct {
	has []*Change
	// late says that only revisions which do not apply can have purged them.
	late bool
	ask  func(Origin) bool
	saw  map[Origin]bool // the answers of ask, which only Begin may call
}

// note takes in the changes of a base, and returns those that are not unproved.
func (d *doubt) note(base Base, list []*Change) []*Change {
	if base.MayHavePurged != nil {
		d.purges = append(d.purges, possiblePurge{has: slices.Clone(list), ask: base.MayHavePurged})
	} else if base.Suspect != nil {
		d.purges = append(d.purges, possiblePurge{has: slices.Clone(list), ask: base.Suspect.Saw, late: true})
	}
	return slices.DeleteFunc(list, func(c *Change) bool {
		extra := base.Suspect != nil || c.src.standing == unproved
		if extra {
			d.extras = append(d.extras, c)
		}
		return extra
	})
}

// prepare reads the suspect bases, and asks the bases all that the merge will need to know.
func (d *doubt) prepare(suspects, trusted []Base, entries []*Change, batches []Batch) error {
	suspects = slices.Clone(suspects)
	slices.SortStableFunc(suspects, func(a, b Base) int { return bytes.Compare(a.Snapshot, b.Snapshot) })
	for _, suspect := range suspects {
		list, err := suspect.Changes()
		if err != nil {
			return err
		}
		suspect.Suspect.undo(list)
		d.note(suspect, list)
	}
	d.extras = slices.DeleteFunc(d.extras, func(c *Change) bool { return slices.ContainsFunc(trusted, c.src.seenBy) })
	for _, c := range d.extras {
		if slices.ContainsFunc(trusted, func(b Base) bool { return b.Doubts != nil && b.Doubts(c.src.Origin) }) {
			c.withhold(quarantined)
		}
	}
	slices.SortStableFunc(d.extras, func(a, b *Change) int {
		return cmp.Or(
			FalseFirst(a.src.standing == unproved, b.src.standing == unproved),
			cmp.Compare(bits.OnesCount64(a.dead), bits.OnesCount64(b.dead)),
		)
	})
	for i := range d.purges {
		p := &d.purges[i]
		p.saw = map[Origin]bool{}
		// A copy may have been purged as its original.
		ask := func(src Source) { p.saw[src.Origin] = p.ask(src.claim().Origin) }
		for _, c := range slices.Concat(entries, d.extras) {
			ask(*c.src)
		}
		for _, b := range batches {
			ask(Source{Origin: b.Origin, original: b.Original})
		}
	}
	return nil
}

// consult notes which of the sources that are held for good are presumed to apply.
func (d *doubt) consult(h Hindsight, entries []*Change, batches []Batch) {
	d.purged, d.presumed = h.Purged, map[claim]bool{}
	ask := func(src Source) {
		if c := src.claim(); src.standing >= quarantined && h.Presumes(c.Origin, c.unproved) {
			d.presumed[c] = true
		}
	}
	for _, c := range slices.Concat(entries, d.extras) {
		ask(*c.src)
	}
	for _, b := range batches {
		if b.Doubted || b.Original.Seq != 0 {
			ask(Source{Origin: b.Origin, standing: quarantined, original: b.Original})
		}
	}
}

// claim is the revision that a change is said to be from.
type claim struct {
	Origin
	unproved bool
}

func (a *Source) claim() claim {
	if o := a.original; o.Seq != 0 {
		return claim{Origin{Author: o.Author, Seq: o.Seq, Rev: o.Hash}, true}
	}
	return claim{a.Origin, a.standing == unproved}
}

// presume marks the changes that shadow what they would replace.
func (d *doubt) presume(s *State) {
	if len(d.presumed) == 0 {
		return
	}
	for _, c := range s.changes {
		// Version 1 held its copies because their authors had been removed, and did not name the originals.
		oldCopy := c.copied && c.src.original.Seq == 0
		c.presumed = c.heldForGood() && !oldCopy && d.presumed[c.src.claim()]
	}
}

// stillToAdd returns what an extra has and s lacks, or nil. An unproven change lacks the values that were dead where it came
// from. They cannot join it, since they may be forged, so they are held as a change of their own.
func (s *State) stillToAdd(extra *Change) *Change {
	known := s.changes[extra.id]
	if known == nil {
		return extra
	}
	if known.unknown == 0 || known.spent {
		return nil
	}
	dead := extra.dead | s.tombstones.on(extra) | extra.Header().All()&^known.unknown
	for c := range s.records[known.Header().Record].All() {
		if slices.Contains(slices.Collect(c.Header().ParentIDs()), extra.id) {
			dead |= c.replaces(extra)
		}
	}
	rest := &Change{id: codec.HashChange(new([]byte), extra.id[:], nil), dead: dead, raw: extra.Without(dead), src: extra.src}
	if s.changes[rest.id] != nil || !slices.ContainsFunc(rest.AppendLive(nil), Write.Notable) {
		return nil
	}
	rest.withhold(unproved)
	return rest
}

// holdPurged holds for good the changes that may have been purged. It comes last, so that what they replaced stays dead.
func (d *doubt) holdPurged(s *State) {
	for id := range codec.ChangeIDs(d.purged) {
		if c := s.changes[id]; c != nil {
			c.withhold(quarantined)
		}
	}
	s.unnamed = map[Origin]bool{}
	for _, p := range d.purges {
		for _, c := range s.changes {
			if p.saw[c.src.Origin] {
				s.unnamed[c.src.Origin] = true
			}
			switch {
			case !p.saw[c.src.Origin] || !p.lacks(c):
			case p.late:
				s.lacked = append(s.lacked, c.id)
			default:
				c.withhold(quarantined)
			}
		}
	}
}

// lacks reports whether the snapshot has forgotten a change, or one of its values that is alive here.
func (p possiblePurge) lacks(c *Change) bool {
	theirs := findChange(p.has, c.id)
	if theirs == nil {
		return true
	}
	blank, _ := codec.CheckChange(theirs.raw)
	return slices.ContainsFunc(c.AppendLive(nil), func(w Write) bool { return w.Notable() && blank&w.Bit() != 0 })
}

// ChangeIDSize is the length of each ID that Lacked returns.
const ChangeIDSize = codec.IDSize

// Lacked adds to a run of change IDs those that a suspect snapshot has seen and lacks, and that apply all the same
// because only a removed device can have purged them. A keep can change that after the snapshot has gone.
func (s *State) Lacked(earlier []byte) (ids []byte) {
	all := slices.AppendSeq(slices.Clone(s.lacked), codec.ChangeIDs(earlier))
	slices.SortFunc(all, func(a, b codec.ChangeID) int { return bytes.Compare(a[:], b[:]) })
	for _, id := range slices.Compact(all) {
		if c := s.changes[id]; c != nil && !c.spent && !c.heldForGood() {
			ids = append(ids, id[:]...)
		}
	}
	return ids
}

// undo holds the changes that do not apply, and brings back what they replaced.
// Merging kills again whatever a change that does apply has replaced.
func (s *Suspicion) undo(list []*Change) {
	for i := range list {
		c := list[i]
		if c.Applied() && !s.Unproved && !s.Held(c.src.Origin) {
			continue
		}
		for id := range c.Header().ParentIDs() {
			if parent := findChange(list, id); parent != nil {
				parent.dead &^= c.replaces(parent)
			}
		}
		// A held write that is dead would pass the tombstone on to what it replaces.
		c.dead, _ = codec.CheckChange(c.raw)
		if c.withhold(HeldForNow); s.Unproved {
			c.withhold(unproved)
		}
	}
}

// AgreeBeyondDoubt reports whether two merges of one history apply the same writes, but for the old
// ones of records in which either holds an old write for good. Only those depend on the order of merging.
func AgreeBeyondDoubt(a, b *State, old func(Origin) bool) bool {
	inDoubt := map[codec.Family]bool{}
	for _, s := range []*State{a, b} {
		for _, c := range s.changes {
			if c.heldForGood() && old(c.src.Origin) {
				inDoubt[codec.FamilyOf(c.Header().Record)] = true
			}
		}
	}
	certain := func(c *Change) bool {
		excused := inDoubt[codec.FamilyOf(c.Header().Record)] && old(c.src.Origin)
		return !c.spent && c.Applied() && !excused
	}
	return a.digest(certain) == b.digest(certain)
}

// AgreeBeyondOld reports whether two merges apply the same writes, but for the old ones and copies. No other
// write depends on which seals of version 1 a merge has read.
func AgreeBeyondOld(a, b *State, old func(Origin) bool) bool {
	isNew := func(c *Change) bool { return !c.spent && c.Applied() && !c.copied && !old(c.src.Origin) }
	return a.digest(isNew) == b.digest(isNew)
}

func (c *Change) heldForGood() bool { return !c.spent && c.src.standing >= quarantined }

// HoldsForGood reports whether a change from a revision that passes is held, and no keep can lift it.
func (s *State) HoldsForGood(pass func(Origin) bool) bool {
	for _, c := range s.changes {
		if c.heldForGood() && pass(c.src.Origin) {
			return true
		}
	}
	return false
}

// BuildsOnUnknown reports whether a change from a revision that passes has a parent which s lacks.
func (s *State) BuildsOnUnknown(pass func(Origin) bool) bool {
	for _, children := range s.waiting {
		if slices.ContainsFunc(children, func(c *Change) bool { return pass(c.src.Origin) }) {
			return true
		}
	}
	return false
}

func splitSuspects(bases []Base) (trusted, suspects []Base) {
	for _, b := range bases {
		if b.Suspect == nil {
			trusted = append(trusted, b)
		} else {
			suspects = append(suspects, b)
		}
	}
	return trusted, suspects
}
