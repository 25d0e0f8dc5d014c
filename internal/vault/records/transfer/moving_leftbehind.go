package transfer

import (
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A second move passes on the tickets of the first, but leaves behind an attachment whose contents have not come. Its ticket
// then says too much, and cannot be told from the others. So the missing chunks are noted, and later moves pass that on too.

// leftBehind stands in place of a vault's ID in those notes.
var leftBehind = format.Sum("chunks left behind")

func ticketOfChunk(h format.Hash) ticket { return ticket(binary.BigEndian.Uint64(h[:])) }

func leftBehindNotes(from FormerVault) (notes []codec.Cell) {
	if !slices.ContainsFunc(from.Notes(), func(w records.Write) bool { return w.Key[0] == records.TagTaken }) {
		return nil
	}
	var list []byte
	for _, r := range from.records() {
		for _, w := range from.worthMoving(r) {
			if missing := slices.DeleteFunc(w.AppendChunks(nil), from.Holds); len(missing) > 0 {
				list = binary.BigEndian.AppendUint64(list, uint64(ticketOfChunk(missing[0])))
			}
		}
	}
	for some := range slices.Chunk(list, 8*records.TicketsPerNote) {
		unique := format.Sum("chunks left behind", some)
		notes = append(notes, codec.Cell{Key: takenPrefix(leftBehind) + string(unique[:8]), Value: string(some)})
	}
	return notes
}

// wasLeftBehind reports whether a move has noted a chunk, which has not come since.
func (m *mover) wasLeftBehind(h format.Hash) bool {
	if m.leftBehind == nil {
		m.leftBehind = takenFrom(m.to, leftBehind)
	}
	return m.leftBehind[ticketOfChunk(h)] && !m.to.Stores(h)
}
