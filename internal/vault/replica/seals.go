package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/peers"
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

// sealsChanged follows the arrival of a seal, or of one of its chunks.
func (r *Replica) sealsChanged() {
	r.dropRecords()
	r.tx.Mark(txn.Records | txn.Upkeep)
	r.seals.Changed()
	r.retryChecks()
}

// awaitedSeals counts those that a newcomer waits for: its sources may hold a missing chunk. Of any other, reads warn.
func (r *Replica) awaitedSeals() (count int) {
	for _, n := range r.checkpoints.SealsToCome() {
		mayGive := func(p *Peer) bool {
			offered := func(h format.Hash) bool { return r.chunks.Misses(h) && !p.Lacks.Has(h) }
			holds := history.TopOf(slices.Concat(r.state.Joining, p.Frontier), n.Author) >= n.Seq
			return holds && r.local.Since(p.Arrived) < peers.SponsorWait && slices.ContainsFunc(r.seals.ChunksOf(n).Essential, offered)
		}
		if slices.ContainsFunc(r.peers.Sources(), mayGive) {
			count++
		}
	}
	return count
}
