package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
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
		r.readback.RemakeSpines()
		for _, k := range slices.Clone(r.checkpoints.All()) {
			r.connect(k)
		}
	}
	r.chooseCheckpoints()
	if !slices.Equal(active, r.checkpoints.Active()) || !slices.Equal(holes, r.checkpoints.Holes().Digest) {
		r.current.Drop()
		r.tx.Mark(txn.Records | txn.Upkeep)
		r.advanced()
	}
}

// chooseCheckpoints works out which checkpoints are usable, what none of them covers, and what to fetch.
func (r *Replica) chooseCheckpoints() {
	used := r.checkpoints.Usable()
	r.background.ForgetPutOff()
	r.local.Graph.TakeNeeded()
	applies := r.checkpoints.Applier()
	r.checkpoints.Choose(func(k *checkpoint.Checkpoint) bool {
		r.basis.ReadIndex(k)
		if !r.basis.MayUse(k, applies) || r.basis.DoesWithout(k) {
			return false
		}
		if inUse := k.Base || slices.Contains(used, k); r.background.PutsOff(k, inUse) {
			// One in use stays so, as it would on a locked device.
			if r.background.PutOff(k); !inUse {
				return false
			}
		} else if !r.local.Locked && k.Verdict == checkpoint.Unchecked && !k.Tried && !r.basis.RecordsHaveRot() && !r.checkpoints.SpineHasRot() {
			r.local.SpareNeeded()
			r.checker.Check(k)
			r.local.Graph.TakeNeeded() // No start repeats that.
		}
		return k.Verdict != checkpoint.Refuted
	})
	r.wanted.TakeStock()
	r.local.SpareNeeded()
}

// connect proves a checkpoint's spine and attaches it to the history, once that is possible.
func (r *Replica) connect(k *checkpoint.Checkpoint) {
	switch {
	case k.Spine != nil, r.checkpoints.SpineHasRot():
	case k.Verdict != checkpoint.Refuted && r.local.Graph.HoldsAll(k.Parents):
		r.proveFromHistory(k)
	case !r.local.Graph.Holds(k.Ref()) && !r.offered(k.Hash):
		r.checkpoints.Drop(k)
		r.wanted.DropChunks()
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
	spine := r.local.Graph.Spine(k.Parents, r.local.SpineSpan, func(b history.Block, data []byte) { made[b.Chunk] = data })
	if !slices.Equal(spine.Chunks(), k.SpineChunks()) || len(r.local.Graph.Ends(k.Parents)) < len(k.Parents) || !r.checkpoints.ParentsSigned(k, r.local.Graph) {
		r.checker.Refute(k, true)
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
	spine, links, err := history.ReadSpine(k.Parents, r.local.SpineSpan, k.SpineChunks(), r.local.ReadChunk)
	if err != nil || !r.checkpoints.ParentsSigned(k, links) {
		r.checker.Refute(k, true)
		return
	}
	if !r.basis.TipsFit(k, links) {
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
			r.alarms.Equivocated(author)
		}
	}
	if !r.local.Graph.Holds(k.Ref()) {
		if err := r.attach(k.Revision, false); err != nil {
			r.tx.Reject(err)
		}
	}
	r.advanced()
}

// offered reports whether a checkpoint is a base of some peer's, or of a twin's.
func (r *Replica) offered(h format.Hash) bool {
	if r.rollback.CopyRestsOn(h) {
		return true
	}
	return r.peers.Any(func(p *peers.Peer) bool { return slices.Contains(p.Stated.Bases, h.Short()) })
}

func (r *Replica) storeCheckpoint(rev *format.Revision) *checkpoint.Checkpoint {
	return r.checkpoints.Add(rev, r.nextPos(), r.timeline.Age())
}

// rebuildGraph follows a change of bases, and keeps the given nodes.
func (r *Replica) rebuildGraph(nodes []*history.Node) {
	r.local.Graph = r.checkpoints.EmptyGraph()
	for _, n := range nodes {
		r.tx.Fail(r.local.Graph.Add(n))
	}
	r.local.SpareNeeded()
	r.local.Changes++
	r.background.Outdate()
	r.cfg.Observer.Rebased()
}

// sealsChanged follows the arrival of a seal, or of one of its chunks.
func (r *Replica) sealsChanged() {
	r.current.Drop()
	r.tx.Mark(txn.Records | txn.Upkeep)
	r.seals.Changed()
	r.retryChecks()
}

// retryChecks follows a change to the keys at hand, or to which edits apply.
func (r *Replica) retryChecks() {
	r.background.Outdate()
	for _, k := range r.checkpoints.All() {
		k.Tried = false
		r.tx.Mark(txn.Checkpoints)
	}
}
