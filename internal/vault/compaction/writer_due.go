package compaction

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// DefaultEvery is the least number of edits between checkpoints. A vault with
// more records than this waits for as many edits as it has records.
const DefaultEvery = 1000

// editedLast reports whether the newest revision is this device's edit. A command that ends a wait may be the only time
// that the device is unlocked, so it cannot wait to be in touch.
func (sw *Writer) editedLast() bool {
	log := sw.local.Graph.Log()
	return len(log) > 0 && log[len(log)-1].Local && log[len(log)-1].Kind == format.Edit
}

// MisjudgesWait reports whether a checkpoint would end the wait for a lost attachment, or begin it again for a held
// one that has come to apply.
func (sw *Writer) MisjudgesWait() bool {
	if !sw.contact.MissingHaveNoAuthor() {
		return false
	}
	held := sw.checkpoints.HeldByPeers()
	if len(held) == len(sw.chunks.Missing()) {
		return false
	}
	state, err := sw.replica.Records()
	if err != nil {
		return false
	}
	// A checkpoint also gives up a seal's pack, and may leave out edits that the records lack. Those need every peer's word.
	set := sw.checkpoints.SetOf(sw.checkpoints.Active()...)
	lacksPack := func(n *history.Node) bool {
		return !set.Has(n.Ref) && !sw.chunks.HasAll(sw.seals.ChunksOf(n).Essential)
	}
	parts, _ := sw.unfinished.Hidden()
	if (parts != nil || sw.current.Unreadable() > 0 || slices.ContainsFunc(trust.SealsAmong(sw.chunks.Incomplete()), lacksPack)) && !sw.contact.Outlook().Lost {
		return false
	}
	var awaited, unawaited []format.Hash
	for _, n := range sw.chunks.Incomplete() {
		switch {
		case set.Has(n.Ref):
		case n.Kind == format.Edit, n.Kind == format.Seal && !sw.peers.AwaitsSeal(n):
			awaited = append(awaited, n.Chunks...)
		case n.Kind == format.Seal:
			awaited = append(awaited, sw.seals.ChunksOf(n).Attachments...)
		}
	}
	for _, k := range sw.checkpoints.Active() {
		some, others := k.SplitAttachments()
		awaited, unawaited = append(awaited, some...), append(unawaited, others...)
	}
	counted := map[format.Hash]bool{}
	for _, h := range awaited {
		counted[h] = true
	}
	present := state.PresentAttachments()
	misjudged := func(h format.Hash) bool {
		_, needed := slices.BinarySearchFunc(present, h, format.Hash.Compare)
		return sw.chunks.Misses(h) && !sw.chunks.Has(h) && !held[h] && needed != counted[h]
	}
	return slices.ContainsFunc(awaited, misjudged) || slices.ContainsFunc(unawaited, misjudged)
}

// oldErasureDue reports whether a checkpoint is needed to erase what version 1 had purged. A device
// that may be about to hear of one waits, so that they do not all write it.
func (sw *Writer) oldErasureDue() bool {
	return sw.current.OldErasable() && sw.contact.Informed() && !sw.peers.Any(sw.contact.ExpectsRevisionsOf)
}

// mustJoin reports whether a purge may have crossed another checkpoint, whose snapshot then keeps the purged record
// on every disk until one supersedes both. One of their authors sees to that, and others only if it fails to.
func (sw *Writer) mustJoin() bool {
	if len(sw.checkpoints.Active()) < 2 || sw.current.Merged() && !sw.current.State().Crossed() {
		return false
	}
	first := slices.MinFunc(sw.checkpoints.Active(), func(a, b *checkpoint.Checkpoint) int { return a.Hash.Compare(b.Hash) })
	return first.Author == sw.local.ID || sw.local.Since(sw.checkpoints.Active()[len(sw.checkpoints.Active())-1].Stored) > peers.PurgePatience
}

