package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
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
	active, holes := r.active, r.holes.digest
	for r.tx.Has(txn.Checkpoints) {
		r.tx.Clear(txn.Checkpoints)
		r.remakeSpines()
		for _, k := range slices.Clone(r.checkpoints) {
			r.connect(k)
		}
	}
	r.chooseCheckpoints()
	if !slices.Equal(active, r.active) || !slices.Equal(holes, r.holes.digest) {
		r.dropRecords()
		r.tx.Mark(txn.Records | txn.Upkeep)
		r.advanced()
	}
}

// chooseCheckpoints works out which checkpoints are usable, what none of them covers, and what to fetch.
func (r *Replica) chooseCheckpoints() {
	used := r.usable
	r.usable, r.aside.checkpoints = nil, nil
	r.local.Graph.TakeNeeded()
	applies := r.applier()
	for _, k := range r.checkpoints {
		r.readIndex(k)
		if !r.mayUse(k, applies) || r.doesWithout(k) {
			continue
		}
		if inUse := k.Base || slices.Contains(used, k); r.putsOff(k, inUse) {
			// One in use stays so, as it would on a locked device.
			if r.aside.checkpoints = append(r.aside.checkpoints, k); !inUse {
				continue
			}
		} else if r.author != nil && k.Verdict == unchecked && !k.tried && !r.recordsHaveRot() && !r.spineHasRot() {
			r.local.SpareNeeded()
			r.check(k)
			r.local.Graph.TakeNeeded() // No start repeats that.
		}
		if k.Verdict != refuted {
			r.usable = append(r.usable, k)
		}
	}
	r.active = r.latest(r.usable)
	r.findHoles()
	r.takeStock()
	r.local.SpareNeeded()
}

// mayUse reports whether a checkpoint is usable, unless a check or rot shows otherwise.
func (r *Replica) mayUse(k *checkpoint, applies func(format.Ref) bool) bool {
	if k.Shed || k.Spine == nil || !r.chunks.HasAll(k.snapshotChunks()) || !r.hasKeys(k.contentKeys()) {
		return false
	}
	return k.Verdict != refuted && (k.exempt() || r.checkpointApplies(k, applies))
}

// checkpointApplies reports whether a checkpoint would apply if it were an edit, and all that it took as applied does.
func (r *Replica) checkpointApplies(k *checkpoint, applies func(format.Ref) bool) bool {
	if !applies(k.Ref()) || !r.oldStillApplies(k) {
		return false
	}
	return !slices.ContainsFunc(r.trust.LastRoster().Members, func(m *membership.Member) bool {
		return !m.Paired() && m.ID != r.local.ID && r.local.Graph.ContentBetween(m.ID, r.appliesUpTo(m), k.applied(m.ID))
	})
}

// connect proves a checkpoint's spine and attaches it to the history, once that is possible.
func (r *Replica) connect(k *checkpoint) {
	switch {
	case k.Spine != nil, r.spineHasRot():
	case k.Verdict != refuted && r.local.Graph.HoldsAll(k.Parents):
		r.proveFromHistory(k)
	case !r.local.Graph.Holds(k.Ref()) && !r.offered(k.Hash):
		r.dropCheckpoint(k)
		r.dropChunks()
	case k.Verdict != refuted && r.chunks.HasAll(k.essentialChunks()) && r.hasRoomForBase():
		r.crossGap(k)
	}
}

// proveFromHistory makes the spine of a checkpoint whose set is held, so its chunks need not be fetched.
func (r *Replica) proveFromHistory(k *checkpoint) {
	if !r.local.Graph.Holds(k.Ref()) && r.attach(k.Revision, false) != nil {
		return
	}
	made := map[format.Hash][]byte{}
	spine := r.local.Graph.Spine(k.Parents, r.cfg.SpineSpan, func(b history.Block, data []byte) { made[b.Chunk] = data })
	if !slices.Equal(spine.Chunks(), k.spineChunks()) || len(r.local.Graph.Ends(k.Parents)) < len(k.Parents) || !r.parentsSigned(k, r.local.Graph) {
		r.refute(k, true)
		return
	}
	for _, h := range k.spineChunks() {
		if !r.chunks.Has(h) && !k.Shed {
			r.storeChunk(h, made[h])
		}
	}
	k.Spine = spine
	r.saveCheckpoint(k)
}

// crossGap takes in a checkpoint whose set this device lacks some of, because a peer has erased that. The set
// is proved, but the snapshot is its author's word. Nothing that is stored here is erased for it yet.
func (r *Replica) crossGap(k *checkpoint) {
	if slices.ContainsFunc(k.Parents, func(t format.Ref) bool { return r.trust.Roster().Get(t.Author) == nil }) {
		return // An admission has yet to arrive.
	}
	spine, links, err := history.ReadSpine(k.Parents, r.cfg.SpineSpan, k.spineChunks(), r.local.ReadChunk)
	if err != nil || !r.parentsSigned(k, links) {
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
	r.saveCheckpoint(k)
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
func (r *Replica) tipsFit(k *checkpoint, links *history.Graph) bool {
	return !slices.ContainsFunc(links.Authors(), func(author format.DeviceID) bool {
		theirs := history.Of(k.Parents, author)
		passed := func(t format.Ref) bool { return links.Holds(t) && !slices.Contains(theirs, t) }
		ours := slices.DeleteFunc(slices.Clone(r.local.Graph.Tips(author)), passed)
		return len(ours)+len(slices.DeleteFunc(theirs, r.local.Graph.Holds)) > format.MaxTips
	})
}

// parentsSigned reports whether a checkpoint carries its parents' own signatures. links must hold the parents.
func (r *Replica) parentsSigned(k *checkpoint, links *history.Graph) bool {
	for i, t := range k.Parents {
		if known, ok := r.signatureOf(t); ok && known == k.Op.Signatures[i] {
			continue
		}
		link, _ := links.Link(t)
		if !r.trust.Roster().Get(t.Author).KeyFor(link.Imprint.Kind()).Signed(t.Hash, k.Op.Signatures[i]) {
			return false
		}
	}
	return true
}

// signatureOf finds the checked signature of a revision. There is one for every tip.
func (r *Replica) signatureOf(ref format.Ref) (format.Signature, bool) {
	if n := r.local.Graph.Get(ref.Hash); n != nil {
		return r.local.Header(n).Sig, true
	}
	for _, k := range r.checkpoints {
		if i, ok := slices.BinarySearchFunc(k.Parents, ref, format.Ref.Compare); ok && k.Spine != nil {
			return k.Op.Signatures[i], true
		}
	}
	return format.Signature{}, false
}

// AwaitsSnapshotOf reports whether a peer's revisions are of no use until a snapshot has arrived.
func (r *Replica) AwaitsSnapshotOf(p *Peer) bool {
	return slices.ContainsFunc(r.basesOf(p), func(k *checkpoint) bool {
		return k.Spine == nil && k.Verdict != refuted && !r.chunks.HasAll(k.essentialChunks())
	})
}
