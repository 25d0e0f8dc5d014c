package exchange

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
)

// WriteBundle seals, in envelopes for every peer, this device's statement and all that
// some peer lacks, or with all everything. Call Restate and Flush first, so that
// the statement is new and its counter durable.
func (x *Exchange) WriteBundle(all bool, receipts []format.Receipt, emit func(envelope []byte) error) (err error) {
	x.Tick()
	if len(x.Peers()) == 0 {
		return errors.New("this vault has no other device to make a bundle for")
	}
	seal := func(letter *format.Letter) {
		if err == nil && x.Err() == nil {
			err = emit(x.SealFull(letter, x.Peers()...))
		}
	}
	for _, envelope := range x.Introductions() {
		if err := emit(envelope); err != nil {
			return err
		}
	}
	readers := x.Peers()
	if all {
		readers = []*replica.Peer{replica.Asker(new(format.SignedStatement), nil)}
		readers[0].Stranger = true
	}
	for _, page := range x.ChainPages(readers) {
		seal(page)
	}
	var nodes []*history.Node
	var essential, chunks []format.Hash
	first := x.Enclose(x.Letter(format.Tell), x.UrgentActs(readers), nil)
	first.Receipts = receipts
	first.Gossip = x.StatementsOf(func(*replica.Peer) bool { return true })
	seal(first)
	for _, p := range readers {
		first, later := x.CheckpointChunksFor(p)
		nodes, essential = append(nodes, x.RevisionsFor(p)...), append(essential, first...)
		chunks = slices.Concat(chunks, p.Wants, later, x.MayWantUnsaid(p))
		for _, n := range x.Graph().Log() {
			if row := p.Stated.Row(n.Author); row != nil && row.Gap != 0 && n.Seq >= row.Gap {
				chunks = append(chunks, n.Chunks...)
			}
		}
	}
	slices.SortFunc(nodes, history.ByPos)
	nodes = slices.Compact(nodes)
	for _, n := range nodes {
		chunks = append(chunks, n.Chunks...)
	}
	sent := map[format.Hash]bool{}
	sealChunks := func(chunks []format.Hash) {
		for _, h := range chunks {
			if !sent[h] && x.HoldsChunk(h) {
				sent[h] = true
				seal(x.EncloseChunk(new(format.Letter), h))
			}
		}
	}
	// Revisions are of use only after the snapshots under them, and chunks after the revisions.
	sealPage := func(letter *format.Letter, _ bool) { seal(letter) }
	x.Paginate(x.ActsFor(readers...), nil, -1, sealPage)
	sealChunks(essential)
	x.Paginate(nil, nodes, -1, sealPage)
	sealChunks(chunks)
	return errors.Join(err, x.Err())
}
