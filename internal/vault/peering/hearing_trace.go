package peering

import (
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

func TraceRefs(refs []format.Ref) []labhook.Ref {
	out := make([]labhook.Ref, len(refs))
	for i, r := range refs {
		out[i] = labhook.Ref{Author: r.Author, Seq: r.Seq, Hash: r.Hash}
	}
	return out
}

func (ls *Listener) traceExchange(p *peers.Peer, counter uint64, frontier []format.Ref) {
	ls.tx.Trace().Exchanges = append(ls.tx.Trace().Exchanges, labhook.Exchange{
		Peer: p.ID, Counter: counter, Theirs: TraceRefs(frontier), Ours: TraceRefs(ls.local.Graph.Frontier()),
	})
}
