package records

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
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

// Piece is the part of a snapshot for a range of record IDs.
type Piece struct {
	Data    []byte
	entries []*entry
}

// entry is a change as a snapshot keeps it. It is never changed.
type entry struct {
	Change // a copy
	record uint64
	marks  []byte
	kept   []byte // raw, with the forgotten writes blank
}

func newEntry(c *Change, record, oldValues uint64) *entry {
	return &entry{*c, record, c.appendMarks(nil), c.Without(c.dead &^ oldValues)}
}

// Pieces is Snapshot in parts, each for a range of record IDs. A part stays the same,
// byte for byte, for as long as its records do.
func (s *State) Pieces() (pieces [][]byte, chunks []format.Hash) {
	return s.BeginPacking().Finish().flat()
}

func (p Packed) flat() (pieces [][]byte, chunks []format.Hash) {
	for _, piece := range p.Pieces {
		pieces = append(pieces, piece.Data)
	}
	return pieces, p.Attachments
}

// divide groups entries, which are in order of record, into pieces. It returns nil if one will do.
func divide(entries []*entry) [][]*entry {
	limit := PieceSize
	for total := sizeOf(entries); total/limit > maxPieces; {
		limit *= 2
	}
	entries, runs := splitOffRuns(entries, limit)
	before := make([]int, 1, len(entries)+1)
	for i, e := range entries {
		before = append(before, before[i]+e.size())
	}
	groups := split(entries, before, limit, 63)
	if len(groups) <= 1 && runs == nil {
		return nil
	}
	return append(groups, runs...)
}

// AppliedAttachments returns the chunks that Snapshot would, but for those of held values.
func (s *State) AppliedAttachments() []format.Hash {
	return s.attachmentsOf(isApplied)
}

func isApplied(w Write) bool { return w.Of.Applied() }

func (s *State) keepsAttachment(w Write) bool { return w.Of.Applied() || !s.discarded(w) }

// attachmentsOf returns the chunks of those writes in a snapshot that pass.
func (s *State) attachmentsOf(pass func(Write) bool) (chunks []format.Hash) {
	kept := map[*Change]uint64{}
	for f := range s.withAttachments() {
		s.addOldValues(s.families[f], kept)
		for m := range s.Members(s.families[f]) {
			for c := range m.All() {
				chunks = c.appendAttachments(chunks, kept[c], pass)
			}
		}
	}
	return onceEach(chunks)
}

func (c *Change) appendAttachments(chunks []format.Hash, oldValues uint64, pass func(Write) bool) []format.Hash {
	for w := range c.Writes() {
		remains := !w.Dead() || oldValues&w.Bit() != 0
		if remains && len(w.Chunks) > 0 && pass(w) {
			chunks = w.AppendChunks(chunks)
		}
	}
	return chunks
}

func onceEach(chunks []format.Hash) []format.Hash {
	slices.SortFunc(chunks, format.Hash.Compare)
	return slices.Compact(chunks)
}

func (s *State) discarded(w Write) bool {
	return s.records[w.Of.Header().Record].Heads(nil).Has(DiscardKey(w))
}

// Without returns a change's bytes with some of its writes blank.
func (c *Change) Without(writes uint64) []byte {
	if writes == 0 {
		return c.raw
	}
	r := codec.Reader{Rest: c.raw}
	h := r.Header()
	raw := h.Append(nil)
	for i := range h.Count {
		w := Write{r.Cell(), c, i}
		if writes&w.Bit() != 0 {
			w.Cell = codec.Cell{Flags: codec.WriteBlank}
		}
		raw = w.Append(raw)
	}
	return raw
}

func (e *entry) size() int {
	const overhead = 64 // its ID, and a share of a source
	return overhead + len(e.kept)
}

func sizeOf(entries []*entry) (size int) {
	for _, e := range entries {
		size += e.size()
	}
	return size
}

// splitOffRuns takes from each record's spent changes, oldest first, as many runs of about limit bytes as they fill.
// A later edit leaves those as they are, so a long history is sent once and not with each checkpoint.
func splitOffRuns(entries []*entry, limit int) (rest []*entry, runs [][]*entry) {
	var spent []*entry
	for i, e := range entries {
		if e.spent {
			spent = append(spent, e)
		}
		if len(spent) > 0 && (i+1 == len(entries) || entries[i+1].record != e.record) {
			runs, spent = appendRuns(runs, spent, limit), spent[:0]
		}
	}
	if runs == nil {
		return entries, nil
	}
	taken := map[*entry]bool{}
	for _, e := range slices.Concat(runs...) {
		taken[e] = true
	}
	return slices.DeleteFunc(entries, func(e *entry) bool { return e.spent && taken[e] }), runs
}

func appendRuns(runs [][]*entry, spent []*entry, limit int) [][]*entry {
	if sizeOf(spent) < limit {
		return runs
	}
	slices.SortFunc(spent, func(a, b *entry) int { return NewestFirst(&b.Change, &a.Change) })
	var run []*entry
	size := 0
	for _, e := range spent {
		if run, size = append(run, e), size+e.size(); size >= limit {
			runs, run, size = append(runs, run), nil, 0
		}
	}
	return runs
}

// split divides entries by the bits of their record IDs, from bit downwards. before has their running size, at each and at the end.
func split(entries []*entry, before []int, limit, bit int) [][]*entry {
	if len(entries) == 0 {
		return nil
	}
	if bit < 0 || before[len(entries)]-before[0] <= limit {
		return [][]*entry{entries}
	}
	half := sort.Search(len(entries), func(i int) bool { return entries[i].record>>bit&1 == 1 })
	return append(split(entries[:half], before, limit, bit-1), split(entries[half:], before[half:], limit, bit-1)...)
}

func encodePiece(clock uint64, gone []codec.ChangeID, entries []*entry) *Piece {
	var sources []byte
	body := make([]byte, 0, sizeOf(entries))
	index := map[Source]int{}
	for _, e := range slices.SortedFunc(slices.Values(entries), func(a, b *entry) int { return byID(&a.Change, &b.Change) }) {
		i, ok := index[*e.src]
		if !ok {
			i = len(index)
			index[*e.src], sources = i, e.src.append(sources)
		}
		body = binary.AppendUvarint(append(body, e.id[:]...), uint64(i))
		body = binary.AppendUvarint(append(body, e.marks...), e.dead)
		body = codec.AppendList(body, e.kept, 1)
	}
	data := make([]byte, 0, 64+len(gone)*codec.IDSize+len(sources)+len(body))
	data = binary.AppendUvarint(append(data, codec.Version), clock)
	data = binary.AppendUvarint(data, uint64(len(gone)))
	for _, id := range gone {
		data = append(data, id[:]...)
	}
	data = append(binary.AppendUvarint(data, uint64(len(index))), sources...)
	return &Piece{append(binary.AppendUvarint(data, uint64(len(entries))), body...), entries}
}
