package erase

import (
	"maps"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
)

// The stores that a folder has set aside are timed like the attic. The date in a name is only that of a clock which may have been wrong.

// keptKey holds a keptSince for each, by its name.
var keptKey = []byte("kept since")

// keptSince is as in a checkpoint.AtticFile.
type keptSince struct {
	Age  int64 `cbor:"1,keyasint"`
	Date int64 `cbor:"2,keyasint,omitempty"`
}

// TimeKept takes the names of all that the folder has set aside, and returns those whose time is up. That begins when one is first named.
func (er *Eraser) TimeKept(names []string) (expired []string) {
	var before map[string]keptSince
	if data := er.tx.Optional(keptKey); data != nil && format.DecodeStored(data, &before) != nil {
		before = nil // They are only kept for longer.
	}
	age, now := er.timeline.Age(), map[string]keptSince{}
	surely, atMost := er.attic.TimeBounds()
	for _, name := range names {
		since, known := before[name]
		if !known {
			since.Age = age
		}
		if since.Date == 0 && atMost != 0 {
			since.Date = max(atMost-(age-since.Age), 1)
		}
		if now[name] = since; (checkpoint.AtticFile{Age: since.Age, Date: since.Date}).Expired(age, surely) {
			expired = append(expired, name)
		}
		er.timeline.KeepAge()
	}
	if !maps.Equal(before, now) {
		er.tx.Put(kv.Meta, keptKey, format.Encode(now))
	}
	return expired
}
