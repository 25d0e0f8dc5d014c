package local

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// ChunkSet is the chunks that a device holds or awaits. Slices that it returns must not be changed.
type ChunkSet struct {
	tx         *txn.Tx
	sizes      map[format.Hash]int  // zero for one that is missing
	staged     map[format.Hash]bool // stored for an edit that is not saved yet
	missing    []format.Hash        // in the order to ask for them
	deferred   map[format.Hash]bool // those of them that nobody waits for
	incomplete []*history.Node      // edits with a chunk missing
	rotted     map[format.Hash]rot
	rotNews    bool // peers have yet to be asked for them
	spares     spares
}

// ChunksView is what the layers above the replica may do with a ChunkSet. None of it changes what is stored.
type ChunksView interface {
	Missing() []format.Hash
	WantsOf(letter *format.Letter) []format.Hash
	RotateWants()
	Deferred(h format.Hash) bool
	HasRot() bool
	RotIn(chunks ...format.Hash) error
	TakeRotNews() bool
	SpareKeys() [][]byte
	Mended() map[format.Hash][]byte
	Misses(h format.Hash) bool
	LoadPartials() *PartialChunks
}

// NewChunkSet returns an empty set. Load fills it from a store.
func NewChunkSet(tx *txn.Tx) *ChunkSet {
	return &ChunkSet{tx: tx, sizes: map[format.Hash]int{}, staged: map[format.Hash]bool{}, deferred: map[format.Hash]bool{}}
}

// Load notes an entry of the Chunks table.
func (s *ChunkSet) Load(key []byte, size int) {
	if len(key) == len(format.Hash{}) {
		s.sizes[format.Hash(key)] = size
	} else if name, ok := bytes.CutPrefix(key, []byte(sparePrefix)); ok && len(name) == len(format.Hash{}) {
		s.spares.note(format.Hash(name))
	}
}

// NoteStored notes a chunk that has been written past the transaction.
func (s *ChunkSet) NoteStored(h format.Hash, size int) { s.sizes[h] = size }

// Size returns the length of a held chunk, or 0.
func (s *ChunkSet) Size(h format.Hash) int { return s.sizes[h] }

// Knows reports whether a chunk is held or missing.
func (s *ChunkSet) Knows(h format.Hash) bool {
	_, listed := s.sizes[h]
	return listed
}

// Known visits the chunks that are held or missing, in no order.
func (s *ChunkSet) Known() iter.Seq[format.Hash] { return maps.Keys(s.sizes) }

// Has reports whether a chunk is held. A rotted one counts if the records are made from it.
func (s *ChunkSet) Has(h format.Hash) bool { return s.sizes[h] > 0 || s.rotted[h] == inRecords }

// HasAll is Has for several.
func (s *ChunkSet) HasAll(chunks []format.Hash) bool {
	return !slices.ContainsFunc(chunks, func(h format.Hash) bool { return !s.Has(h) })
}

// Misses reports whether a chunk is asked for.
func (s *ChunkSet) Misses(h format.Hash) bool {
	size, listed := s.sizes[h]
	return listed && size == 0
}

// Missing lists the chunks that are asked for, in the order to ask for them.
func (s *ChunkSet) Missing() []format.Hash { return s.missing }

// Incomplete lists the revisions that have a chunk missing.
func (s *ChunkSet) Incomplete() []*history.Node { return s.incomplete }

// Await makes missing those of some chunks that are not known yet.
func (s *ChunkSet) Await(chunks []format.Hash) {
	var fresh []format.Hash
	for _, h := range chunks {
		if _, listed := s.sizes[h]; !listed {
			s.sizes[h] = 0
			fresh = append(fresh, h)
		}
		delete(s.deferred, h)
	}
	at := len(s.missing)
	for len(fresh) > 0 && at > 0 && s.deferred[s.missing[at-1]] {
		at--
	}
	s.missing = slices.Insert(s.missing, at, fresh...)
}

// Defer is Await for chunks that nobody waits for. They are asked for after all others, even later ones.
func (s *ChunkSet) Defer(chunks []format.Hash) {
	for _, h := range chunks {
		if !s.Knows(h) {
			s.sizes[h], s.deferred[h] = 0, true
			s.missing = append(s.missing, h)
		}
	}
}

// Deferred reports whether a chunk is missing, and nobody waits for it.
func (s *ChunkSet) Deferred(h format.Hash) bool { return s.deferred[h] }

// Expect notes the attachments that a new revision needs.
func (s *ChunkSet) Expect(n *history.Node) {
	if n.Kind != format.Checkpoint && !s.HasAll(n.Chunks) {
		s.Await(n.Chunks)
		s.incomplete = append(s.incomplete, n)
	}
}

// DropCompleted takes the revisions whose chunks have all come out of Incomplete.
func (s *ChunkSet) DropCompleted() {
	s.incomplete = slices.DeleteFunc(s.incomplete, func(n *history.Node) bool { return s.HasAll(n.Chunks) })
}

// ForgetMissing awaits nothing, so that the caller can say afresh what is needed.
func (s *ChunkSet) ForgetMissing() {
	for _, h := range s.missing {
		delete(s.sizes, h)
	}
	s.missing, s.incomplete = nil, nil
	clear(s.deferred)
}

// Gap returns the lowest sequence number of an author's with a chunk missing, or 0.
func (s *ChunkSet) Gap(author format.DeviceID) (seq uint64) {
	for _, n := range s.incomplete {
		if n.Author == author && (seq == 0 || n.Seq < seq) {
			seq = n.Seq
		}
	}
	return seq
}

// Put stores a chunk, and reports whether it replaces a rotted one that the records are made from.
func (s *ChunkSet) Put(h format.Hash, data []byte) (repairsRecords bool) {
	if s.Knows(h) {
		s.stopAwaiting(h)
	}
	s.sizes[h] = len(data)
	if s.spares.stored[h] {
		s.spares.owe(h, data) // That has rotted too, or the chunk would not have been asked for.
	}
	repairsRecords = s.rotted[h] == inRecords
	delete(s.rotted, h)
	s.tx.Put(kv.Chunks, h[:], data)
	s.tx.Trace().Chunks = append(s.tx.Trace().Chunks, h)
	return repairsRecords
}

// Delete erases a chunk.
func (s *ChunkSet) Delete(h format.Hash) {
	if s.Misses(h) {
		s.stopAwaiting(h)
	}
	delete(s.sizes, h)
	delete(s.rotted, h)
	s.tx.Put(kv.Chunks, h[:], nil)
}

func (s *ChunkSet) stopAwaiting(h format.Hash) {
	delete(s.deferred, h)
	s.missing = slices.DeleteFunc(s.missing, func(o format.Hash) bool { return o == h })
}

// Stage keeps a chunk out of Unused while its edit is being made.
func (s *ChunkSet) Stage(h format.Hash) { s.staged[h] = true }

// Unstage ends that.
func (s *ChunkSet) Unstage(h format.Hash) { delete(s.staged, h) }

// Unused returns those of some chunks that are stored, and neither named nor staged, in order of hash.
func (s *ChunkSet) Unused(among iter.Seq[format.Hash], named map[format.Hash]bool) (unused []format.Hash) {
	for h := range among {
		if s.Stores(h) && !named[h] && !s.staged[h] {
			unused = append(unused, h)
		}
	}
	slices.SortFunc(unused, format.Hash.Compare)
	return slices.Compact(unused)
}
