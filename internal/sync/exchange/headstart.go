package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/replica"
)

// HeadStart seals for a newcomer all that it lacks but attachments, to be read in order like a bundle. It returns nil
// unless that is between least and most bytes. Flush before any of it leaves the device, so that the statement's counter is durable.
func (x *Exchange) HeadStart(id format.DeviceID, least, most int) (envelopes [][]byte) {
	r, p := x.replica, x.Peer(id)
	if p == nil {
		return nil
	}
	acts, nodes := r.Offers.ActsFor(p), r.Offers.RevisionsFor(p)
	// Revisions are of use only after the snapshots under them, and other snapshots only after their checkpoints.
	under, _ := r.Offers.CheckpointChunksFor(p)
	others := slices.DeleteFunc(r.Offers.SnapshotsInUse(), func(h format.Hash) bool { return slices.Contains(under, h) })
	size := sizeOf(acts, nodes)
	for _, h := range slices.Concat(under, others) {
		size += r.Readback.ChunkSize(h)
	}
	if size < least || size > most {
		return nil
	}
	seal := func(letter *format.Letter, _ bool) { envelopes = append(envelopes, x.SealFull(letter, p)) }
	sealChunks := func(chunks []format.Hash) {
		for len(chunks) > 0 {
			letter, some := new(format.Letter), letters.Page(chunks, r.Readback.ChunkSize, format.PageSize)
			for _, h := range some {
				r.Readback.EncloseChunk(letter, h)
			}
			seal(letter, false)
			chunks = chunks[len(some):]
		}
	}
	r.Tick()
	seal(r.Enclose(x.Letter(format.Tell), r.Offers.UrgentActs([]*replica.Peer{p}), nil), false)
	r.Letters.Paginate(acts, nil, -1, seal)
	sealChunks(under)
	r.Letters.Paginate(nil, nodes, -1, seal)
	sealChunks(others)
	if r.Err() != nil {
		return nil
	}
	return envelopes
}
