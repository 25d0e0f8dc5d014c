package transfer

import (
	"encoding/binary"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A new vault has neither the old one's members nor its edits, so a move leaves notes. They hold only dates, which are no help in guessing a value.

const dateSize = 8

// unsureMark follows the dates of a Reader that is unsure.
const unsureMark = "?"

// notes returns the notes for a device, given the dates after Until of the moved values that it knew.
func (r Reader) notes(late []int64) (notes []codec.Cell) {
	late = slices.Compact(slices.Sorted(slices.Values(append(late, r.Until))))
	for some := range slices.Chunk(late, records.TicketsPerNote) {
		dates := binary.BigEndian.AppendUint64(nil, uint64(r.Until))
		for _, date := range some {
			dates = binary.BigEndian.AppendUint64(dates, uint64(date))
		}
		if r.Unsure {
			dates = append(dates, unsureMark...)
		}
		unique := binary.BigEndian.AppendUint64(nil, codec.Derive("keystead reader 1", dates))
		notes = append(notes, codec.Cell{Key: string(records.TagReader) + string(r.ID[:]) + string(unique) + r.Name, Value: string(dates)})
	}
	return notes
}

// Noted returns a Reader for each such note. One device may have several.
func Noted(s *records.State) (readers []Reader) {
	const nameAt = 1 + len(format.DeviceID{}) + 8
	for _, w := range s.Notes() {
		if w.Key[0] != records.TagReader || len(w.Key) <= nameAt || len(w.Value) < dateSize {
			continue
		}
		late := map[int64]bool{}
		for rest := w.Value; len(rest) >= dateSize; rest = rest[dateSize:] {
			late[int64(codec.Number(rest[:dateSize]))] = true
		}
		readers = append(readers, Reader{
			ID: format.DeviceID([]byte(w.Key[1:])), Name: strings.Clone(w.Key[nameAt:]), Until: int64(codec.Number(w.Value[:dateSize])),
			Read:   func(records.Origin) bool { return false },
			Late:   func(date int64) bool { return late[date] },
			noted:  true,
			Unsure: len(w.Value)%dateSize == len(unsureMark),
		})
	}
	return readers
}
