package records

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// PieceSize is the size past which a snapshot's piece is split in two, by the next bit of its records'
// IDs. A vault that would need more than about maxPieces has larger ones.
const (
	PieceSize = 24 << 10
	maxPieces = 1024
)

// Snapshot encodes all that is not dead, and the old values. It also returns
// the attachment chunks that the snapshot refers to.
func (s *State) Snapshot() (data []byte, chunks []format.Hash) {
	pieces, chunks := s.Pieces()
	return bytes.Join(pieces, nil), chunks
}

// entry is a change as a snapshot keeps it.
type entry struct {
	*change
	record uint64
	kept   []byte // raw, with the forgotten writes blank
}

// Pieces is Snapshot in parts, each for a range of record IDs. A part stays the same,
// byte for byte, for as long as its records do.
func (s *State) Pieces() (pieces [][]byte, chunks []format.Hash) { return s.pieces(s.oldValues()) }

func (s *State) pieces(kept map[*change]uint64) (pieces [][]byte, chunks []format.Hash) {
	gone := slices.Collect(maps.Keys(s.gone))
	changes := s.sorted(func(c *change) bool {
		keep := !c.spent || kept[c] != 0 || c.unknown != 0
		if !keep && (c.copied || c.unproven) {
			gone = append(gone, c.id)
		}
		return keep
	})
	slices.SortFunc(gone, func(a, b changeID) int { return bytes.Compare(a[:], b[:]) })

	entries := make([]entry, len(changes))
	for i, c := range changes {
		entries[i] = entry{c, c.header().record, c.without(c.dead &^ kept[c])}
	}
	limit := PieceSize
	for total := sizeOf(entries); total/limit > maxPieces; {
		limit *= 2
	}
	entries, runs := splitOffRuns(entries, limit)
	groups := append(split(entries, limit, 63), runs...)
	if len(groups) <= 1 && runs == nil {
		return s.appendAwaited([][]byte{encodePiece(s.clock, gone, entries)}), s.attachments(kept)
	}
	// The clock moves with every edit, so it has a piece to itself.
	pieces = [][]byte{encodePiece(s.clock, gone, nil)}
	for _, group := range groups {
		pieces = append(pieces, encodePiece(0, nil, group))
	}
	return s.appendAwaited(pieces), s.attachments(kept)
}

// AppliedAttachments returns the chunks that Snapshot would, but for those of held values.
func (s *State) AppliedAttachments() []format.Hash {
	return s.attachmentsOf(s.oldValues(), func(w write) bool { return w.of.applied() })
}

func (s *State) attachments(kept map[*change]uint64) []format.Hash {
	return s.attachmentsOf(kept, func(w write) bool { return w.of.applied() || !s.discarded(w) })
}

func (s *State) attachmentsOf(kept map[*change]uint64, pass func(write) bool) (chunks []format.Hash) {
	for _, c := range s.changes {
		for w := range c.writes() {
			remains := !w.dead() || kept[c]&w.bit() != 0
			if remains && len(w.chunks) > 0 && pass(w) {
				chunks = w.appendChunks(chunks)
			}
		}
	}
	slices.SortFunc(chunks, format.Hash.Compare)
	return slices.Compact(chunks)
}

func (s *State) discarded(w write) bool {
	return s.records[w.of.header().record].heads(nil).has(discardKey(w))
}

// without returns a change's bytes with some of its writes blank.
func (c *change) without(writes uint64) []byte {
	if writes == 0 {
		return c.raw
	}
	r := reader{rest: c.raw}
	h := r.header()
	raw := h.append(nil)
	for i := range h.count {
		w := write{r.cell(), c, i}
		if writes&w.bit() != 0 {
			w.cell = cell{flags: writeBlank}
		}
		raw = w.append(raw)
	}
	return raw
}

func (e entry) size() int {
	const overhead = 64 // its ID, and a share of a source
	return overhead + len(e.kept)
}

func sizeOf(entries []entry) (size int) {
	for _, e := range entries {
		size += e.size()
	}
	return size
}

// splitOffRuns takes from each record's spent changes, oldest first, as many runs of about limit bytes as they fill.
// A later edit leaves those as they are, so a long history is sent once and not with each checkpoint.
func splitOffRuns(entries []entry, limit int) (rest []entry, runs [][]entry) {
	spent := map[uint64][]entry{}
	for _, e := range entries {
		if e.spent {
			spent[e.record] = append(spent[e.record], e)
		}
	}
	taken := map[*change]bool{}
	for _, record := range slices.Sorted(maps.Keys(spent)) {
		slices.SortFunc(spent[record], func(a, b entry) int { return newestFirst(b.change, a.change) })
		var run []entry
		size := 0
		for _, e := range spent[record] {
			if run, size = append(run, e), size+e.size(); size < limit {
				continue
			}
			for _, e := range run {
				taken[e.change] = true
			}
			slices.SortFunc(run, func(a, b entry) int { return byID(a.change, b.change) })
			runs, run, size = append(runs, run), nil, 0
		}
	}
	return slices.DeleteFunc(entries, func(e entry) bool { return taken[e.change] }), runs
}

// split divides entries by the bits of their record IDs, from bit downwards, and keeps their order.
func split(entries []entry, limit, bit int) [][]entry {
	if len(entries) == 0 {
		return nil
	}
	if bit < 0 || sizeOf(entries) <= limit {
		return [][]entry{entries}
	}
	var halves [2][]entry
	for _, e := range entries {
		half := e.record >> bit & 1
		halves[half] = append(halves[half], e)
	}
	return append(split(halves[0], limit, bit-1), split(halves[1], limit, bit-1)...)
}

func encodePiece(clock uint64, gone []changeID, entries []entry) []byte {
	var sources, body []byte
	index := map[source]int{}
	for _, e := range entries {
		i, ok := index[*e.src]
		if !ok {
			i = len(index)
			index[*e.src], sources = i, e.src.append(sources)
		}
		body = binary.AppendUvarint(append(body, e.id[:]...), uint64(i))
		body = binary.AppendUvarint(e.appendMarks(body), e.dead)
		body = appendList(body, e.kept, 1)
	}
	data := make([]byte, 0, 64+len(gone)*idSize+len(sources)+len(body))
	data = binary.AppendUvarint(append(data, version), clock)
	data = binary.AppendUvarint(data, uint64(len(gone)))
	for _, id := range gone {
		data = append(data, id[:]...)
	}
	data = append(binary.AppendUvarint(data, uint64(len(index))), sources...)
	return append(binary.AppendUvarint(data, uint64(len(entries))), body...)
}

func boolByte(b bool) byte {
	if b {
		return 1
	}
	return 0
}
