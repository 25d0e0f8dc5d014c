package replica

import (
	"bytes"
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/seals"
	"keystead.example/keystead/internal/vault/txn"
)

// This file writes checkpoints.

// attachmentPatience is how long one that no purge calls for waits for an attachment.
const attachmentPatience = local.Day

// checkpointDue reports whether this device should write a checkpoint, if it is unlocked.
func (r *Replica) checkpointDue() bool {
	return r.state.Purge != 0 || r.mustJoin() || r.needsRepair() || r.checkpoints.MayMakeUp() || r.owesGivenUp || r.owesOldValues || r.oldErasureDue() || r.mustReviveAttachment() ||
		r.checkpoints.LeftOutUnexplained() || r.hasReadLeftOut() || (r.longEnough() || r.misjudgesWait()) && r.myTurn() || r.editedLast() && r.misjudgesWait()
}

// needsRepair reports whether a checkpoint will never be usable, and none supersedes it. It
// may have been written for a purge, and peers that use it show other records.
func (r *Replica) needsRepair() bool {
	unshed := r.checkpoints.Unshed()
	if len(r.checkpoints.Usable()) == len(unshed) {
		return false
	}
	applies := r.checkpoints.Applier()
	return slices.ContainsFunc(unshed, func(k *checkpoint.Checkpoint) bool {
		if slices.Contains(r.checkpoints.Usable(), k) || !r.local.Graph.Holds(k.Ref()) || !r.local.Graph.HoldsAll(k.Parents) || r.checkpoints.SupersededBy(r.checkpoints.Active(), k) {
			return false
		}
		if k.Author == r.local.ID && r.doesWithout(k) {
			return true
		}
		return k.Base || k.Verdict == checkpoint.Refuted || !r.checkpointApplies(k, applies) || !r.trust.Roster().Get(k.Author).Paired()
	})
}

// sinceCheckpoint returns how many revisions have come since the last usable checkpoint, and how many call for another.
func (r *Replica) sinceCheckpoint() (count, enough int) {
	var last history.Node
	for _, k := range r.checkpoints.Active() {
		if n := r.local.Graph.Get(k.Hash); n != nil {
			last.Pos = max(last.Pos, n.Pos)
		}
	}
	i, _ := slices.BinarySearchFunc(r.local.Graph.Log(), &last, history.ByPos)
	enough = r.cfg.CheckpointEvery
	if r.records != nil && enough == checkpointEvery {
		live, _, _ := r.records.Counts()
		// A checkpoint costs what its snapshot holds, so a vault with a long history has them further apart.
		enough = max(enough, live, r.records.Changes()/4)
	}
	return len(r.local.Graph.Log()) - i, enough
}

func (r *Replica) longEnough() bool {
	count, enough := r.sinceCheckpoint()
	return count > enough
}

// myTurn makes one device write a checkpoint that is due by size, and not each that passes the threshold
// while they are apart. It is the one that wrote last, once it has heard from the others and lacks nothing.
func (r *Replica) myTurn() bool {
	const overdue = 4 // A device that never hears from anyone must still bound its history.
	if count, enough := r.sinceCheckpoint(); count > overdue*enough {
		return r.local.Graph.Log()[len(r.local.Graph.Log())-1].Local
	}
	own := r.local.Graph.Chain(r.local.ID)
	if len(own) == 0 || !r.informed() || !r.heardSinceDue() {
		return false
	}
	mine := own[len(own)-1]
	return !r.peers.Any(func(p *Peer) bool {
		theirs := r.local.Graph.Chain(p.ID)
		if r.MustFetchFrom(p) || len(theirs) == 0 || r.peers.IsAbsent(p) {
			return r.expectsRevisionsOf(p)
		}
		// Clocks order only revisions that were written apart.
		last := theirs[len(theirs)-1]
		wroteAfterSeeing := last.Pos > mine.Pos && slices.Contains(last.Parents, mine.Ref)
		return wroteAfterSeeing || last.Pos > mine.Pos && cmp.Or(cmp.Compare(last.Time, mine.Time), last.Hash.Compare(mine.Hash)) > 0
	})
}

