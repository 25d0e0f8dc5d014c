package replica

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/content/chunks"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// Chunks returns what the device holds and lacks of attachments and snapshots.
func (r *Replica) Chunks() chunks.View { return r.chunks }

// LoadPartials reads the items that were part-way when the device stopped. Call it once.
func (r *Replica) LoadPartials() *chunks.Partials { return chunks.LoadPartials(r.tx) }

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
		if r.chunks.Misses(h) && len(data) <= format.MaxChunk && r.stock.TakeRoom(h, len(data)) {
			if r.checkpoints.StoreChunk(h, data); r.seals.InSeal(h) {
				r.sealsChanged()
			}
			if !r.tx.Has(txn.Checkpoints) && r.stock.InSnapshot(h) {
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

// Chunk returns a stored chunk.
func (r *Replica) Chunk(h format.Hash) ([]byte, error) {
	if !r.chunks.Stores(h) {
		return nil, fmt.Errorf("%w: part of the attachment has not reached this device yet", records.ErrNotFound)
	}
	data := r.chunkIfSound(h)
	return data, cmp.Or(r.tx.Err(), r.chunks.RotIn(h))
}

// ChunkSize returns the length of ChunkData, or 0.
func (r *Replica) ChunkSize(h format.Hash) int {
	if r.stock.GivesWhole(h) {
		return len(r.ChunkData(h))
	}
	return r.chunks.Size(h)
}

// ChunkData returns what a peer wants, which this device must hold, or nil if that turns out to have rotted.
func (r *Replica) ChunkData(h format.Hash) []byte {
	switch k := r.checkpoints.Get(h); {
	case r.editions.Packed(h) != nil:
		return r.editions.Packed(h)
	case !r.stock.GivesWhole(h):
		return r.chunkIfSound(h)
	case k != nil:
		return format.Encode(&k.Raw)
	}
	return format.Encode(r.trust.Signed(r.local.Graph.Get(h)))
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
