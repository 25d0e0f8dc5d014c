package status

import (
	"slices"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peering"
)

// TraceNode describes a stored revision to the lab.
func TraceNode(n *history.Node) labhook.Stored {
	return labhook.Stored{
		Ref:  labhook.Ref{Author: n.Author, Seq: n.Seq, Hash: n.Hash},
		Kind: n.Kind.String(), Parents: peering.TraceRefs(n.Parents), Chunks: n.Chunks, Size: n.Size,
	}
}

// Contents describes all that the device holds to the lab.
func (rp *Reporter) Contents() labhook.Commit {
	all := labhook.Commit{Frontier: peering.TraceRefs(rp.local.Graph.Frontier())}
	for _, n := range rp.local.Graph.Log() {
		all.Revisions = append(all.Revisions, TraceNode(n))
	}
	for h := range rp.local.Chunks.Known() {
		if rp.wanted.HoldsChunk(h) {
			all.Chunks = append(all.Chunks, h)
		}
	}
	slices.SortFunc(all.Chunks, format.Hash.Compare)
	return all
}
