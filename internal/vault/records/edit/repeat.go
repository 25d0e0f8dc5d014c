package edit

import (
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Repeating returns the header under which a write is made again, given that of a new change, with the flags that say why.
// Every copy gets its header here, since a write's standing lies partly in its header: without the flag and the date of
// its import, a file's rival would become the record's own value, and a later import would take an update for the owner's edit.
func Repeating(original *records.Change, h codec.Header, why byte) codec.Header {
	was := original.Header()
	h.Flags, h.Time = was.Flags&codec.ChangeImported|why, was.Time
	return h
}
