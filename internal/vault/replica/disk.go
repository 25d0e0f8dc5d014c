package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

func (r *Replica) nextPos() uint64 {
	r.state.Pos++
	return r.state.Pos
}

// signed reads a whole stored revision.
func (r *Replica) signed(n *history.Node) format.Signed {
	if n.Kind.IsAct() {
		return r.acts[n.Hash].Raw
	}
	s := r.local.Header(n)
	s.Body = r.local.Body(n)
	return s
}
