package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// Records are a function of what a device holds, never of what it has erased. This file works out which
// checkpoints they start from, so that devices which hold the same agree, whoever has erased what.

// review brings up to date all that follows from the stored checkpoints, if anything that it depends on has changed.
func (r *Replica) review() {
	if !r.tx.Has(txn.Checkpoints) {
		return
	}
	active, holes := r.checkpoints.Active(), r.checkpoints.Holes().Digest
	for r.tx.Has(txn.Checkpoints) {
		r.tx.Clear(txn.Checkpoints)
		r.remakeSpines()
		for _, k := range slices.Clone(r.checkpoints.All()) {
			r.connect(k)
		}
	}
	r.chooseCheckpoints()
	if !slices.Equal(active, r.checkpoints.Active()) || !slices.Equal(holes, r.checkpoints.Holes().Digest) {
		r.dropRecords()
		r.tx.Mark(txn.Records | txn.Upkeep)
		r.advanced()
	}
}

// chooseCheckpoints works out which checkpoints are usable, what none of them covers, and what to fetch.
func (r *Replica) chooseCheckpoints() {
	used := r.checkpoints.Usable()
	r.aside.checkpoints = nil
	r.local.Graph.TakeNeeded()
	applies := r.checkpoints.Applier()
	r.checkpoints.Choose(func(k *checkpoint.Checkpoint) bool {
		r.readIndex(k)
		if !r.mayUse(k, applies) || r.doesWithout(k) {
			return false
		}
		if inUse := k.Base || slices.Contains(used, k); r.putsOff(k, inUse) {
			// One in use stays so, as it would on a locked device.
			if r.aside.checkpoints = append(r.aside.checkpoints, k); !inUse {
				return false
			}
		} else if r.author != nil && k.Verdict == checkpoint.Unchecked && !k.Tried && !r.recordsHaveRot() && !r.checkpoints.SpineHasRot() {
			r.local.SpareNeeded()
			r.check(k)
			r.local.Graph.TakeNeeded() // No start repeats that.
		}
		return k.Verdict != checkpoint.Refuted
	})
	r.takeStock()
	r.local.SpareNeeded()
}

// mayUse reports whether a checkpoint is usable, unless a check or rot shows otherwise.
func (r *Replica) mayUse(k *checkpoint.Checkpoint, applies func(format.Ref) bool) bool {
	if k.Shed || k.Spine == nil || !r.chunks.HasAll(k.SnapshotChunks()) || !r.hasKeys(k.ContentKeys()) {
		return false
	}
	return k.Verdict != checkpoint.Refuted && (k.Exempt() || r.checkpointApplies(k, applies))
}

// checkpointApplies reports whether a checkpoint would apply if it were an edit, and all that it took as applied does.
func (r *Replica) checkpointApplies(k *checkpoint.Checkpoint, applies func(format.Ref) bool) bool {
	if !applies(k.Ref()) || !r.lineage.OldStillApplies(k) {
		return false
	}
	return !slices.ContainsFunc(r.trust.LastRoster().Members, func(m *membership.Member) bool {
		return !m.Paired() && m.ID != r.local.ID && r.local.Graph.ContentBetween(m.ID, r.checkpoints.AppliesUpTo(m), k.Applied(m.ID))
	})
}

// connect proves a checkpoint's spine and attaches it to the history, once that is possible.
func (r *Replica) connect(k *checkpoint.Checkpoint) {
	switch {
	case k.Spine != nil, r.checkpoints.SpineHasRot():
	case k.Verdict != checkpoint.Refuted && r.local.Graph.HoldsAll(k.Parents):
		r.proveFromHistory(k)
	case !r.local.Graph.Holds(k.Ref()) && !r.offered(k.Hash):
		r.checkpoints.Drop(k)
		r.dropChunks()
	case k.Verdict != checkpoint.Refuted && r.chunks.HasAll(k.EssentialChunks()) && r.checkpoints.HasRoomForBase():
		r.crossGap(k)
	}
}

// proveFromHistory makes the spine of a checkpoint whose set is held, so its chunks need not be fetched.
func (r *Replica) proveFromHistory(k *checkpoint.Checkpoint) {
	if !r.local.Graph.Holds(k.Ref()) && r.attach(k.Revision, false) != nil {
		return
	}
	made := map[format.Hash][]byte{}
	spine := r.local.Graph.Spine(k.Parents, r.cfg.SpineSpan, func(b history.Block, data []byte) { made[b.Chunk] = data })
	if !slices.Equal(spine.Chunks(), k.SpineChunks()) || len(r.local.Graph.Ends(k.Parents)) < len(k.Parents) || !r.checkpoints.ParentsSigned(k, r.local.Graph) {
		r.refute(k, true)
		return
	}
	for _, h := range k.SpineChunks() {
		if !r.chunks.Has(h) && !k.Shed {
			r.checkpoints.StoreChunk(h, made[h])
		}
	}
	k.Spine = spine
	r.checkpoints.Save(k)
}

// crossGap takes in a checkpoint whose set this device lacks some of, because a peer has erased that. The set
// is proved, but the snapshot is its author's word. Nothing that is stored here is erased for it yet.
func (r *Replica) crossGap(k *checkpoint.Checkpoint) {
	if slices.ContainsFunc(k.Parents, func(t format.Ref) bool { return r.trust.Roster().Get(t.Author) == nil }) {
		return // An admission has yet to arrive.
	}
	spine, links, err := history.ReadSpine(k.Parents, r.cfg.SpineSpan, k.SpineChunks(), r.local.ReadChunk)
	if err != nil || !r.checkpoints.ParentsSigned(k, links) {
		r.refute(k, true)
		return
	}
	if !r.tipsFit(k, links) {
		return
	}
	repeats := map[format.DeviceID]uint64{}
	for _, author := range r.local.Graph.Authors() {
		repeats[author] = r.local.Graph.Repeats(author)
	}
	k.Spine, k.Base = spine, true
	r.tx.Mark(txn.Checkpoints)
	r.checkpoints.Save(k)
	r.rebuildGraph(r.local.Graph.Log())
	for _, author := range r.local.Graph.Authors() {
		if r.local.Graph.Repeats(author) > repeats[author] {
			r.equivocated(author)
		}
	}
	if !r.local.Graph.Holds(k.Ref()) {
		if err := r.attach(k.Revision, false); err != nil {
			r.tx.Reject(err)
		}
	}
	r.advanced()
}

// tipsFit reports whether a statement would still have room for each author's tips with a checkpoint's parents among them.
// links must hold the parents.
func (r *Replica) tipsFit(k *checkpoint.Checkpoint, links *history.Graph) bool {
	return !slices.ContainsFunc(links.Authors(), func(author format.DeviceID) bool {
		theirs := history.Of(k.Parents, author)
		passed := func(t format.Ref) bool { return links.Holds(t) && !slices.Contains(theirs, t) }
		ours := slices.DeleteFunc(slices.Clone(r.local.Graph.Tips(author)), passed)
		return len(ours)+len(slices.DeleteFunc(theirs, r.local.Graph.Holds)) > format.MaxTips
	})
}

// AwaitsSnapshotOf reports whether a peer's revisions are of no use until a snapshot has arrived.
func (r *Replica) AwaitsSnapshotOf(p *Peer) bool {
	return slices.ContainsFunc(r.checkpoints.BasesOf(p), func(k *checkpoint.Checkpoint) bool {
		return k.Spine == nil && k.Verdict != checkpoint.Refuted && !r.chunks.HasAll(k.EssentialChunks())
	})
}
