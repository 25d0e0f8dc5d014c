// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// Holes is the revisions that are not stored, and that no usable checkpoint includes.
type Holes struct {
	Wanted  []format.Hash // edits and checkpoints
	Edits   map[format.Hash]format.Ref
	Highest map[format.DeviceID]uint64 // among the edits
	Digest  []byte                     // of the edits; nil if there are none
}

func (cs *Set) findHoles() {
	cs.holes = Holes{}
	unusable := cs.UnusableBases()
	if unusable == nil {
		return
	}
	found := Holes{Edits: map[format.Hash]format.Ref{}, Highest: map[format.DeviceID]uint64{}}
	covered, linked := ParentsOf(cs.active), ParentsOf(unusable)
	var hashes []format.Hash
	for _, author := range cs.local.Graph.Authors() {
		for l := range cs.local.Graph.Between(author, covered, linked) {
			switch kind := l.Imprint.Kind(); {
			case cs.local.Graph.Get(l.Hash) != nil:
			case kind == format.Checkpoint && cs.Get(l.Hash) == nil:
				found.Wanted = append(found.Wanted, l.Hash)
			case kind.HasValues():
				found.Wanted, hashes = append(found.Wanted, l.Hash), append(hashes, l.Hash)
				found.Edits[l.Hash], found.Highest[author] = l.Ref, max(found.Highest[author], l.Seq)
			}
		}
	}
	if hashes != nil {
		slices.SortFunc(hashes, format.Hash.Compare)
		digest := format.Sum("holes", format.Encode(hashes)).Short()
		found.Digest, found.Wanted = digest[:], append(found.Wanted, cs.usedByPeersAlone()...)
	}
	cs.holes = found
}

// usedByPeersAlone lists the checkpoints that may make up for holes given up earlier: a peer with the same history
// uses them, and they are not stored here. That peer can pass on nothing by a new checkpoint while it has holes.
func (cs *Set) usedByPeersAlone() (hashes []format.Hash) {
	if cs.StillWithout() == nil {
		return nil
	}
	frontier, unknown := cs.local.Graph.Frontier(), map[format.Digest]bool{}
	for _, p := range cs.peers.That(func(p *peers.Peer) bool { return slices.Equal(p.Frontier, frontier) }) {
		for _, used := range p.Stated.Uses {
			unknown[used] = true
		}
	}
	for _, k := range cs.all {
		delete(unknown, k.Hash.Short())
	}
	if len(unknown) == 0 {
		return nil
	}
	for _, author := range cs.local.Graph.Authors() {
		for l := range cs.local.Graph.Between(author, nil, ParentsOf(cs.active)) {
			if l.Imprint.Kind() == format.Checkpoint && unknown[l.Hash.Short()] {
				hashes = append(hashes, l.Hash)
			}
		}
	}
	return hashes
}

// WouldMakeUp reports whether a checkpoint has something that the active ones have done without.
func (cs *Set) WouldMakeUp(k *Checkpoint) bool {
	return slices.ContainsFunc(cs.StillWithout(), func(lacked format.Ref) bool { return cs.includes(k, lacked) })
}

func (cs *Set) UnusableBases() []*Checkpoint {
	return cs.That(func(k *Checkpoint) bool { return k.Base && !slices.Contains(cs.usable, k) })
}

// IsHole reports whether a revision that the graph holds is wanted whole.
func (cs *Set) IsHole(rev *format.Revision) bool {
	return cs.holes.Wanted != nil && cs.local.Chunks.Misses(rev.Hash) && cs.local.Graph.Get(rev.Hash) == nil
}

// makesUpFor reports whether a usable checkpoint has what a later one had to do without, as when a suspended
// author has been approved since. The records then start from both, so that those edits and purges take effect.
func (cs *Set) makesUpFor(earlier, k *Checkpoint) bool {
	has := func(lacked format.Ref) bool { return cs.includes(earlier, lacked) }
	lacksTheSame := overlap(earlier.Op.Lacks, k.Op.Lacks) && !earlier.mayHaveLacksOf(k)
	hasMore := slices.ContainsFunc(k.Op.Without, has) && !lacksTheSame || cs.readSealsMissedBy(earlier, k)
	return hasMore && slices.Contains(cs.usable, earlier)
}

