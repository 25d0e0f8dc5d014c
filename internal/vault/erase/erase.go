package erase

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Eraser erases one device's history, and keeps its ledger of confirmed removals.
type Eraser struct {
	*shared
	acks *peering.Acks

	confirmed *agreement.Ledger // nil until ledger has read it
}

// Erasing is the one step that a later removal cannot undo. So a device erases only to a checkpoint that is
// agreed (agree.go), never because time has passed or because a peer has.

// EraseHistory erases to the newest checkpoints that are agreed and ripe.
func (er *Eraser) EraseHistory() {
	agreed := er.agreedNow()
	allowed := func(k *checkpoint.Checkpoint) bool { return slices.Contains(agreed, k.Hash) }
	if er.local.EarlierErasing != nil {
		allowed = er.earlierAllows
	}
	for _, k := range slices.Backward(slices.Clone(er.checkpoints.Usable())) {
		if !k.Erased && allowed(k) && er.checkpoints.Get(k.Hash) != nil && er.Ripe(k) && er.atticHasRoomFor(k) {
			if er.awaitsRepair(k) || er.replica.PutsOffErasing(k) || !er.verified(k) {
				return
			}
			if k.Agreed = er.local.EarlierErasing == nil; k.Agreed {
				k.Agreements = er.checkpoints.Agreements()
			}
			er.EraseTo(k)
		}
	}
}

// verified reads all that the device keeps, unless that was done aside, and reports whether erasing may go on.
func (er *Eraser) verified(k *checkpoint.Checkpoint) bool {
	if !k.ReadyToErase {
		er.readback.Check(er.readback.Stored())
	}
	return !er.awaitsRepair(k)
}

// awaitsRepair reports whether rot holds up erasing. What is to stand in for the history must be sound. An attachment
// may be lost everywhere, so it is waited for only a while, and asked for all the same after that.
func (er *Eraser) awaitsRepair(k *checkpoint.Checkpoint) bool {
	mayCome := er.readback.HasFreshRot() && er.peers.Any(er.wanted.MayHaveChunks) && !er.chunks.HasAll(er.chunks.Rotted())
	er.timeline.WaitIf(mayCome)
	return mayCome || er.chunks.AnyRotted(k.EssentialChunks())
}

func (er *Eraser) earlierAllows(k *checkpoint.Checkpoint) bool {
	used := !er.peers.Any(func(p *peers.Peer) bool { return !er.checkpoints.Uses(p, k) })
	allows := er.local.EarlierErasing(k.Hash, er.timeline.AgeOf(k.Age), used)
	er.timeline.WaitIf(!allows)
	return allows
}

// Ripe reports whether this device could erase to a checkpoint without losing anything that only it has.
func (er *Eraser) Ripe(k *checkpoint.Checkpoint) bool {
	if er.local.Joining != nil || er.peers.Outdated() || !er.trust.Self().Paired() || len(er.checkpoints.Provisional()) > 0 {
		return false
	}
	// A locked device cannot check a snapshot, but can see that another has found it false.
	if slices.ContainsFunc(er.checkpoints.Usable(), func(later *checkpoint.Checkpoint) bool { return slices.Contains(later.Op.After, k.Hash) }) {
		return false
	}
	if !k.Base && !er.checkpoints.HasRoomForBase() && !er.checkpoints.SupersedesABase(k) {
		return false
	}
	if er.basis.OwesGivenUp() || er.basis.MayBeLastToHave(k) {
		return false
	}
	// It would become the last copy of its edits, and so take final values to the attic. Wait for one that merges it.
	if er.horizon.Finality().straddles(k) || er.horizon.WaitsToTrim(k) {
		return false
	}
	// Only the edits themselves let the records be shown without an unfinished one.
	if parts, _ := er.unfinished.Hidden(); er.basis.CoversAny(parts, k) {
		return false
	}
	// If this device were removed now, its checkpoint would be void, and only the edits themselves could be held.
	return len(er.peers.All()) == 0 || !er.acks.AloneUnder(k) && !er.acks.AloneWithOthersUnder(k) && !er.acks.AloneWithSealUnder(k) && !er.checkpoints.AloneWithMadeUp()
}

// EraseTo moves to the attic what a checkpoint stands for, and the checkpoints that it supersedes.
func (er *Eraser) EraseTo(k *checkpoint.Checkpoint) {
	er.timeline.NoteUnaware(k)
	er.unfinished.ReportCutEdits()
	set, superseded := er.checkpoints.SetOf(k), er.checkpoints.That(func(earlier *checkpoint.Checkpoint) bool { return er.checkpoints.Supersedes(k, earlier) })
	k.Arrivals, k.Judged = er.arrivalsUnder(k, superseded), true
	er.horizon.notePurges(k, superseded)
	var kept []*history.Node
	sealed := er.horizon.SealsIn(set)
	var erased checkpoint.Erasure
	final := er.horizon.Finality()
	for _, n := range er.local.Graph.Log() {
		switch {
		case !set.Has(n.Ref):
			kept = append(kept, n)
		case n.Kind.IsAct():
			er.tx.Put(kv.Log, kv.PosKey(n.Pos), nil) // The act itself stays.
		default:
			if !final.Has(n.Ref) {
				er.attic.AddUnlessAhead(&erased, k, n)
			}
			er.tx.Put(kv.Log, kv.PosKey(n.Pos), nil)
			er.tx.Put(kv.Bodies, kv.PosKey(n.Pos), nil)
		}
	}
	pieces := er.horizon.EraseSeals(&erased, sealed)
	for _, earlier := range superseded {
		if final.Spares(earlier) {
			pieces = append(pieces, er.horizon.AddSpared(&erased, earlier, final)...)
		}
		er.checkpoints.Drop(earlier)
	}
	if final.below(k) {
		er.attic.ReleaseFloor()
		er.horizon.settleLine()
	}
	k.Base, k.Erased = true, true
	er.checkpoints.Save(k)
	er.replica.RebuildGraph(kept)
	er.AddPieces(&erased, slices.DeleteFunc(er.dueForAttic(pieces), func(h format.Hash) bool { return er.attic.ClaimAhead(h) != nil }))
	erased.Attachments = er.attic.StoredOutside(k, erased.Attachments)
	er.attic.Store(&erased)
	er.attic.EndAhead()
	er.horizon.ForgetPurging()
	er.wanted.DropChunks()
	er.tx.Mark(txn.Erased | txn.Checkpoints)
	er.replica.Advanced()
	er.replica.Review()
}

// dueForAttic returns those of some pieces that will not pass through the attic later, as a base's will. Whatever else names
// one, such as a checkpoint that is shed or a revision that is carried, may drop it without that.
func (er *Eraser) dueForAttic(pieces []format.Hash) []format.Hash {
	later := map[format.Hash]bool{}
	for _, k := range er.checkpoints.Bases() {
		for _, h := range k.SnapshotChunks() {
			later[h] = true
		}
	}
	due := slices.DeleteFunc(pieces, func(h format.Hash) bool { return later[h] })
	slices.SortFunc(due, format.Hash.Compare)
	return slices.Compact(due)
}

// AddPieces adds chunks of snapshots and seals to an erasure. One that has rotted is left out, since peers erase it too.
func (er *Eraser) AddPieces(e *checkpoint.Erasure, pieces []format.Hash) {
	for _, h := range pieces {
		if data := er.readback.ChunkIfSound(h); data != nil {
			e.Add(kv.Chunks, h[:], data)
		}
	}
}
