package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// acknowledged reports whether a paired peer has signed that it holds n, attachments included.
func (r *Replica) acknowledged(n *history.Node) bool { return r.acknowledger(n.Author)(n) }

func (r *Replica) acknowledger(author format.DeviceID) func(*history.Node) bool {
	type ack struct {
		cover history.Cover
		gap   uint64
		bases []*act
		// partial says that it lacks chunks under its floor, which may be those of any edit there.
		partial bool
	}
	var acks []ack
	for _, p := range r.peers {
		row := p.Stated.Row(author)
		if row == nil || p.Stated.Restored {
			continue
		}
		// A peer's tips do not vouch for what its bases have swallowed.
		bases := r.basesOf(p)
		unknown := func(t format.Ref) bool { return t.Author == author && !r.graph.Holds(t) }
		if len(bases) == len(p.Stated.Bases) || !r.graph.Branched(author) && !slices.ContainsFunc(p.Frontier, unknown) {
			acks = append(acks, ack{r.graph.Cover(author, p.Frontier, history.Proved), row.Gap, bases, p.lacksBaseChunks()})
		}
	}
	return func(n *history.Node) bool {
		return slices.ContainsFunc(acks, func(a ack) bool {
			erased := func(k *act) bool { return k.set().Has(n.Ref) }
			lacksChunks := a.gap != 0 && n.Seq >= a.gap || a.partial && (len(a.bases) == 0 || slices.ContainsFunc(a.bases, erased))
			return a.cover.Has(n) && (len(n.Chunks) == 0 || !lacksChunks) && !r.swallowed(a.bases, n.Ref)
		})
	}
}

// erasedAlone counts an author's erased revisions that no paired peer has reached.
func (r *Replica) erasedAlone(author format.DeviceID) int {
	count := r.graph.Erased(author, nil)
	if count == 0 {
		return 0
	}
	for _, p := range r.peers {
		if p.Stated.Restored {
			continue
		}
		lacks := r.graph.Erased(author, p.Frontier)
		unproved := func(t format.Ref) bool { return !r.leadsTo(p.Frontier, t) || r.swallowed(r.basesOf(p), t) }
		if slices.ContainsFunc(r.graph.ErasedTips(author), unproved) || author == r.id && r.lacksErasedChunks(p) {
			lacks = max(lacks, 1)
		}
		count = min(count, lacks)
	}
	return count
}

// lacksErasedChunks reports whether a peer may lack an attachment that this device holds
// for an edit which it has erased.
func (r *Replica) lacksErasedChunks(p *Peer) bool {
	row := p.Stated.Row(r.id)
	gap := p.lacksBaseChunks() || row != nil && row.Gap != 0 && row.Gap <= r.graph.Floor(r.id)
	// Where chunks are missing here too, only what the peer asks for tells them apart.
	return gap && (!r.lacksBaseChunks() || p.Sated < p.News)
}

// LocalOnly counts the edits that no paired peer is known to hold. Besides this
// device's own, those are the edits of devices that are no longer paired.
func (r *Replica) LocalOnly() int {
	count := r.toHandOver()
	for _, author := range r.graph.Authors() {
		if r.peer(author) != nil {
			continue
		}
		erased := r.erasedAlone(author)
		if erased > 0 && erased == r.graph.Erased(author, nil) {
			erased = max(erased-r.state.Upkeep[author], 1)
		}
		count += erased
		acknowledged := r.acknowledger(author)
		for _, n := range r.graph.Chain(author) {
			if n.Kind == format.Edit && !acknowledged(n) {
				count++
			}
		}
	}
	return count
}

// Synced reports whether a paired peer has signed that it holds an edit saved on
// this device, with the revisions saved together with it.
func (r *Replica) Synced(edit format.Hash) bool {
	n := r.graph.Get(edit)
	if n == nil {
		// It has been erased, and may live on only in an edit that wrote it again.
		carrier := func(n *history.Node) bool {
			return n.Kind == format.Edit && n.Pos <= r.state.Reissued && !r.acknowledged(n)
		}
		return r.graph.Floor(r.id) > 0 && r.erasedAlone(r.id) == 0 && r.state.Restored == 0 &&
			r.toHandOver() == 0 && !slices.ContainsFunc(r.graph.Chain(r.id), carrier) && r.mayHaveErased(edit)
	}
	chain := r.graph.Chain(n.Author)
	i, _ := slices.BinarySearchFunc(chain, n, history.ByPos)
	for ; i >= 0 && chain[i].Kind == format.Edit && chain[i].Time == n.Time; i-- {
		if !r.acknowledged(chain[i]) {
			return false
		}
	}
	return i < 0 || chain[i] != n
}
