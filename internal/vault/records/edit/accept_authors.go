package edit

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// credit is an acceptance, and the held value that it repeats.
type credit struct {
	change codec.ChangeID
	held   records.Value
}

// author is empty for a device of an old vault, which this one cannot name by its ID.
func (c credit) author() string {
	if c.held.Earlier != "" {
		return ""
	}
	return string(c.held.Writer[:])
}

// noteAuthors says who wrote the accepted values: once for the edit, if one device wrote them all.
func (e *Editor) noteAuthors(credits []credit) {
	several := slices.ContainsFunc(credits, func(c credit) bool { return c.author() != credits[0].author() })
	edit, notes := codec.Derive("keystead edit 1", e.Salt()), map[uint64][]Staged{}
	for _, c := range credits {
		about := edit
		if several {
			about = records.NoteRecord(c.change)
		}
		if c.author() != "" {
			notes[about] = []Staged{{Cell: codec.Cell{Key: records.KeyAcceptedOf, Value: c.author()}, Fresh: true}}
		}
	}
	e.EmitEach(notes)
}

// Credit says who wrote the purged value that a drafted change brings back.
func (e *Editor) Credit(change codec.ChangeID, original records.Write) {
	v := e.State.Credited(original, "", false)
	note := codec.Cell{Key: records.KeyAcceptedOf, Value: string(cmp.Or(v.AcceptedOf, &v.Writer)[:])}
	if id, name := e.State.EarlierAuthor(original.Of); name != "" {
		note = codec.Cell{Key: records.KeyCredit, Value: string(id[:]) + name}
	}
	if !v.Untold {
		e.Emit(e.Header(records.NoteRecord(change), 1), []Staged{{Cell: note, Fresh: true}}, nil)
	}
}
