package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
)

// acknowledger returns the test of whether a paired peer has signed that it holds a stored
// revision of one author's, attachments included.
func (r *Replica) acknowledger(author format.DeviceID) func(*history.Node) bool {
	type ack struct {
		peer  *Peer
		row   *format.Row
		cover history.Cover
		hole  uint64
	}
	var acks []ack
	for _, p := range r.peers.All() {
		if row := p.Stated.Row(author); row != nil && r.peers.Vouches(p) {
			acks = append(acks, ack{p, row, r.local.Graph.Cover(author, p.Frontier, history.Proved), r.highestHole(p, row)})
		}
	}
	return func(n *history.Node) bool {
		return slices.ContainsFunc(acks, func(a ack) bool {
			return a.cover.Has(n) && n.Seq > a.hole && !r.checkpoints.GivenUpOn(a.peer, n.Ref) && (len(n.Chunks) == 0 || !r.mayLackChunks(a.peer, a.row, n))
		})
	}
}

// highestHole returns the highest number in a row of a peer's of which it may have less than this device. Besides the holes
// that it knows of, it will have some if it rests on a checkpoint that is void or false, and has yet to hear so.
// This device's own edits are never let off, since the owner saved them here.
func (r *Replica) highestHole(p *Peer, row *format.Row) uint64 {
	highest := row.Hole
	if row.Device != r.local.ID && r.checkpoints.SharesHoles(p) {
		highest = 0
	}
	for _, k := range r.checkpoints.BasesOf(p) {
		// A locked peer goes on using a false checkpoint beside its replacement, but that leaves it no holes.
		if slices.Contains(r.checkpoints.Usable(), k) || !slices.Contains(p.Stated.Uses, k.Hash.Short()) || r.checkpoints.StartsFrom(p, k) {
			continue
		}
		if k.Verdict == checkpoint.Refuted || !r.checkpointApplies(k, r.checkpoints.Applier()) {
			highest = max(highest, history.TopOf(k.Parents, row.Device))
		}
	}
	return highest
}

// One rule says whether a peer has the attachments of the edits that it holds. Ahead of the gaps in its statement it
// has them. Behind a gap, which may never close, it has those that are held here if it is supplied (wants.go).

// mayLackChunks reports whether a peer that holds an edit may lack its attachments.
func (r *Replica) mayLackChunks(p *Peer, row *format.Row, n *history.Node) bool {
	if n.Kind == format.Edit && len(r.stillNeeded(n)) == 0 {
		return false
	}
	if r.mayHaveSkipped(p, n) {
		return true
	}
	// An edit whose attachment is not here either is no safer on this device than on the peer. If it is this device's own,
	// the owner is told of the loss until he ends the wait.
	foreign := !n.Local && n.Author != r.local.ID || n.Original != nil
	hasAsMuch := p.IsSupplied() && (!r.checkpoints.AwaitsAnyOf(n.Chunks) || foreign)
	return !hasAsMuch && r.checkpoints.BehindGap(p, row, n)
}

// vouchingTips returns the tips of the peers whose word counts for an author's erased edits.
func (r *Replica) vouchingTips(author format.DeviceID, pass func(*Peer) bool) (tips []format.Ref) {
	for _, p := range r.peers.All() {
		if row := p.Stated.Row(author); row != nil && r.highestHole(p, row) == 0 && r.peers.Vouches(p) && pass(p) {
			tips = append(tips, history.Of(p.Frontier, author)...)
		}
	}
	return tips
}

// erasedAlone counts an author's edits that are not stored whole, and that no paired peer is known to hold.
func (r *Replica) erasedAlone(author format.DeviceID) int {
	if r.local.Graph.Floor(author) == 0 {
		return 0
	}
	outside := func(tips []format.Ref) int {
		count := r.local.Graph.EditsOutside(author, tips)
		for _, n := range r.local.Graph.Outside(author, tips, history.Proved) {
			if n.Kind == format.Edit {
				count--
			}
		}
		return count
	}
	if count := outside(r.vouchingTips(author, func(*Peer) bool { return true })); count > 0 {
		return count
	}
	// Which of them had attachments is no longer known.
	return min(outside(r.tipsWithChunks(author)), 1)
}

// tipsWithChunks is vouchingTips for the peers that also have the attachments.
func (r *Replica) tipsWithChunks(author format.DeviceID) []format.Ref {
	return r.vouchingTips(author, func(p *Peer) bool { return r.hasErasedChunks(p, author) })
}

// hasErasedChunks reports whether a peer is known to lack no attachment that this device holds
// for an author's edit which it has erased.
func (r *Replica) hasErasedChunks(p *Peer, author format.DeviceID) bool {
	if r.mayHaveSkippedErased(p) {
		return false
	}
	row := p.Stated.Row(author)
	behindGap := p.LacksBaseChunks() || row != nil && row.Gap != 0 && row.Gap <= r.local.Graph.Floor(author)
	return !behindGap || p.IsSupplied()
}

// LocalOnly counts the edits, whoever wrote them, that no paired peer is known to hold.
func (r *Replica) LocalOnly() int {
	count := r.toHandOver() + r.oldLocalOnly()
	if r.HoldsLastCopies() || r.checkpoints.AloneWithMadeUp() {
		count++
	}
	for _, author := range r.local.Graph.Authors() {
		count += r.localOnlyBy(author)
	}
	return count
}

func (r *Replica) localOnlyBy(author format.DeviceID) int {
	count, acknowledged := r.erasedAlone(author), r.acknowledger(author)
	for _, n := range r.local.Graph.Chain(author) {
		if n.Kind == format.Edit && !acknowledged(n) {
			count++
		}
	}
	return count
}

// Unchecked is how many of LocalOnly are by peers whose word cannot be checked yet.
func (r *Replica) Unchecked() (count int) {
	for _, p := range r.peers.All() {
		if r.peers.AwaitsTipOf(p.ID) {
			count += r.localOnlyBy(p.ID)
		}
	}
	return count
}

// Synced reports whether a paired peer has signed that it holds an edit,
// with the revisions saved together with it.
func (r *Replica) Synced(edit format.Hash) bool {
	n := r.local.Graph.Get(edit)
	if n == nil {
		return r.erasedAndSynced(edit) || r.oldSynced(edit)
	}
	chain, acknowledged := r.local.Graph.Chain(n.Author), r.acknowledger(n.Author)
	i, _ := slices.BinarySearchFunc(chain, n, func(a, b *history.Node) int { return a.Compare(b.Ref) })
	for ; i >= 0 && chain[i].Kind == format.Edit && chain[i].Time == n.Time; i-- {
		if !acknowledged(chain[i]) {
			return false
		}
	}
	return n.Kind == format.Edit
}

// erasedAndSynced looks for an edit among the links that peers vouch for.
func (r *Replica) erasedAndSynced(edit format.Hash) bool {
	if r.checkpoints.SpineHasRot() {
		return false // Each read of a record asks, and must not fail the step.
	}
	if _, isHole := r.checkpoints.Holes().Edits[edit]; isHole && r.peers.Any(r.checkpoints.SharesHoles) {
		return false
	}
	for _, author := range r.local.Graph.Authors() {
		if r.local.Graph.Floor(author) == 0 {
			continue
		}
		if l, ok := r.local.Graph.Find(author, edit); ok {
			return l.Imprint.Kind() == format.Edit && r.local.Graph.Under(r.tipsWithChunks(author)).Has(l.Ref)
		}
	}
	return false
}