// heardSinceDue reports whether this device has read its mailboxes or heard from a peer since the history grew long
// enough. Word from before that says nothing of others that have gone offline too, and written as much.
func (r *Replica) heardSinceDue() bool {
	count, enough := r.sinceCheckpoint()
	if count <= enough || len(r.peers.All()) == 0 {
		return true
	}
	log := r.local.Graph.Log()
	due := min(log[len(log)-count+enough].Stored, r.local.Wall) // The clock may have been set back.
	return r.state.Looked >= due || r.peers.Any(func(p *Peer) bool { return p.Arrived >= due })
}

// WriteCheckpoint signs a snapshot of the records at the present frontier, if one is due and can be made.
func (r *Replica) WriteCheckpoint() {
	r.Hurry()
	r.writeCheckpoint(nil)
}

// mayWriteCheckpoint also settles on a key to write under, and returns the seals that the checkpoint will not wait for.
func (r *Replica) mayWriteCheckpoint() (overdue []*history.Node, may bool) {
	r.review()
	if r.writable() != nil || r.peers.Outdated() || !r.checkpointDue() || r.state.Restored != 0 || r.HandingOver() {
		return nil, false
	}
	overdue = r.lineage.OverdueSeals()
	if slices.ContainsFunc(r.chunks.Incomplete(), func(n *history.Node) bool { return r.waitsForChunksOf(n) && !slices.Contains(overdue, n) }) {
		return nil, false
	}
	if r.checkpoints.Holes().Digest != nil && !r.holesAreForGood() {
		return nil, false
	}
	if len(r.checkpoints.Provisional()) > 0 {
		return nil, false
	}
	if err := r.shareKeys(true); err != nil {
		r.tx.Fail(err)
		return nil, false
	}
	return overdue, true
}

// writeCheckpoint uses a draft that was made ahead, if there is one and it fits.
func (r *Replica) writeCheckpoint(ahead *draft) {
	overdue, may := r.mayWriteCheckpoint()
	if !may {
		return
	}
	state, err := r.Records()
	// How long is long enough depends on the number of records, which is known only now.
	found := r.findGivenUp()
	if r.owesGivenUp = found.any(); err != nil || !r.checkpointDue() {
		return
	}
	unread := r.unreadToLeaveOut()
	s := r.scopeWithoutParts(overdue, unread, found)
	switch {
	case s != nil:
	case len(overdue) > 0 || unread != nil:
		s = r.scopeWithout(overdue, unread, found)
	case found.any():
		s = r.scopeWith(found)
	default:
		s = &scope{frontier: r.local.Graph.Frontier(), replaying: replaying{state: state, unreadable: r.unreadable, old: r.old.merged}}
	}
	if s == nil || s.unreadable > 0 || s.state.Newer() || r.suspicionMayLift(s.old) {
		return
	}
	if r.checkpoints.MayRegain() {
		r.regainOldValues(s.state)
	}
	s.draft = ahead
	h, chunks := r.draftCheckpoint(s)
	if !makeFit(&h, chunks, r.cfg.MaxListed) {
		r.noteTooLarge()
		return
	}
	for _, id := range h.Chunks[:h.Op.Snapshot] {
		if r.chunks.Size(id) == 0 { // An index or a summary may be the same as one that has rotted.
			r.checkpoints.StoreChunk(id, chunks[id])
		}
	}
	r.state.Purge, r.owesGivenUp, r.owesOldValues = 0, false, false
	r.state.TooLarge = tooLarge{}
	hasOldValues := r.checkpoints.Holes().Digest == nil
	made := r.checkpoints.MadeFrom(slices.Concat(r.checkpoints.Active(), found.snapshots), s.forgotten)
	rev, err := r.write(r.asSelf(), h, nil)
	if r.tx.Fail(err); err == nil {
		k := r.checkpoints.Get(rev.Hash)
		k.Provenance, k.MadeUp, k.LeftUnread, k.HasOldValues = made, s.makesUp, unread != nil, hasOldValues
		r.noteRead(k)
		r.checkpoints.Save(k)
	}
	r.review()
}

