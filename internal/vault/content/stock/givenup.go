package stock

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// ChunksLacked is ChunksToCome, less those that the owner has given up.
func (st *Stock) ChunksLacked() int { return st.toComeWithout(st.local.GivenUp) }

// GiveUp takes the chunks of a removed attachment. They are still asked for, since its history names them.
func (st *Stock) GiveUp(chunks []format.Hash) {
	if slices.ContainsFunc(chunks, st.chunks.Misses) {
		st.local.GivenUp = slices.DeleteFunc(slices.Concat(st.local.GivenUp, chunks), func(h format.Hash) bool { return !st.chunks.Misses(h) })
		st.local.Tx.Mark(txn.State | txn.Status)
	}
}

// WantAgain takes the chunks that a new edit names, such as one that undoes a removal.
func (st *Stock) WantAgain(chunks []format.Hash) {
	before := len(st.local.GivenUp)
	st.local.GivenUp = slices.DeleteFunc(st.local.GivenUp, func(h format.Hash) bool { return slices.Contains(chunks, h) })
	st.local.Tx.MarkIf(len(st.local.GivenUp) < before, txn.State|txn.Status)
}
