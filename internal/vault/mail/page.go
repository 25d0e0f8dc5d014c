package mail

import (
	"errors"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

var errPage = errors.New("a page that is not the one offered")

// OpenPage turns a page that a peer has offered under an ID into mail from that peer. The offer came in
// the peer's envelope, and the ID binds the page to it. Vet and Take it like any other.
func (gt *Gate) OpenPage(from *peers.Peer, id format.Hash, page *format.Letter) (m *Mail, err error) {
	m = &Mail{Letter: &format.Letter{Acts: page.Acts, Revisions: page.Revisions, Pin: page.Pin}, Key: from.LinkDH, Sender: from.Member}
	// The ID cannot be checked against a later version, and the bytes may be another's than the peer's.
	if m.setAsideLater(); m.Later > max(from.Stated.HighestRead(), from.Wrote) {
		return nil, errPage
	}
	if m.ParsedActs, err = ParseRevisions(gt.local.Vault, m.Acts); err != nil {
		return nil, err
	}
	var hashes []format.Hash
	for _, s := range m.Revisions {
		if hash, mentioned := s.Mentioned(); mentioned {
			hashes = append(hashes, format.MentionID(hash))
			if m.Skipped = m.Skipped || !gt.trust.Holds(hash); !m.Skipped {
				m.ParsedRevisions = append(m.ParsedRevisions, gt.trust.Get(hash).Revision)
			}
			continue
		}
		rev, err := format.ParseRevision(gt.local.Vault, s)
		if err != nil {
			return nil, err
		}
		m.ParsedRevisions, hashes = append(m.ParsedRevisions, rev), append(hashes, rev.Hash)
	}
	if m.Skipped {
		m.ParsedRevisions = nil // It was made for a device that has more acts. The next pull lists those that are here.
	}
	// What this release cannot read has no hash here. The rest is still checked one by one.
	if m.Later == 0 && format.PageID(m.ParsedActs, hashes) != id {
		return nil, errPage
	}
	return m, nil
}