// waitsForChunksOf reports whether a checkpoint is put off for an attachment that is on its way, so that whoever erases
// history on the strength of it can get every one from its author. That must end, since the sender may stay away. The
// checkpoint then names what is missing, and devices go on asking for it. A seal's chunks have its values.
func (r *Replica) waitsForChunksOf(n *history.Node) bool {
	patience := attachmentPatience
	if r.state.Purge != 0 {
		patience = peers.PurgePatience
	}
	return r.checkpoints.Awaited(n) && (n.Kind == format.Seal || r.local.Since(n.Stored) < patience)
}

// scope is what a new checkpoint is to stand for, and the records that this amounts to.
type scope struct {
	frontier []format.Ref
	replaying
	makesUp bool   // the records have edits that had been given up
	draft   *draft // nil unless one was made ahead
	// forgotten is set by draftCheckpoint.
	forgotten records.Forgotten
}

// draftCheckpoint returns a checkpoint's header, and the chunks of its snapshot that are new.
func (r *Replica) draftCheckpoint(s *scope) (format.Header, map[format.Hash][]byte) {
	op, frontier, state := new(format.Op), s.frontier, s.state
	h := format.Header{Kind: format.Checkpoint, Parents: frontier, Op: op}
	if slices.ContainsFunc(seals.Among(r.chunks.Incomplete()), func(n *history.Node) bool { return !r.chunks.HasAll(r.seals.ChunksOf(n).Essential) }) {
		state.MissSeal()
	}
	d := s.draft
	if d == nil || d.of != state || d.sealer.Key() != *r.writeKey {
		d = r.beginDraft(txn.AtOnce, state)
	}
	packed := d.packing.Finish()
	sealed := d.sealer.Seal(packed.Pieces)
	attachments, made := packed.Attachments, sealed.Made
	h.Chunks, op.Keys, s.forgotten = sealed.Chunks, sealed.Keys, packed.Forgotten
	addSummary(&h, made, s.old)
	slices.SortFunc(op.Keys, func(a, b format.KeyID) int { return bytes.Compare(a[:], b[:]) })
	spine := r.local.Graph.Spine(frontier, r.cfg.SpineSpan, func(history.Block, []byte) {})
	op.Snapshot, op.Spine, op.Keys = len(h.Chunks), len(spine), slices.Compact(op.Keys)
	h.Chunks = slices.Concat(h.Chunks, spine.Chunks(), attachments)
	op.NamesAll, op.Unawaited = true, bitsOf(attachments, r.checkpoints.ToLeaveUnawaited(packed))
	if op.KeepsAll = state.KeepsAll(); op.KeepsAll {
		op.Capped = r.checkpoints.CappedNow()
	}
	for _, t := range frontier {
		sig, _ := r.checkpoints.SignatureOf(t)
		op.Signatures = append(op.Signatures, sig)
	}
	op.Applied, op.Without, op.Unfinished = r.checkpoints.AppliedTips(frontier), r.checkpoints.DoingWithout(), r.partsUnder(frontier)
	op.Purges = r.checkpoints.PurgesToTell(packed.Forgotten)
	if s.makesUp && state.Lacks() == nil {
		op.Without = nil
	}
	if op.Without != nil {
		op.Lacks = runsOf(state.Lacks())
	}
	if _, _, held := state.Counts(); held > 0 {
		op.Salvaged = r.checkpoints.Holes().Digest != nil || slices.ContainsFunc(r.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return k.Op.Salvaged })
		op.Salvaged = op.Salvaged || s.old != nil && state.HoldsForGood(r.local.IsOld)
		// A settle may cover edits that its signer had given up.
		lackedMore := func(k *checkpoint.Checkpoint) bool { return !history.ContainsAll(op.Without, k.Op.Without) }
		op.Salvaged = op.Salvaged || s.makesUp || r.checkpoints.MayMakeUp() || slices.ContainsFunc(r.checkpoints.All(), lackedMore)
		// Nothing else shows a locked device a held copy either, if the snapshot arrives ahead of its hand-over.
		op.Salvaged = op.Salvaged || state.HoldsForGood(func(o records.Origin) bool { return !r.local.IsOld(o) })
	}
	for _, k := range r.checkpoints.All() {
		if k.Verdict == checkpoint.Refuted && r.local.Graph.Holds(k.Ref()) && !r.checkpoints.SupersededBy(r.checkpoints.Active(), k) {
			op.After = append(op.After, k.Hash)
		}
	}
	return h, made
}
