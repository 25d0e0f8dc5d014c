package recovery

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/records"
)

// SaveAndAnnounce saves some copies, and signs the act that counts them.
func (h *HandOver) SaveAndAnnounce(copies []Copied) {
	for _, c := range copies {
		if _, err := h.replica.SaveAs(c.Draft, c.Op); err != nil {
			h.tx.Fail(err)
			return
		}
	}
	if copies != nil {
		h.tx.Fail(h.announce())
	}
}

// announce signs the act that counts the copies.
func (h *HandOver) announce() error {
	op := &format.Op{Salvaged: len(h.PreviousStores) == 0 && h.Brought != nil}
	for _, id := range slices.SortedFunc(maps.Keys(h.Brought), format.DeviceID.Compare) {
		op.Brought = append(op.Brought, *h.Brought[id])
	}
	op.Brought = op.Brought[:min(len(op.Brought), format.MaxMembers)]
	_, err := h.replica.Sign(format.Header{Kind: format.HandOver, Op: op})
	return err
}

// Copied is a copy that is yet to be saved. Its draft may be empty.
type Copied struct {
	Draft records.Draft
	Op    *format.Op
}

// Count adds an edit to those that the hand-over announces.
func (h *HandOver) Count(o *carried.Entry, held bool) {
	author := o.First().Author
	b := h.Brought[author]
	if b == nil {
		b = &format.Brought{Author: author, Name: cmp.Or(h.carried.NameOf(author), h.previousStoreOf(o).Names[author], "unknown")}
		h.Brought[author] = b
	}
	if b.Edits++; held {
		b.Held++
	}
}

// BeginCopies starts a hand-over of copies that come from no earlier store.
func (rj *Rejoiner) BeginCopies() *HandOver {
	return &HandOver{Rejoiner: rj, Brought: map[format.DeviceID]*format.Brought{}}
}
