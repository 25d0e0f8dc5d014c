package replica

import (
	"errors"

	"keystead.example/keystead/internal/proto/format"
)

var errPage = errors.New("a page that is not the one offered")

// OpenPage turns a page that a peer has offered under an ID into mail from that peer. The offer came in
// the peer's envelope, and the ID binds the page to it. Vet and Take it like any other.
func (r *Replica) OpenPage(from *Peer, id format.Hash, page *format.Letter) (m *Mail, err error) {
	m = &Mail{Letter: &format.Letter{Acts: page.Acts, Revisions: page.Revisions, Pin: page.Pin}, Key: from.LinkDH, Sender: from.Member}
	// The ID cannot be checked against a later version, and the bytes may be another's than the peer's.
	if m.setAsideLater(); m.later > max(from.Stated.Reads, from.Wrote) {
		return nil, errPage
	}
	if m.acts, err = parseRevisions(r.self.Vault, m.Acts); err != nil {
		return nil, err
	}
	var hashes []format.Hash
	for _, s := range m.Revisions {
		if hash, mentioned := s.Mentioned(); mentioned {
			hashes = append(hashes, format.MentionID(hash))
			if m.Skipped = m.Skipped || !r.trust.Holds(hash); !m.Skipped {
				m.revisions = append(m.revisions, r.trust.Get(hash).Revision)
			}
			continue
		}
		rev, err := format.ParseRevision(r.self.Vault, s)
		if err != nil {
			return nil, err
		}
		m.revisions, hashes = append(m.revisions, rev), append(hashes, rev.Hash)
	}
	if m.Skipped {
		m.revisions = nil // It was made for a device that has more acts. The next pull lists those that are here.
	}
	// What this release cannot read has no hash here. The rest is still checked one by one.
	if m.later == 0 && format.PageID(m.acts, hashes) != id {
		return nil, errPage
	}
	return m, nil
}

// Enclosed returns the revisions of a letter, which are not yet checked.
func (m *Mail) Enclosed() []*format.Revision { return m.revisions }

// Now returns the time of day as of the last Tick.
func (r *Replica) Now() int64 { return r.local.Wall }

// MissesChunk reports whether a chunk is one that this device waits for.
func (r *Replica) MissesChunk(id format.Hash) bool { return r.chunks.Misses(id) }

// TakeChunk stores a chunk that this device waits for, and reports whether the data was that chunk.
func (r *Replica) TakeChunk(id format.Hash, data []byte) bool {
	r.takeChunks(&Mail{Letter: &format.Letter{Chunks: [][]byte{data}}})
	return r.HoldsChunk(id)
}

// TakeChunks stores those of some chunks that are missing, and reports whether there were any.
func (r *Replica) TakeChunks(chunks [][]byte) bool {
	m := &Mail{Letter: &format.Letter{Chunks: chunks}}
	r.takeChunks(m)
	return m.Progress
}
