package replica

import (
	"slices"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

func traceRefs(refs []format.Ref) []labhook.Ref {
	out := make([]labhook.Ref, len(refs))
	for i, r := range refs {
		out[i] = labhook.Ref{Author: r.Author, Seq: r.Seq, Hash: r.Hash}
	}
	return out
}

func traceNode(n *history.Node) labhook.Stored {
	return labhook.Stored{
		Ref:  labhook.Ref{Author: n.Author, Seq: n.Seq, Hash: n.Hash},
		Kind: n.Kind.String(), Parents: traceRefs(n.Parents), Chunks: n.Chunks, Size: n.Size,
	}
}

// Contents describes all that the device holds.
func (r *Replica) Contents() labhook.Commit {
	all := labhook.Commit{Frontier: traceRefs(r.local.Graph.Frontier())}
	for _, n := range r.local.Graph.Log() {
		all.Revisions = append(all.Revisions, traceNode(n))
	}
	for h := range r.chunks.Known() {
		if r.HoldsChunk(h) {
			all.Chunks = append(all.Chunks, h)
		}
	}
	slices.SortFunc(all.Chunks, format.Hash.Compare)
	return all
}

func (r *Replica) traceExchange(p *Peer, counter uint64, frontier []format.Ref) {
	r.tx.Trace().Exchanges = append(r.tx.Trace().Exchanges, labhook.Exchange{
		Peer: p.ID, Counter: counter, Theirs: traceRefs(frontier), Ours: traceRefs(r.local.Graph.Frontier()),
	})
}
