package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// A peer may say that it has something, and then stay away for good while it is still paired. Whatever holds up
// checkpoints until that has come must ask here, so that the wait ends. It is still fetched if it turns up.

// knownAbsent is IsAbsent for a caller that has not checked that this device is in touch. After a week off, all peers look absent.
func (r *Replica) knownAbsent(p *Peer) bool { return r.peers.IsAbsent(p) && r.informed() }

// expectsRevisionsOf is ExpectsActsOf for all revisions.
func (r *Replica) expectsRevisionsOf(p *Peer) bool { return r.MustFetchFrom(p) && !r.peers.IsAbsent(p) }

// NewSnapshotsFor returns the chunks that a peer will ask for once it has this device's latest checkpoint. They go
// with it unasked, since this device may be absent by then, and peers that are locked could write no other.
func (r *Replica) NewSnapshotsFor(p *Peer) (chunks []format.Hash) {
	held := map[format.Hash]bool{}
	for _, k := range r.checkpoints.All() {
		if slices.Contains(p.Stated.Uses, k.Hash.Short()) {
			for _, h := range k.SnapshotChunks() {
				held[h] = true
			}
		}
	}
	for _, k := range r.checkpoints.Active() {
		if n := r.local.Graph.Get(k.Hash); n != nil && n.Local && !k.Base && history.TopOf(p.Frontier, k.Author) < k.Seq {
			chunks = append(chunks, k.SnapshotChunks()...)
		}
	}
	return slices.DeleteFunc(chunks, func(h format.Hash) bool { return held[h] })
}