// includes reports whether a checkpoint is another, or has all the edits that the other had.
func (cs *Set) includes(k *Checkpoint, other format.Ref) bool {
	return k.Ref() == other || cs.SetOf(k).Has(other) && !slices.Contains(k.Op.Without, other)
}

// MayMakeUp reports whether this device could write a checkpoint that does without less than the latest.
func (cs *Set) MayMakeUp() bool {
	return slices.ContainsFunc(cs.active, func(k *Checkpoint) bool {
		return slices.ContainsFunc(cs.active, func(earlier *Checkpoint) bool { return cs.makesUpFor(earlier, k) })
	})
}

// StillWithout lists what some active checkpoint has done without, and no other has.
func (cs *Set) StillWithout() (without []format.Ref) {
	for _, k := range cs.active {
		for _, lacked := range k.Op.Without {
			// Two that were written apart may give up the same edits, each in the name of another checkpoint.
			has := func(other *Checkpoint) bool {
				return cs.includes(other, lacked) && !overlap(k.Op.Lacks, other.Op.Lacks)
			}
			if !slices.ContainsFunc(cs.active, has) && !slices.Contains(without, lacked) {
				without = append(without, lacked)
			}
		}
	}
	return without
}

// DoingWithout lists what a checkpoint that this device writes now has to do without.
func (cs *Set) DoingWithout() []format.Ref {
	without := cs.StillWithout()
	if cs.holes.Digest != nil {
		for _, k := range cs.UnusableBases() {
			if !cs.SupersededBy(cs.active, k) {
				without = append(without, k.Ref())
			}
		}
	}
	return without[max(len(without)-format.MaxBases, 0):]
}

// AloneWithMadeUp reports whether this device has merged given-up edits into a checkpoint that no peer uses yet.
// Peers held those edits as links all along, so their tips do not tell.
func (cs *Set) AloneWithMadeUp() bool {
	return slices.ContainsFunc(cs.usable, func(k *Checkpoint) bool {
		return k.MadeUp && !cs.peers.Any(func(p *peers.Peer) bool { return cs.peers.Vouches(p) && cs.StartsFrom(p, k) })
	})
}

// Refilled notes that a revision is stored again. If a checkpoint over it comes to be usable, it is erased anew.
func (cs *Set) Refilled(n *history.Node) {
	for _, k := range cs.all {
		// A checkpoint that is fetched to make up for a usable one has to stay.
		if k.Erased && cs.SetOf(k).Has(n.Ref) && (n.Kind.HasValues() || !slices.Contains(cs.usable, k)) {
			k.Erased, k.Searched = false, false
			cs.Save(k)
		}
	}
}

// SharesHoles reports whether a peer's holes are exactly this device's. Their digest tells that where a number cannot.
// Neither then has more than the other, unless this device's attic does.
func (cs *Set) SharesHoles(p *peers.Peer) bool {
	return cs.holes.Digest != nil && slices.Equal(p.Stated.Holes, cs.holes.Digest) && !cs.findings.Any(findings.IsErasedEarly)
}

// BehindGap reports whether a peer's statement leaves it open that it lacks a chunk of an edit.
func (cs *Set) BehindGap(p *peers.Peer, row *format.Row, n *history.Node) bool {
	if row.Gap != 0 && n.Seq >= row.Gap {
		return true
	}
	if !p.LacksBaseChunks() {
		return false
	}
	// They may be those of any edit under its bases.
	bases := cs.BasesOf(p)
	unproved := len(bases) < len(p.Stated.Bases) || slices.ContainsFunc(bases, func(k *Checkpoint) bool { return k.Spine == nil })
	return unproved || cs.SetOf(bases...).Has(n.Ref)
}
