package replica

import (
	"slices"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peering/hearing"
)

func traceNode(n *history.Node) labhook.Stored {
	return labhook.Stored{
		Ref:  labhook.Ref{Author: n.Author, Seq: n.Seq, Hash: n.Hash},
		Kind: n.Kind.String(), Parents: hearing.TraceRefs(n.Parents), Chunks: n.Chunks, Size: n.Size,
	}
}

// Contents describes all that the device holds.
func (r *Replica) Contents() labhook.Commit {
	all := labhook.Commit{Frontier: hearing.TraceRefs(r.local.Graph.Frontier())}
	for _, n := range r.local.Graph.Log() {
		all.Revisions = append(all.Revisions, traceNode(n))
	}
	for h := range r.chunks.Known() {
		if r.stock.HoldsChunk(h) {
			all.Chunks = append(all.Chunks, h)
		}
	}
	slices.SortFunc(all.Chunks, format.Hash.Compare)
	return all
}
