package records

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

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

// Piece is the part of a snapshot for a range of record IDs.
type Piece struct {
	Data    []byte
	entries []*entry
}

// entry is a change as a snapshot keeps it. It is never changed.
type entry struct {
	change // a copy
	record uint64
	marks  []byte
	kept   []byte // raw, with the forgotten writes blank
}

func newEntry(c *change, record, oldValues uint64) *entry {
	return &entry{*c, record, c.appendMarks(nil), c.without(c.dead &^ oldValues)}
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

func isApplied(w write) bool { return w.of.applied() }

func (s *State) keepsAttachment(w write) bool { return w.of.applied() || !s.discarded(w) }

// attachmentsOf returns the chunks of those writes in a snapshot that pass.
func (s *State) attachmentsOf(pass func(write) bool) (chunks []format.Hash) {
	kept := map[*change]uint64{}
	for f := range s.withAttachments() {
		s.addOldValues(s.families[f], kept)
		for m := range s.members(s.families[f]) {
			for c := range m.all() {
				chunks = c.appendAttachments(chunks, kept[c], pass)
			}
		}
	}
	return onceEach(chunks)
}

func (c *change) appendAttachments(chunks []format.Hash, oldValues uint64, pass func(write) bool) []format.Hash {
	for w := range c.writes() {
		remains := !w.dead() || oldValues&w.bit() != 0
		if remains && len(w.chunks) > 0 && pass(w) {
			chunks = w.appendChunks(chunks)
		}
	}
	return chunks
}

func onceEach(chunks []format.Hash) []format.Hash {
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
	slices.SortFunc(spent, func(a, b *entry) int { return newestFirst(&b.change, &a.change) })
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

func encodePiece(clock uint64, gone []changeID, entries []*entry) *Piece {
	var sources []byte
	body := make([]byte, 0, sizeOf(entries))
	index := map[source]int{}
	for _, e := range slices.SortedFunc(slices.Values(entries), func(a, b *entry) int { return byID(&a.change, &b.change) }) {
		i, ok := index[*e.src]
		if !ok {
			i = len(index)
			index[*e.src], sources = i, e.src.append(sources)
		}
		body = binary.AppendUvarint(append(body, e.id[:]...), uint64(i))
		body = binary.AppendUvarint(append(body, e.marks...), e.dead)
		body = appendList(body, e.kept, 1)
	}
	data := make([]byte, 0, 64+len(gone)*idSize+len(sources)+len(body))
	data = binary.AppendUvarint(append(data, version), clock)
	data = binary.AppendUvarint(data, uint64(len(gone)))
	for _, id := range gone {
		data = append(data, id[:]...)
	}
	data = append(binary.AppendUvarint(data, uint64(len(index))), sources...)
	return &Piece{append(binary.AppendUvarint(data, uint64(len(entries))), body...), entries}
}

func boolByte(b bool) byte {
	if b {
		return 1
	}
	return 0
}
