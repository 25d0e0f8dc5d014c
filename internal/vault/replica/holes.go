// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// A device that crossed a gap holds some revisions only as links. If that checkpoint stops being usable, as when
// its author turns out to have been removed, those are holes: the head stays, but their contents are missing.
// The device acknowledges none of them, warns on reads, and asks for each by its hash, as it would for a chunk.

// holes is the revisions that are not stored, and that no usable checkpoint includes.
type holes struct {
	wanted  []format.Hash // edits and checkpoints
	edits   map[format.Hash]format.Ref
	highest map[format.DeviceID]uint64 // among the edits
	digest  []byte                     // of the edits; nil if there are none
}

func (r *Replica) findHoles() {
	r.holes = holes{}
	unusable := r.unusableBases()
	if unusable == nil {
		return
	}
	found := holes{edits: map[format.Hash]format.Ref{}, highest: map[format.DeviceID]uint64{}}
	covered, linked := parentsOf(r.active), parentsOf(unusable)
	var hashes []format.Hash
	for _, author := range r.local.Graph.Authors() {
		for l := range r.local.Graph.Between(author, covered, linked) {
			switch kind := l.Imprint.Kind(); {
			case r.local.Graph.Get(l.Hash) != nil:
			case kind == format.Checkpoint && r.checkpoint(l.Hash) == nil:
				found.wanted = append(found.wanted, l.Hash)
			case kind.HasValues():
				found.wanted, hashes = append(found.wanted, l.Hash), append(hashes, l.Hash)
				found.edits[l.Hash], found.highest[author] = l.Ref, max(found.highest[author], l.Seq)
			}
		}
	}
	if hashes != nil {
		slices.SortFunc(hashes, format.Hash.Compare)
		digest := format.Sum("holes", format.Encode(hashes)).Short()
		found.digest, found.wanted = digest[:], append(found.wanted, r.usedByPeersAlone()...)
	}
	r.holes = found
}

// usedByPeersAlone lists the checkpoints that may make up for holes given up earlier: a peer with the same history
// uses them, and they are not stored here. That peer can pass on nothing by a new checkpoint while it has holes.
func (r *Replica) usedByPeersAlone() (hashes []format.Hash) {
	if r.stillWithout() == nil {
		return nil
	}
	frontier, unknown := r.local.Graph.Frontier(), map[format.Digest]bool{}
	for _, p := range r.peers.That(func(p *Peer) bool { return slices.Equal(p.Frontier, frontier) }) {
		for _, used := range p.Stated.Uses {
			unknown[used] = true
		}
	}
	for _, k := range r.checkpoints {
		delete(unknown, k.Hash.Short())
	}
	if len(unknown) == 0 {
		return nil
	}
	for _, author := range r.local.Graph.Authors() {
		for l := range r.local.Graph.Between(author, nil, parentsOf(r.active)) {
			if l.Imprint.Kind() == format.Checkpoint && unknown[l.Hash.Short()] {
				hashes = append(hashes, l.Hash)
			}
		}
	}
	return hashes
}

// wouldMakeUp reports whether a checkpoint has something that the active ones have done without.
func (r *Replica) wouldMakeUp(k *checkpoint) bool {
	return slices.ContainsFunc(r.stillWithout(), func(lacked format.Ref) bool { return r.includes(k, lacked) })
}

func (r *Replica) unusableBases() []*checkpoint {
	return r.checkpointsThat(func(k *checkpoint) bool { return k.Base && !slices.Contains(r.usable, k) })
}

// isHole reports whether a revision that the graph holds is wanted whole.
func (r *Replica) isHole(rev *format.Revision) bool {
	return r.holes.wanted != nil && r.chunks.Misses(rev.Hash) && r.local.Graph.Get(rev.Hash) == nil
}

// fillHole stores a revision that has come in place of a chunk, and reports whether it was wanted.
func (r *Replica) fillHole(m *Mail, data []byte) bool {
	var signed format.Signed
	if r.holes.wanted == nil || format.Decode(data, &signed) != nil {
		return false
	}
	rev, err := format.ParseRevision(r.self.Vault, signed)
	if err != nil || !r.local.Graph.Holds(rev.Ref()) || !r.isHole(rev) {
		return false
	}
	// Its hash is in the history already, so it needs nobody to vouch for it.
	if err = r.authentic(r.trust.Roster(), rev); err == nil && !rev.Whole() {
		err = errBody
	}
	if err == nil {
		err = r.attach(rev, false)
	}
	if err != nil {
		m.refuse(err)
	}
	return err == nil
}

// holesAreForGood reports whether every peer has said that it holds the same history, with the same holes,
// or has been awaited in vain, and all that can be salvaged of them has been.
func (r *Replica) holesAreForGood() bool {
	if r.awaitsKeyOfBase() {
		return false
	}
	if len(r.peers.All()) == 0 && r.awaitsRecoveredDevice() {
		return false
	}
	frontier := r.local.Graph.Frontier()
	return !r.peers.Any(func(p *Peer) bool {
		if r.awaitedInVain(p) {
			return false
		}
		return p.Stated.Roster != r.trust.Roster().Digest || !slices.Equal(p.Frontier, frontier) || !slices.Equal(p.Stated.Holes, r.holes.digest)
	})
}

