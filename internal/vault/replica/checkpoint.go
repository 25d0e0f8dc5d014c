package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
)

// offered reports whether a checkpoint is a base of some peer's, or of a twin's.
func (r *Replica) offered(h format.Hash) bool {
	if twin := r.Twin(); twin != nil && slices.Contains(twin.Stated.Bases, h.Short()) {
		return true
	}
	return r.peers.Any(func(p *Peer) bool { return slices.Contains(p.Stated.Bases, h.Short()) })
}

// digestsOf names checkpoints for a statement, which has room only for the newest.
func digestsOf(checkpoints []*checkpoint.Checkpoint) (digests []format.Digest) {
	for _, k := range checkpoints[max(len(checkpoints)-format.MaxBases, 0):] {
		digests = append(digests, k.Hash.Short())
	}
	slices.SortFunc(digests, func(a, b format.Digest) int { return slices.Compare(a[:], b[:]) })
	return digests
}

func (r *Replica) storeCheckpoint(rev *format.Revision) *checkpoint.Checkpoint {
	return r.checkpoints.Add(rev, r.nextPos(), r.state.Age)
}

// rebuildGraph follows a change of bases, and keeps the given nodes.
func (r *Replica) rebuildGraph(nodes []*history.Node) {
	r.local.Graph = r.checkpoints.EmptyGraph()
	for _, n := range nodes {
		r.tx.Fail(r.local.Graph.Add(n))
	}
	r.local.SpareNeeded()
	r.changes++
	r.aside.outdate()
	r.cfg.Observer.Rebased()
}
