package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// Acks reads the acknowledgements in peers' statements.
type Acks struct {
	*shared

	state *StoredSeal
	// counts says whose word is taken.
	counts func(*peers.Peer) bool
}

// StoredSeal is this package's share of the stored state.
type StoredSeal struct {
	// OwnSeal is the seal with which the store was upgraded. OldEdits counts the edits in it that a peer must acknowledge.
	OwnSeal  *format.Ref `cbor:"60,keyasint,omitempty"`
	OldEdits int         `cbor:"61,keyasint,omitempty"`
}

// acknowledger returns the test of whether a paired peer has signed that it holds a stored
// revision of one author's, attachments included.
func (ak *Acks) acknowledger(author format.DeviceID) func(*history.Node) bool {
	type ack struct {
		peer  *peers.Peer
		row   *format.Row
		cover history.Cover
		hole  uint64
	}
	var acks []ack
	for _, p := range ak.peers.All() {
		if row, frontier := p.Stated.Row(author), ak.peers.Acknowledged(p); row != nil && frontier != nil && ak.counts(p) {
			acks = append(acks, ack{p, row, ak.local.Graph.Cover(author, frontier, history.Proved), ak.highestHole(p, row)})
		}
	}
	// Beside an absent device nothing is erased, so this is asked of a long history many times in each round.
	var plain uint64
	if !slices.ContainsFunc(ak.checkpoints.Usable(), func(k *checkpoint.Checkpoint) bool { return len(k.Op.Lacks) > 0 }) {
		for _, a := range acks {
			if a.hole == 0 {
				plain = max(plain, a.cover.Prefix())
			}
		}
	}
	return func(n *history.Node) bool {
		return n.Seq <= plain && len(n.Chunks) == 0 || slices.ContainsFunc(acks, func(a ack) bool {
			return a.cover.Has(n) && n.Seq > a.hole && !ak.checkpoints.GivenUpOn(a.peer, n.Ref) && (len(n.Chunks) == 0 || !ak.MayLackChunks(a.peer, a.row, n))
		})
	}
}

// highestHole returns the highest number in a row of a peer's of which it may have less than this device. Besides the holes
// that it knows of, it will have some if it rests on a checkpoint that is void or false, and has yet to hear so.
// This device's own edits are never let off, since the owner saved them here.
func (ak *Acks) highestHole(p *peers.Peer, row *format.Row) uint64 {
	highest := row.Hole
	if row.Device != ak.local.ID && ak.checkpoints.SharesHoles(p) {
		highest = 0
	}
	for _, k := range ak.checkpoints.BasesOf(p) {
		// A locked peer goes on using a false checkpoint beside its replacement, but that leaves it no holes.
		if slices.Contains(ak.checkpoints.Usable(), k) || !slices.Contains(p.Stated.Uses, k.Hash.Short()) || ak.checkpoints.StartsFrom(p, k) {
			continue
		}
		if k.Verdict == checkpoint.Refuted || !ak.basis.Applies(k, ak.checkpoints.Applier()) {
			highest = max(highest, history.TopOf(k.Parents, row.Device))
		}
	}
	return highest
}

// One rule says whether a peer has the attachments of the edits that it holds. Ahead of the gaps in its statement it
// has them. Behind a gap, which may never close, it has those that are held here if it is supplied (letters.TakeWants).

// MayLackChunks reports whether a peer that holds an edit may lack its attachments.
func (ak *Acks) MayLackChunks(p *peers.Peer, row *format.Row, n *history.Node) bool {
	if n.Kind == format.Edit && len(ak.StillNeeded(n)) == 0 {
		return false
	}
	if ak.mayHaveSkipped(p, n) {
		return true
	}
	// An edit whose attachment is not here either is no safer on this device than on the peer. If it is this device's own,
	// the owner is told of the loss until he ends the wait.
	foreign := !n.Local && n.Author != ak.local.ID || n.Original != nil
	hasAsMuch := p.IsSupplied() && (!ak.checkpoints.AwaitsAnyOf(n.Chunks) || foreign)
	return !hasAsMuch && ak.checkpoints.BehindGap(p, row, n)
}

// vouchingTips returns the tips of the peers whose word counts for an author's erased edits.
func (ak *Acks) vouchingTips(author format.DeviceID, pass func(*peers.Peer) bool) (tips []format.Ref) {
	for _, p := range ak.peers.All() {
		if row := p.Stated.Row(author); row != nil && ak.highestHole(p, row) == 0 && ak.counts(p) && pass(p) {
			tips = append(tips, history.Of(ak.peers.Acknowledged(p), author)...)
		}
	}
	return tips
}

