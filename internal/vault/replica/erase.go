package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Erasing is the one step that a later removal cannot undo. So a device erases only to a checkpoint that is
// agreed (agree.go), never because time has passed or because a peer has.

// eraseHistory erases to the newest checkpoints that are agreed and ripe.
func (r *Replica) eraseHistory() {
	agreed := r.agreedNow()
	allowed := func(k *checkpoint.Checkpoint) bool { return slices.Contains(agreed, k.Hash) }
	if r.cfg.EarlierErasing != nil {
		allowed = r.earlierAllows
	}
	for _, k := range slices.Backward(slices.Clone(r.checkpoints.Usable())) {
		if !k.Erased && allowed(k) && r.checkpoints.Get(k.Hash) != nil && r.ripe(k) && r.atticHasRoomFor(k) {
			if r.putsOffErasing(k) {
				return
			}
			if k.Agreed = r.cfg.EarlierErasing == nil; k.Agreed {
				r.confirm() // What the ledger began with may rest on a checkpoint that is about to go.
			}
			r.eraseTo(k)
		}
	}
}

func (r *Replica) earlierAllows(k *checkpoint.Checkpoint) bool {
	used := !r.peers.Any(func(p *Peer) bool { return !r.checkpoints.Uses(p, k) })
	allows := r.cfg.EarlierErasing(k.Hash, r.ageOf(k.Age), used)
	r.waiting = r.waiting || !allows
	return allows
}

// ripe reports whether this device could erase to a checkpoint without losing anything that only it has.
func (r *Replica) ripe(k *checkpoint.Checkpoint) bool {
	if r.state.Joining != nil || r.peers.Outdated() || !r.trust.Self().Paired() || len(r.checkpoints.Provisional()) > 0 {
		return false
	}
	// A locked device cannot check a snapshot, but can see that another has found it false.
	if slices.ContainsFunc(r.checkpoints.Usable(), func(later *checkpoint.Checkpoint) bool { return slices.Contains(later.Op.After, k.Hash) }) {
		return false
	}
	if !k.Base && !r.checkpoints.HasRoomForBase() && !r.checkpoints.SupersedesABase(k) {
		return false
	}
	if r.owesGivenUp || r.mayBeLastToHave(k) {
		return false
	}
	// It would become the last copy of its edits, and so take final values to the attic. Wait for one that merges it.
	if r.finality().straddles(k) || r.waitsToTrim(k) {
		return false
	}
	// Only the edits themselves let the records be shown without an unfinished one.
	if parts, _ := r.unfinished(); r.coversAny(parts, k) {
		return false
	}
	// If this device were removed now, its checkpoint would be void, and only the edits themselves could be held.
	return len(r.peers.All()) == 0 || !r.aloneUnder(k) && !r.aloneWithOthersUnder(k) && !r.aloneWithSealUnder(k) && !r.checkpoints.AloneWithMadeUp()
}

// informed reports whether this device is in touch, or has no peer, and lacks no act that it can still expect.
func (r *Replica) informed() bool {
	return (len(r.peers.All()) == 0 || r.InTouch()) && !r.peers.Any(r.peers.ExpectsActsOf)
}

// InTouch reports whether this device has just read its mailboxes or heard from a peer.
func (r *Replica) InTouch() bool {
	if r.local.Recent(r.state.Looked) {
		return true
	}
	return r.peers.Any(func(p *Peer) bool { return p.Statement != nil && r.local.Recent(p.Arrived) })
}

// aloneUnder reports whether a checkpoint includes an edit of this device's that no peer holds. Its attachments
// do not matter here, since the checkpoint keeps those.
func (r *Replica) aloneUnder(k *checkpoint.Checkpoint) bool {
	return r.local.Graph.EditBetween(r.local.ID, r.vouchingTips(r.local.ID, func(*Peer) bool { return true }), k.Parents)
}

// eraseTo moves to the attic what a checkpoint stands for, and the checkpoints that it supersedes.
func (r *Replica) eraseTo(k *checkpoint.Checkpoint) {
	r.reportCutEdits()
	set, superseded := r.checkpoints.SetOf(k), r.checkpoints.That(func(earlier *checkpoint.Checkpoint) bool { return r.checkpoints.Supersedes(k, earlier) })
	k.Arrivals, k.Judged = r.arrivalsUnder(k, superseded), true
	r.notePurges(k, superseded)
	var kept []*history.Node
	sealed := r.sealsIn(set)
	var erased attic.Erasure
	final := r.finality()
	for _, n := range r.local.Graph.Log() {
		switch {
		case !set.Has(n.Ref):
			kept = append(kept, n)
		case n.Kind.IsAct():
			r.tx.Put(kv.Log, kv.PosKey(n.Pos), nil) // The act itself stays.
		default:
			if !final.has(n.Ref) {
				r.attic.AddUnlessAhead(&erased, k, n)
			}
			r.tx.Put(kv.Log, kv.PosKey(n.Pos), nil)
			r.tx.Put(kv.Bodies, kv.PosKey(n.Pos), nil)
		}
	}
	pieces := r.eraseSeals(&erased, sealed)
	for _, earlier := range superseded {
		if final.spares(earlier) {
			pieces = append(pieces, r.addSpared(&erased, earlier, final)...)
		}
		r.checkpoints.Drop(earlier)
	}
	if final.below(k) {
		r.attic.ReleaseFloor()
		r.settleLine()
	}
	k.Base, k.Erased = true, true
	r.checkpoints.Save(k)
	r.rebuildGraph(kept)
	r.addPieces(&erased, slices.DeleteFunc(r.dueForAttic(k, pieces), func(h format.Hash) bool { return r.attic.ClaimAhead(h) != nil }))
	erased.Attachments = r.attic.StoredOutside(k, erased.Attachments)
	r.attic.Store(&erased)
	r.attic.EndAhead()
	r.purging = nil
	r.dropChunks()
	r.tx.Mark(txn.Erased | txn.Checkpoints)
	r.advanced()
	r.review()
}

// dueForAttic returns those of some pieces that will not pass through the attic later, as the base's own will.
// Another checkpoint that has one may be shed instead.
func (r *Replica) dueForAttic(base *checkpoint.Checkpoint, pieces []format.Hash) []format.Hash {
	erasing := map[format.Hash]bool{}
	for _, h := range pieces {
		erasing[h] = true
	}
	for _, h := range base.SnapshotChunks() {
		delete(erasing, h)
	}
	due := r.unnamed(slices.Values(pieces))
	for _, k := range r.checkpoints.Unshed() {
		for _, h := range k.Pieces() {
			if erasing[h] && !k.Base && r.chunks.Has(h) {
				due = append(due, h)
			}
		}
	}
	slices.SortFunc(due, format.Hash.Compare)
	return slices.Compact(due)
}

// addPieces adds chunks of snapshots and seals to an erasure. One that has rotted is left out, since peers erase it too.
func (r *Replica) addPieces(e *attic.Erasure, pieces []format.Hash) {
	for _, h := range pieces {
		if data := r.chunkIfSound(h); data != nil {
			e.Add(kv.Chunks, h[:], data)
		}
	}
}
