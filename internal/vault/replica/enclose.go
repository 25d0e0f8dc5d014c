package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// Enclose puts acts and revisions in a letter, and signs for those of other authors.
func (r *Replica) Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter {
	hashes := make([]format.Hash, 0, len(acts)+len(nodes))
	foreign := false
	for _, a := range acts {
		letter.Acts, hashes = append(letter.Acts, a.Raw), append(hashes, a.Hash)
		foreign = foreign || a.Author != r.local.ID
	}
	for _, n := range nodes {
		letter.Revisions, hashes = append(letter.Revisions, r.trust.Signed(n)), append(hashes, n.Hash)
		foreign = foreign || n.Author != r.local.ID
	}
	if foreign {
		letter.Pin = new(r.link.Sign(format.PinHash(r.self.Vault, hashes)))
	}
	return letter
}
