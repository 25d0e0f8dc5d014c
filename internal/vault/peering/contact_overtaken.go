package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
)

// Of a peer's statements, only that with the highest counter counts. But if its folder has been copied, that speaks for one copy,
// and a lower one may be the only sign of the other's edits. So the peer's own tips in it are remembered until they come.

// maxOvertaken bounds those tips. The latest are kept.
const maxOvertaken = 8

// noteOvertaken takes a statement that does not count, or no longer does. It reports whether there is something new to save.
func (ct *Contact) noteOvertaken(p *peers.Peer, s *format.SignedStatement) bool {
	p.DropOvertaken(ct.mayHold)
	row := s.Row(p.ID)
	if row == nil || s.Outdated() || s.Counter <= p.Disowned {
		return false
	}
	known := func(t format.Ref) bool { return ct.mayHold(t) || slices.Contains(p.Overtaken, t) }
	tips := slices.DeleteFunc(format.TipsOf([]format.Row{*row}), known)
	if len(tips) == 0 || s != p.Stated && !s.SignedBy(p.Identity) {
		return false
	}
	if ct.AwaitsOvertaken(p) {
		tips = append(p.Overtaken, tips...)
	}
	ct.peers.SetOvertaken(p, tips[max(len(tips)-maxOvertaken, 0):], s.Counter)
	return true
}

// AwaitsOvertaken reports whether such a tip may still come. A restore can lose one for good, so the wait ends
// when the peer disowns those statements, or a deposit would have expired.
func (ct *Contact) AwaitsOvertaken(p *peers.Peer) bool {
	return slices.ContainsFunc(p.Overtaken, func(t format.Ref) bool { return !ct.mayHold(t) }) && ct.local.Since(p.OvertakenAt) <= wire.Retention
}

func (ct *Contact) mayHold(t format.Ref) bool {
	return ct.checkpoints.LiesInRot(t) || ct.local.Graph.Holds(t)
}