// MustReviveAttachment reports whether the active checkpoints left out a held attachment which has
// come to apply, or which this device turns out to have.
func (sw *Writer) MustReviveAttachment() bool {
	stillHolds := len(sw.checkpoints.Active()) > 0 && sw.status.HeldCount() > 0
	if !stillHolds && !slices.ContainsFunc(sw.checkpoints.Active(), sw.checkpoints.HeldWhatNowApplies) {
		return false
	}
	state, err := sw.replica.Records()
	if err != nil {
		return false
	}
	attachments := state.AttachmentsWithout(func(h format.Hash) bool { return !sw.chunks.Has(h) })
	return len(checkpoint.UnnamedBy(attachments, sw.checkpoints.Active(), sw.local.Graph.Lacking(checkpoint.ParentsOf(sw.checkpoints.Active()), history.Proved))) > 0
}

// CheckpointDue reports whether this device should write a checkpoint, if it is unlocked.
func (sw *Writer) CheckpointDue() bool {
	return sw.local.Purge != 0 || sw.mustJoin() || sw.mustFinishPurge() || sw.basis.NeedsRepair() || sw.checkpoints.MayMakeUp() || sw.basis.OwesGivenUp() || sw.basis.OwesOldValues() || sw.oldErasureDue() || sw.MustReviveAttachment() ||
		sw.checkpoints.LeftOutUnexplained() || sw.current.HasReadLeftOut() || (sw.LongEnough() || sw.MisjudgesWait()) && sw.myTurn() || sw.editedLast() && sw.MisjudgesWait()
}

// sinceCheckpoint returns how many revisions have come since the last usable checkpoint, and how many call for another.
func (sw *Writer) sinceCheckpoint() (count, enough int) {
	var last history.Node
	for _, k := range sw.checkpoints.Active() {
		if n := sw.local.Graph.Get(k.Hash); n != nil {
			last.Pos = max(last.Pos, n.Pos)
		}
	}
	i, _ := slices.BinarySearchFunc(sw.local.Graph.Log(), &last, history.ByPos)
	enough = sw.local.CheckpointEvery
	if sw.current.State() != nil && enough == DefaultEvery {
		live, _, _ := sw.current.State().Counts()
		// A checkpoint costs what its snapshot holds, so a vault with a long history has them further apart.
		enough = max(enough, live, sw.current.State().Changes()/4)
	}
	return len(sw.local.Graph.Log()) - i, enough
}

// LongEnough reports whether the history since the last checkpoint calls for another.
func (sw *Writer) LongEnough() bool {
	count, enough := sw.sinceCheckpoint()
	return count > enough
}

// myTurn makes one device write a checkpoint that is due by size, and not each that passes the threshold
// while they are apart. It is the one that wrote last, once it has heard from the others and lacks nothing.
func (sw *Writer) myTurn() bool {
	const overdue = 4 // A device that never hears from anyone must still bound its history.
	if count, enough := sw.sinceCheckpoint(); count > overdue*enough {
		return sw.local.Graph.Log()[len(sw.local.Graph.Log())-1].Local
	}
	own := sw.local.Graph.Chain(sw.local.ID)
	if len(own) == 0 || !sw.contact.Informed() || !sw.HeardSinceDue() {
		return false
	}
	mine := own[len(own)-1]
	return !sw.peers.Any(func(p *peers.Peer) bool {
		theirs := sw.local.Graph.Chain(p.ID)
		if sw.contact.MustFetchFrom(p) || len(theirs) == 0 || sw.peers.IsAbsent(p) {
			return sw.contact.ExpectsRevisionsOf(p)
		}
		// Clocks order only revisions that were written apart.
		last := theirs[len(theirs)-1]
		wroteAfterSeeing := last.Pos > mine.Pos && slices.Contains(last.Parents, mine.Ref)
		return wroteAfterSeeing || last.Pos > mine.Pos && cmp.Or(cmp.Compare(last.Time, mine.Time), last.Hash.Compare(mine.Hash)) > 0
	})
}

// HeardSinceDue reports whether this device has read its mailboxes or heard from a peer since the history grew long
// enough. Word from before that says nothing of others that have gone offline too, and written as much.
func (sw *Writer) HeardSinceDue() bool {
	count, enough := sw.sinceCheckpoint()
	if count <= enough || len(sw.peers.All()) == 0 {
		return true
	}
	log := sw.local.Graph.Log()
	due := min(log[len(log)-count+enough].Stored, sw.local.Wall) // The clock may have been set back.
	return sw.local.Looked >= due || sw.peers.Any(func(p *peers.Peer) bool { return p.Arrived >= due })
}
