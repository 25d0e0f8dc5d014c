package replica

import (
	"errors"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/txn"
)

// This file writes, fetches and unpacks seals.

// oldHistory is what a replica remembers of version 1. In a vault that version 2 made, it stays empty.
type oldHistory struct {
	// loose is what has been read of version 1, and is not in a seal yet.
	loose legacy.Seal
	// mark is the store's before its upgrade, if that has just been made.
	mark *kv.Mark
	// merged is what went into the records.
	merged *legacy.Merged
}

// sealChunks are a seal's chunks. The records wait for the essential ones: the pack and the snapshots.
type sealChunks struct{ pack, essential, attachments []format.Hash }

// admittedOld reports whether version 1 admitted a device. No other can have written anything of that version.
func (r *Replica) admittedOld(id format.DeviceID) bool {
	if r.sealed.roster != r.trust.Roster() {
		r.sealed.roster, r.sealed.members = r.trust.Roster(), map[format.DeviceID]bool{}
		for _, a := range r.trust.Roster().Acts {
			if a.Version == legacy.Version && (a.Kind == format.Genesis || a.Kind == format.Admit) {
				r.sealed.members[a.Op.Device.ID()], r.sealed.members[r.trust.Roster().Paper.ID] = true, true
			}
		}
	}
	return r.sealed.members[id]
}

// sealLoose signs what is loose, if anything is, and returns the last seal.
func (r *Replica) sealLoose() (last *format.Ref) {
	loose := r.old.loose
	r.old.loose = legacy.Seal{}
	var chunks []format.Hash
	for _, data := range loose.Pack() {
		chunks = append(chunks, r.PutChunk(data))
	}
	op := &format.Op{Packed: len(chunks), Snapshot: len(loose.Snapshots())}
	chunks = slices.Concat(chunks, loose.Snapshots(), loose.Attachments())
	// Attachments that do not fit go into seals of their own.
	for some := range slices.Chunk(chunks, format.MaxChunksPerCheckpoint) {
		rev, err := r.write(r.asSelf(), format.Header{Kind: format.Seal, Chunks: some, Op: op}, nil)
		if r.tx.Fail(err); err != nil {
			return nil
		}
		last, op = new(rev.Ref()), new(format.Op)
	}
	for _, h := range chunks {
		r.chunks.Unstage(h)
	}
	return last
}

func sealsAmong(nodes []*history.Node) (seals []*history.Node) {
	for _, n := range nodes {
		if n.Kind == format.Seal {
			seals = append(seals, n)
		}
	}
	return seals
}

func (r *Replica) chunksOfSeal(n *history.Node) sealChunks {
	chunks, ok := r.sealed.seals[n.Hash]
	if ok {
		return chunks
	}
	rev, err := format.ParseRevision(r.self.Vault, r.local.Header(n))
	if r.tx.Fail(err); err != nil {
		return chunks
	}
	if r.sealed.seals == nil {
		r.sealed.seals = map[format.Hash]sealChunks{}
	}
	essential := rev.Op.Packed + rev.Op.Snapshot
	r.sealed.seals[n.Hash] = sealChunks{n.Chunks[:rev.Op.Packed], n.Chunks[:essential], n.Chunks[essential:]}
	return r.sealed.seals[n.Hash]
}

// inSeal reports whether a missing chunk is one that the records wait for.
func (r *Replica) inSeal(h format.Hash) bool {
	return slices.ContainsFunc(r.chunks.Incomplete(), func(n *history.Node) bool {
		return n.Kind == format.Seal && slices.Contains(r.chunksOfSeal(n).essential, h)
	})
}

// sealsChanged follows the arrival of a seal, or of one of its chunks.
func (r *Replica) sealsChanged() {
	r.dropRecords()
	r.tx.Mark(txn.Records | txn.Upkeep)
	r.sealed.urgent = nil
	r.retryChecks()
}

