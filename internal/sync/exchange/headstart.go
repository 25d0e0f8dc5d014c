package exchange

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/offers"
)

// HeadStart seals for a newcomer all that it lacks but attachments, to be read in order like a bundle. It returns nil
// unless that is between least and most bytes. It has no statement, so it vouches for nothing.
func (x *Exchange) HeadStart(id format.DeviceID, least, most int) (envelopes [][]byte) {
	r, p := x.replica, x.Peer(id)
	if p == nil {
		return nil
	}
	acts, nodes := r.Offers.ActsFor(p), r.Offers.RevisionsFor(p)
	snapshots, _ := r.Offers.CheckpointChunksFor(p)
	size := 0
	for _, a := range acts {
		size += trust.ActSize(a)
	}
	for _, n := range nodes {
		size += offers.NodeSize(n)
	}
	for _, h := range snapshots {
		size += r.Readback.ChunkSize(h)
	}
	if size < least || size > most {
		return nil
	}
	seal := func(letter *format.Letter, _ bool) { envelopes = append(envelopes, x.SealFull(letter, p)) }
	r.Letters.Paginate(acts, nil, -1, seal)
	for len(snapshots) > 0 {
		letter, some := new(format.Letter), offers.Page(snapshots, r.Readback.ChunkSize, format.PageSize)
		for _, h := range some {
			r.Readback.EncloseChunk(letter, h)
		}
		seal(letter, false)
		snapshots = snapshots[len(some):]
	}
	r.Letters.Paginate(nil, nodes, -1, seal)
	if r.Err() != nil {
		return nil
	}
	return envelopes
}
