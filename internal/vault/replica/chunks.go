package replica

import (
	"crypto/sha256"
	"errors"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/txn"
)

// takeChunks stores those chunks of a letter that a stored revision names.
func (r *Replica) takeChunks(m *Mail) {
	stored := false
	for _, data := range m.Chunks {
		if r.fillHole(m, data) || r.takePackedEdition(m, data) {
			stored = true
			continue
		}
		if len(data) == 0 || len(data) > format.MaxRevision {
			m.Refuse(errors.New("a chunk of impossible size"))
			continue
		}
		h := sha256.Sum256(data)
		if r.chunks.Misses(h) && len(data) <= format.MaxChunk && r.wanted.TakeRoom(h, len(data)) {
			if r.checkpoints.StoreChunk(h, data); r.seals.InSeal(h) {
				r.sealsChanged()
			}
			if !r.tx.Has(txn.Checkpoints) && r.wanted.InSnapshot(h) {
				r.tx.Mark(txn.Checkpoints)
			}
			stored = true
		}
	}
	if stored {
		r.chunks.DropCompleted()
		m.Progress = true
		r.tx.Mark(txn.Upkeep | txn.Records)
		r.advanced()
	}
}

// fillHole stores a revision that has come in place of a chunk, and reports whether it was wanted.
func (r *Replica) fillHole(m *Mail, data []byte) bool {
	var signed format.Signed
	if r.checkpoints.Holes().Wanted == nil || format.Decode(data, &signed) != nil {
		return false
	}
	rev, err := format.ParseRevision(r.self.Vault, signed)
	if err != nil || !r.local.Graph.Holds(rev.Ref()) || !r.checkpoints.IsHole(rev) {
		return false
	}
	// Its hash is in the history already, so it needs nobody to vouch for it.
	if err = r.gate.Authentic(r.trust.Roster(), rev); err == nil && !rev.Whole() {
		err = mail.ErrBody
	}
	if err == nil {
		err = r.attach(rev, false)
	}
	if err != nil {
		m.Refuse(err)
	}
	return err == nil
}

// TakeChunks stores those of some chunks that are missing and have room, as if a peer had sent them, and reports whether there were any.
func (r *Replica) TakeChunks(chunks ...[]byte) bool {
	m := &Mail{Letter: &format.Letter{Chunks: chunks}}
	r.takeChunks(m)
	return m.Progress
}