// awaitsSeal reports whether a seal's revisions have yet to arrive, and some peer may have them.
func (r *Replica) awaitsSeal(n *history.Node) bool {
	mayHave := func(p *Peer) bool { return p.ID == n.Author || statesWhole(p, n) }
	return !r.chunks.HasAll(r.chunksOfSeal(n).essential) && slices.ContainsFunc(r.peers, mayHave)
}

// sealsToCome returns the seals that the records lack for want of their chunks.
func (r *Replica) sealsToCome() []*history.Node {
	return slices.DeleteFunc(sealsAmong(r.chunks.Incomplete()), func(n *history.Node) bool {
		return !r.awaitsSeal(n) || r.setOf(r.active...).Has(n.Ref)
	})
}

// awaitedSeals counts those that a newcomer waits for: its sources may hold a missing chunk. Of any other, reads warn.
func (r *Replica) awaitedSeals() (count int) {
	for _, n := range r.sealsToCome() {
		mayGive := func(p *Peer) bool {
			offered := func(h format.Hash) bool { return r.chunks.Misses(h) && !p.lacks.Has(h) }
			holds := history.TopOf(slices.Concat(r.state.Joining, p.Frontier), n.Author) >= n.Seq
			return holds && r.local.Since(p.Arrived) < sponsorWait && slices.ContainsFunc(r.chunksOfSeal(n).essential, offered)
		}
		if slices.ContainsFunc(r.sources(), mayGive) {
			count++
		}
	}
	return count
}

func (r *Replica) sealReader() *legacy.Reader {
	if r.sealed.reader == nil {
		r.sealed.reader = &legacy.Reader{Vault: r.self.Vault, Identity: func(id format.DeviceID) *format.Identity {
			if !r.admittedOld(id) {
				return nil
			}
			return r.trust.Roster().Get(id).Identity
		}}
	}
	return r.sealed.reader
}

// unpack returns the contents of those seals that are whole and genuine, and counts those that may yet be.
func (r *Replica) unpack(nodes []*history.Node, applies func(format.Ref) bool) (seals []*legacy.Seal, awaited int) {
	for _, n := range nodes {
		chunks := r.chunksOfSeal(n)
		if !r.chunks.HasAll(chunks.essential) {
			if r.awaitsSeal(n) {
				awaited++
			}
			continue
		}
		seal, err := r.sealReader().Unpack(contentsOf(chunks.pack, r.local.ReadChunk), n.Local && !r.backup)
		otherActs := func(p *Peer) bool { return p.Statement != nil && p.Stated.Roster != r.trust.Roster().Digest }
		switch {
		case errors.Is(err, legacy.ErrUnknownAuthor) && slices.ContainsFunc(r.peers, otherActs):
			awaited++
		case err == nil && slices.Equal(seal.Snapshots(), chunks.essential[len(chunks.pack):]):
			seal.Signer, seal.Vouched = n.Ref, applies(n.Ref)
			seals = append(seals, seal)
		}
	}
	return seals, awaited
}

func contentsOf(chunks []format.Hash, read func(format.Hash) []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, h := range chunks {
			if !yield(read(h)) {
				return
			}
		}
	}
}

// isFirstSeal reports whether a revision is the one with which a device was upgraded, or may be if it has not
// arrived. A folder that is put back as it was before its upgrade signs that again, with no edit.
func (r *Replica) isFirstSeal(ref format.Ref) bool {
	if ref.Seq != 1 || !r.admittedOld(ref.Author) {
		return false
	}
	link, held := r.local.Graph.Link(ref)
	return !held || link.Imprint.Kind() == format.Seal
}

// onlySealedTwice reports whether first seals account for every number that an author has used again.
func (r *Replica) onlySealedTwice(author format.DeviceID) bool {
	if !r.admittedOld(author) {
		return false
	}
	var seals uint64
	for l := range r.local.Graph.Between(author, nil, r.local.Graph.Tips(author)) {
		if r.isFirstSeal(l.Ref) {
			seals++
		}
	}
	return seals > 1 && r.local.Graph.Repeats(author) == seals-1
}