// awaitedInVain reports whether a peer has been silent throughout a week in which this device had holes. It may be
// gone for good, and no purge is erased meanwhile. If it turns up with a given-up edit, it writes that again.
func (r *Replica) awaitedInVain(p *Peer) bool {
	return r.state.HolesAge != 0 && r.ageOf(r.state.HolesAge-1) > peers.CheckpointGrace && r.knownAbsent(p)
}

// timeHoles keeps count of how long there have been holes. Nobody would fill those of a device that is not paired.
func (r *Replica) timeHoles() {
	has := r.holes.digest != nil && r.trust.Self().Paired()
	if has != (r.state.HolesAge != 0) {
		r.tx.Mark(txn.State)
		if r.state.HolesAge = 0; has {
			r.state.HolesAge = r.state.Age + 1
		}
	}
	r.waiting = r.waiting || has
}

// awaitsRecoveredDevice reports whether a removal by the paper key has lately come ahead of its history.
// The device that was recovered with it may be unknown here, and able to fill the holes.
func (r *Replica) awaitsRecoveredDevice() bool {
	return slices.ContainsFunc(r.trust.Roster().Of(format.Remove), func(a *format.Revision) bool {
		ahead := a.Author == r.trust.Roster().Paper.ID && a.Version == format.Version && !r.local.Graph.Holds(a.Ref())
		return ahead && r.local.Since(r.trust.Get(a.Hash).Stored) < peers.CheckpointGrace
	})
}

// doWithoutHoles notes any holes in some records, and salvages them.
func (r *Replica) doWithoutHoles(state *records.State) {
	if r.holes.digest != nil {
		state.DoWithout(slices.Collect(maps.Values(r.holes.edits)))
		r.salvage(state)
	}
}

// salvage lists as held what the unusable bases say of the holes. Nothing else may be left of those edits.
func (r *Replica) salvage(state *records.State) {
	inHole := func(o records.Origin) bool {
		return r.holes.edits[o.Rev] == records.RefOf(o) || r.mayBeInSealHole(records.RefOf(o))
	}
	covered := r.setOf(r.active...)
	for _, k := range r.unusableBases() {
		if theirs, _, err := r.replay([]*checkpoint{k}, nil, r.applier()); err == nil {
			set, old := r.setOf(k), r.summaryOf(k)
			// What a checkpoint in use has merged and does not keep was replaced or purged, and a copy must not bring it back.
			merged := theirs.CopiesOf(func(original format.Ref) bool { return covered.Has(original) && !state.DoesWithout(original) })
			lacked := func(o records.Origin) bool { return inHole(o) && !merged[o] }
			state.Salvage(theirs, func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) }, lacked)
		}
	}
}

// makesUpFor reports whether a usable checkpoint has what a later one had to do without, as when a suspended
// author has been approved since. The records then start from both, so that those edits and purges take effect.
func (r *Replica) makesUpFor(earlier, k *checkpoint) bool {
	has := func(lacked format.Ref) bool { return r.includes(earlier, lacked) }
	lacksTheSame := overlap(earlier.Op.Lacks, k.Op.Lacks) && !earlier.mayHaveLacksOf(k)
	hasMore := slices.ContainsFunc(k.Op.Without, has) && !lacksTheSame || r.readSealsMissedBy(earlier, k)
	return hasMore && slices.Contains(r.usable, earlier)
}

// includes reports whether a checkpoint is another, or has all the edits that the other had.
func (r *Replica) includes(k *checkpoint, other format.Ref) bool {
	return k.Ref() == other || r.setOf(k).Has(other) && !slices.Contains(k.Op.Without, other)
}

// mayMakeUp reports whether this device could write a checkpoint that does without less than the latest.
func (r *Replica) mayMakeUp() bool {
	return slices.ContainsFunc(r.active, func(k *checkpoint) bool {
		return slices.ContainsFunc(r.active, func(earlier *checkpoint) bool { return r.makesUpFor(earlier, k) })
	})
}

// stillWithout lists what some active checkpoint has done without, and no other has.
func (r *Replica) stillWithout() (without []format.Ref) {
	for _, k := range r.active {
		for _, lacked := range k.Op.Without {
			// Two that were written apart may give up the same edits, each in the name of another checkpoint.
			has := func(other *checkpoint) bool { return r.includes(other, lacked) && !overlap(k.Op.Lacks, other.Op.Lacks) }
			if !slices.ContainsFunc(r.active, has) && !slices.Contains(without, lacked) {
				without = append(without, lacked)
			}
		}
	}
	return without
}

// doingWithout lists what a checkpoint that this device writes now has to do without.
func (r *Replica) doingWithout() []format.Ref {
	without := r.stillWithout()
	if r.holes.digest != nil {
		for _, k := range r.unusableBases() {
			if !r.supersededBy(r.active, k) {
				without = append(without, k.Ref())
			}
		}
	}
	return without[max(len(without)-format.MaxBases, 0):]
}
