package mail

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

// Stated returns, as mail from a peer, those of some revisions to which its statement leads by hashes. It has signed for
// them by that statement, whoever brought them. Of two with one hash the later is taken.
func (gt *Gate) Stated(from *peers.Peer, revisions []*format.Revision) *Mail {
	m := &Mail{Letter: new(format.Letter), Key: from.LinkDH, Sender: from.Member, pin: new(true)}
	unvisited := make(map[format.Hash]*format.Revision, len(revisions))
	for _, rev := range revisions {
		unvisited[rev.Hash] = rev
	}
	var visit func([]format.Ref)
	visit = func(refs []format.Ref) {
		for _, ref := range refs {
			if rev := unvisited[ref.Hash]; rev != nil && !gt.local.Graph.Holds(ref) {
				delete(unvisited, ref.Hash)
				visit(rev.Parents)
				m.ParsedRevisions = append(m.ParsedRevisions, rev)
			}
		}
	}
	visit(from.Frontier)
	return m
}
