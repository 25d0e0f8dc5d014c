package wanted

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// ChunksLacked is ChunksToCome, less those that the owner has given up.
func (st *Chunks) ChunksLacked() int { return st.toComeWithout(st.local.GivenUp) }

// LacksAttachments reports whether a chunk is lacked, or is missing from a held attachment for which nothing waits any more.
func (st *Chunks) LacksAttachments() bool {
	if len(st.chunks.Missing()) == 0 {
		return false
	}
	unawaited := st.checkpoints.IsUnawaited()
	return st.ChunksLacked() > 0 || slices.ContainsFunc(st.chunks.Missing(), func(h format.Hash) bool { return unawaited(h) && !slices.Contains(st.local.GivenUp, h) })
}

// MissingAmong returns those of some chunks that have yet to come.
func (st *Chunks) MissingAmong(chunks []format.Hash) []format.Hash {
	return slices.DeleteFunc(slices.Clone(chunks), func(h format.Hash) bool { return !st.chunks.Misses(h) })
}

// GiveUp takes a paired device's edit that has been stored. The chunks of a lost attachment that it removes are still asked for, since
// its history names them. Those that an edit names which it had not seen may still be in use, and are not given up.
func (st *Chunks) GiveUp(edit *format.Revision) {
	if edit.Op == nil || edit.Op.GivesUp == nil {
		return
	}
	seen, inUse := st.local.Graph.Under(edit.Parents), map[format.Hash]bool{}
	for _, n := range st.local.Graph.Log() {
		if n.Kind == format.Edit && !seen.Has(n.Ref) {
			for _, h := range n.Chunks {
				inUse[h] = true
			}
		}
	}
	lost := append(slices.DeleteFunc(slices.Clone(edit.Op.GivesUp), func(h format.Hash) bool { return inUse[h] }), st.local.GivenUp...)
	slices.SortFunc(lost, format.Hash.Compare)
	st.local.GivenUp = st.MissingAmong(slices.Compact(lost))
	st.local.Tx.Mark(txn.State | txn.Status)
}

// WantAgain takes the chunks that a new edit names, such as one that undoes a removal.
func (st *Chunks) WantAgain(chunks []format.Hash) {
	before := len(st.local.GivenUp)
	st.local.GivenUp = slices.DeleteFunc(st.local.GivenUp, func(h format.Hash) bool { return slices.Contains(chunks, h) })
	st.local.Tx.MarkIf(len(st.local.GivenUp) < before, txn.State|txn.Status)
}
