package exchange

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/replica"
)

// BeginBundle seals, in envelopes for every peer, this device's statement and all that
// some peer lacks, or with all everything. Flush before any of them leaves the device, so that
// the statement's counter is durable. It leaves the attachments, which may be gigabytes, to BundleChunk.
func (x *Exchange) BeginBundle(all bool, receipts []format.Receipt, emit func(envelope []byte) error) (later []format.Hash, err error) {
	x.replica.Tick()
	x.replica.Statements.Outdate()
	if dismissal := x.replica.Meeting.DismissalByBundle(); dismissal != nil {
		if err := emit(dismissal); err != nil || len(x.replica.Peers.All()) == 0 {
			return nil, err
		}
	}
	if len(x.replica.Peers.All()) == 0 {
		return nil, errors.New("this vault has no other device to make a bundle for")
	}
	seal := func(letter *format.Letter) {
		if err == nil && x.replica.Err() == nil {
			err = emit(x.SealFull(letter, x.replica.Peers.All()...))
		}
	}
	if envelope := x.replica.Meeting.Introduction(); envelope != nil {
		if err := emit(envelope); err != nil {
			return nil, err
		}
	}
	readers := x.replica.Peers.All()
	if all || slices.ContainsFunc(readers, func(p *replica.Peer) bool { return p.Forgot }) {
		readers = []*replica.Peer{peers.Blank()}
	}
	for _, page := range x.replica.Meeting.ChainPages(readers) {
		seal(page)
	}
	var nodes []*history.Node
	var essential, chunks []format.Hash
	first := x.replica.Enclose(x.Letter(format.Tell), x.replica.Offers.UrgentActs(readers), nil)
	first.Receipts = receipts
	first.Gossip = x.StatementsOf(func(*replica.Peer) bool { return true })
	seal(first)
	for _, p := range readers {
		first, attachments := x.replica.Offers.CheckpointChunksFor(p)
		nodes, essential = append(nodes, x.replica.Offers.RevisionsFor(p)...), append(essential, first...)
		chunks = slices.Concat(chunks, p.Wants, attachments, x.replica.Offers.MayWantUnsaid(p))
		for _, n := range x.replica.Graph().Log() {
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
	taken := map[format.Hash]bool{}
	held := func(chunks []format.Hash) []format.Hash {
		return slices.DeleteFunc(chunks, func(h format.Hash) bool {
			repeat := taken[h]
			taken[h] = true
			return repeat || !x.replica.Wanted.HoldsChunk(h)
		})
	}
	// Revisions are of use only after the snapshots under them, and chunks after the revisions.
	sealPage := func(letter *format.Letter, _ bool) { seal(letter) }
	x.replica.Letters.Paginate(x.replica.Offers.ActsFor(readers...), nil, -1, sealPage)
	essential = held(essential)
	for _, h := range essential {
		seal(x.replica.Readback.EncloseChunk(new(format.Letter), h))
	}
	x.replica.Letters.Paginate(nil, nodes, -1, sealPage)
	for _, envelope := range x.replica.Meeting.BarePages() {
		if err == nil {
			err = emit(envelope)
		}
	}
	return held(chunks), errors.Join(err, x.replica.Err(), x.replica.Chunks.RotIn(essential...))
}

// BundleChunk seals a chunk that BeginBundle has left, or returns nil if that has been erased since.
func (x *Exchange) BundleChunk(h format.Hash) (envelope []byte, err error) {
	if x.replica.Wanted.HoldsChunk(h) {
		envelope = x.SealFull(x.replica.Readback.EncloseChunk(new(format.Letter), h), x.replica.Peers.All()...)
	}
	return envelope, errors.Join(x.replica.Err(), x.replica.Chunks.RotIn(h))
}
