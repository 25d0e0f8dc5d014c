package compaction

import (
	"bytes"
	"crypto/sha256"
	"math/big"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/old/repair"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Writer writes one device's checkpoints.
type Writer struct {
	*shared

	state *StoredFailure
}

// StoredFailure is this package's share of the stored state.
type StoredFailure struct {
	// TooLarge says that the checkpoint for a purge did not fit.
	TooLarge tooLarge `cbor:"320,keyasint,omitzero"`
}

// bitsOf encodes which of a checkpoint's attachments are marked.
func bitsOf(attachments []format.Hash, marked map[format.Hash]bool) []byte {
	bits := new(big.Int)
	for i, h := range slices.Backward(attachments) {
		if marked[h] {
			bits.SetBit(bits, i, 1)
		}
	}
	return bits.Bytes()
}

// SuspicionMayLift reports whether a snapshot may be suspect only for the moment, so that a checkpoint should not
// hold its values for good yet. A remover's seal shows what the cut covers, and a peer that hears of it may sign a keep.
func (sw *Writer) SuspicionMayLift(old *legacy.Merged) bool {
	if old == nil || !old.Suspect {
		return false
	}
	recent := slices.ContainsFunc(sw.lineage.SealsOutside(sw.checkpoints.Active()), func(n *history.Node) bool { return sw.local.Since(n.Stored) < trust.SealPatience })
	for _, a := range sw.trust.Roster().Of(format.Remove) {
		if p := sw.peers.Get(a.Author); a.Version == format.Version && p != nil && !sw.contact.KnownAbsent(p) && !sw.local.Graph.Holds(a.Ref()) {
			return true
		}
		recent = recent || sw.local.Since(sw.trust.Get(a.Hash).Stored) < trust.SealPatience
	}
	return recent && sw.peers.Any(func(p *peers.Peer) bool {
		return !sw.peers.NotUpgraded(p) && p.Stated.Roster != sw.trust.Roster().Digest
	})
}

// addSummary adds to a draft checkpoint, after its snapshot, what the records have seen of version 1.
func addSummary(h *format.Header, made map[format.Hash][]byte, old *legacy.Merged) {
	if old == nil {
		return
	}
	for data := range slices.Chunk(old.MarshalSummary(), format.ChunkSize) {
		id := sha256.Sum256(data)
		made[id], h.Chunks = data, append(h.Chunks, id)
		h.Op.Summary++
	}
}

// attachmentPatience is how long one that no purge calls for waits for an attachment.
const attachmentPatience = local.Day

// mayWriteCheckpoint also settles on a key to write under, and returns the seals that the checkpoint will not wait for.
func (sw *Writer) mayWriteCheckpoint() (overdue []*history.Node, may bool) {
	sw.replica.Review()
	if sw.replica.Writable() != nil || sw.peers.Outdated() || !sw.CheckpointDue() || sw.local.Restored != 0 || sw.carried.HandingOver() {
		return nil, false
	}
	overdue = sw.lineage.OverdueSeals()
	if slices.ContainsFunc(sw.chunks.Incomplete(), func(n *history.Node) bool { return sw.waitsForChunksOf(n) && !slices.Contains(overdue, n) }) {
		return nil, false
	}
	if sw.checkpoints.Holes().Digest != nil && !sw.repairer.HolesAreForGood() && !sw.goesAroundHoles() {
		return nil, false
	}
	if len(sw.checkpoints.Provisional()) > 0 {
		return nil, false
	}
	if err := sw.replica.ShareKeys(true); err != nil {
		sw.tx.Fail(err)
		return nil, false
	}
	return overdue, true
}

// WriteCheckpoint uses a draft that was made ahead, if there is one and it fits.
func (sw *Writer) WriteCheckpoint(ahead *Draft) {
	overdue, may := sw.mayWriteCheckpoint()
	if !may {
		return
	}
	state, err := sw.replica.Records()
	// How long is long enough depends on the number of records, which is known only now.
	found := sw.repairer.FindGivenUp()
	if sw.basis.OweGivenUp(found.Any()); err != nil || !sw.CheckpointDue() {
		return
	}
	unread := sw.current.UnreadToLeaveOut()
	s := sw.scopeWithoutParts(overdue, unread, found)
	switch {
	case s != nil:
	case len(overdue) > 0 || unread != nil || sw.goesAroundHoles():
		s = sw.scopeWithout(overdue, unread, found)
	case found.Any():
		s = sw.scopeWith(found)
	default:
		s = &Scope{Frontier: sw.local.Graph.Frontier(), Replayed: content.Replayed{State: state, Unreadable: sw.current.Unreadable(), Old: sw.current.OldMerged()}}
	}
	if s == nil || s.Unreadable > 0 || s.State.Newer() || sw.SuspicionMayLift(s.Old) {
		return
	}
	if sw.checkpoints.MayRegain() {
		sw.reader.RegainOldValues(s.State)
	}
	s.draft = ahead
	h, chunks := sw.DraftCheckpoint(s)
	if !makeFit(&h, chunks, sw.local.MaxListed) {
		sw.noteTooLarge()
		return
	}
	for _, id := range h.Chunks[:h.Op.Snapshot] {
		if sw.chunks.Size(id) == 0 { // An index or a summary may be the same as one that has rotted.
			sw.checkpoints.StoreChunk(id, chunks[id])
		}
	}
	sw.local.Purge = 0
	sw.basis.OweGivenUp(false)
	sw.basis.OweOldValues(false)
	sw.state.TooLarge = tooLarge{}
	hasOldValues := sw.checkpoints.Holes().Digest == nil
	made := sw.checkpoints.MadeFrom(slices.Concat(sw.checkpoints.Active(), found.Snapshots), s.forgotten)
	rev, err := sw.replica.Sign(h)
	if sw.tx.Fail(err); err == nil {
		k := sw.checkpoints.Get(rev.Hash)
		k.Provenance, k.MadeUp, k.LeftUnread, k.HasOldValues = made, s.makesUp, unread != nil, hasOldValues
		sw.horizon.NoteRead(k)
		sw.checkpoints.Save(k)
	}
	sw.replica.Review()
}

// waitsForChunksOf reports whether a checkpoint is put off for an attachment that is on its way, so that whoever erases
// history on the strength of it can get every one from its author. That must end, since the sender may stay away. The
// checkpoint then names what is missing, and devices go on asking for it. A seal's chunks have its values.
func (sw *Writer) waitsForChunksOf(n *history.Node) bool {
	patience := attachmentPatience
	if sw.local.Purge != 0 {
		patience = peers.PurgePatience
	}
	return sw.checkpoints.Awaited(n) && (n.Kind == format.Seal || sw.local.Since(n.Stored) < patience)
}

// Scope is what a new checkpoint is to stand for, and the records that this amounts to.
type Scope struct {
	Frontier []format.Ref
	content.Replayed
	makesUp bool   // the records have edits that had been given up
	draft   *Draft // nil unless one was made ahead
	// aroundHoles says that it leaves out the holes, and so gives up none.
	aroundHoles bool
	// forgotten is set by DraftCheckpoint.
	forgotten records.Forgotten
}

// DraftCheckpoint returns a checkpoint's header, and the chunks of its snapshot that are new.
func (sw *Writer) DraftCheckpoint(s *Scope) (format.Header, map[format.Hash][]byte) {
	op, frontier, state := new(format.Op), s.Frontier, s.State
	h := format.Header{Kind: format.Checkpoint, Parents: frontier, Op: op}
	if slices.ContainsFunc(trust.SealsAmong(sw.chunks.Incomplete()), func(n *history.Node) bool { return !sw.chunks.HasAll(sw.seals.ChunksOf(n).Essential) }) {
		state.MissSeal()
	}
	d := s.draft
	if d == nil || d.of != state || d.Sealer.Key() != sw.replica.WritingKey() {
		d = sw.beginDraft(txn.AtOnce, state)
	}
	packed := d.Packing.Finish()
	sealed := d.Sealer.Seal(packed.Pieces)
	attachments, made := packed.Attachments, sealed.Made
	h.Chunks, op.Keys, s.forgotten = sealed.Chunks, sealed.Keys, packed.Forgotten
	addSummary(&h, made, s.Old)
	slices.SortFunc(op.Keys, func(a, b format.KeyID) int { return bytes.Compare(a[:], b[:]) })
	spine := sw.local.Graph.Spine(frontier, sw.local.SpineSpan, func(history.Block, []byte) {})
	op.Snapshot, op.Spine, op.Keys = len(h.Chunks), len(spine), slices.Compact(op.Keys)
	h.Chunks = slices.Concat(h.Chunks, spine.Chunks(), attachments)
	op.NamesAll, op.Unawaited = true, bitsOf(attachments, sw.checkpoints.ToLeaveUnawaited(packed))
	if op.KeepsAll = state.KeepsAll(); op.KeepsAll {
		op.Capped = sw.checkpoints.CappedNow()
	}
	for _, t := range frontier {
		sig, _ := sw.checkpoints.SignatureOf(t)
		op.Signatures = append(op.Signatures, sig)
	}
	op.Applied, op.Without, op.Unfinished = sw.checkpoints.AppliedTips(frontier), sw.checkpoints.DoingWithout(), sw.unfinished.PartsUnder(frontier)
	op.Finished, op.Purges = sw.unfinished.FinishedUnder(frontier), sw.checkpoints.PurgesToTell(packed.Forgotten)
	if s.aroundHoles {
		op.Without = sw.checkpoints.StillWithout()
	}
	if s.makesUp && state.Lacks() == nil {
		op.Without = nil
	}
	if op.Without != nil {
		op.Lacks = content.RunsOf(state.Lacks())
	}
	if _, _, held := state.Counts(); held > 0 {
		op.Salvaged = sw.checkpoints.Holes().Digest != nil || slices.ContainsFunc(sw.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return k.Op.Salvaged })
		op.Salvaged = op.Salvaged || s.Old != nil && state.HoldsForGood(sw.local.IsOld)
		// A settle may cover edits that its signer had given up.
		lackedMore := func(k *checkpoint.Checkpoint) bool { return !history.ContainsAll(op.Without, k.Op.Without) }
		op.Salvaged = op.Salvaged || s.makesUp || sw.checkpoints.MayMakeUp() || slices.ContainsFunc(sw.checkpoints.All(), lackedMore)
		// Nothing else shows a locked device a held copy either, if the snapshot arrives ahead of its hand-over.
		op.Salvaged = op.Salvaged || state.HoldsForGood(func(o records.Origin) bool { return !sw.local.IsOld(o) })
	}
	for _, k := range sw.checkpoints.All() {
		if k.Verdict == checkpoint.Refuted && sw.local.Graph.Holds(k.Ref()) && !sw.checkpoints.SupersededBy(sw.checkpoints.Active(), k) {
			op.After = append(op.After, k.Hash)
		}
	}
	return h, made
}

// scopeWith returns the whole history, with some edits that had been given up.
func (sw *Writer) scopeWith(found repair.Recovered) *Scope {
	merged := sw.repairer.RecordsWith(found)
	if merged == nil {
		return nil
	}
	return &Scope{Frontier: sw.local.Graph.Frontier(), Replayed: *merged, makesUp: true}
}