// erasedAlone counts an author's edits that are not stored whole, and that no paired peer is known to hold.
func (ak *Acks) erasedAlone(author format.DeviceID) int {
	if ak.local.Graph.Floor(author) == 0 {
		return 0
	}
	outside := func(tips []format.Ref) int {
		count := ak.local.Graph.EditsOutside(author, tips)
		for _, n := range ak.local.Graph.Outside(author, tips, history.Proved) {
			if n.Kind == format.Edit {
				count--
			}
		}
		return count
	}
	if count := outside(ak.vouchingTips(author, func(*peers.Peer) bool { return true })); count > 0 {
		return count
	}
	// Which of them had attachments is no longer known.
	return min(outside(ak.tipsWithChunks(author)), 1)
}

// tipsWithChunks is vouchingTips for the peers that also have the attachments.
func (ak *Acks) tipsWithChunks(author format.DeviceID) []format.Ref {
	return ak.vouchingTips(author, func(p *peers.Peer) bool { return ak.hasErasedChunks(p, author) })
}

// hasErasedChunks reports whether a peer is known to lack no attachment that this device holds
// for an author's edit which it has erased.
func (ak *Acks) hasErasedChunks(p *peers.Peer, author format.DeviceID) bool {
	if ak.mayHaveSkippedErased(p) {
		return false
	}
	row := p.Stated.Row(author)
	behindGap := p.LacksBaseChunks() || row != nil && row.Gap != 0 && row.Gap <= ak.local.Graph.Floor(author)
	return !behindGap || p.IsSupplied()
}

// LocalOnly counts the edits, whoever wrote them, that no paired peer is known to hold.
func (ak *Acks) LocalOnly() int {
	count := ak.carried.ToHandOver() + ak.oldLocalOnly()
	if ak.basis.HoldsLastCopies() || ak.checkpoints.AloneWithMadeUp() {
		count++
	}
	for _, author := range ak.local.Graph.Authors() {
		count += ak.localOnlyBy(author)
	}
	return count
}

func (ak *Acks) localOnlyBy(author format.DeviceID) int {
	count, acknowledged := ak.erasedAlone(author), ak.acknowledger(author)
	for _, n := range ak.local.Graph.Chain(author) {
		if n.Kind == format.Edit && !acknowledged(n) {
			count++
		}
	}
	return count
}

// Unchecked is how many of LocalOnly are by peers whose word cannot be checked yet.
func (ak *Acks) Unchecked() (count int) {
	for _, p := range ak.peers.All() {
		if ak.peers.AwaitsTipOf(p.ID) {
			count += ak.localOnlyBy(p.ID)
		}
	}
	return count
}

// Synced reports whether a paired peer has signed that it holds an edit,
// with the revisions saved together with it.
func (ak *Acks) Synced(edit format.Hash) bool {
	n := ak.local.Graph.Get(edit)
	if n == nil {
		return ak.erasedAndSynced(edit) || ak.oldSynced(edit)
	}
	chain, acknowledged := ak.local.Graph.Chain(n.Author), ak.acknowledger(n.Author)
	i, _ := slices.BinarySearchFunc(chain, n, func(a, b *history.Node) int { return a.Compare(b.Ref) })
	for ; i >= 0 && chain[i].Kind == format.Edit && chain[i].Time == n.Time; i-- {
		if !acknowledged(chain[i]) {
			return false
		}
	}
	return n.Kind == format.Edit
}

// erasedAndSynced looks for an edit among the links that peers vouch for.
func (ak *Acks) erasedAndSynced(edit format.Hash) bool {
	if ak.checkpoints.SpineHasRot() {
		return false // Each read of a record asks, and must not fail the step.
	}
	if _, isHole := ak.checkpoints.Holes().Edits[edit]; isHole && ak.peers.Any(ak.checkpoints.SharesHoles) {
		return false
	}
	for _, author := range ak.local.Graph.Authors() {
		if ak.local.Graph.Floor(author) == 0 {
			continue
		}
		if l, ok := ak.local.Graph.Find(author, edit); ok {
			return l.Imprint.Kind() == format.Edit && ak.local.Graph.Under(ak.tipsWithChunks(author)).Has(l.Ref)
		}
	}
	return false
}
