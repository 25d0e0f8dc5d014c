package records

import (
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A move to a new vault leaves notes in both vaults. They are ordinary writes, to records that have no date and no
// field, and so are never shown. Any member can write them: they decide what the owner is told, never whom a device trusts.
const (
	// NotesRecord has the first six kinds.
	NotesRecord uint64 = 0x6d6f76696e670000
	// KeyMovedTo, in the old vault, has the ID of the new one.
	KeyMovedTo = "m"
	// TagTaken, in the new vault, is followed by the old one's ID and a unique number. It lists tickets.
	TagTaken = 't'
	// TagReader, in the new vault or beside a purge, is followed by the ID of a device that an old one had removed, a unique number and its name. It lists dates.
	TagReader = 'e'
	// TagErased, in the new vault, is followed by the old one's ID. It lists authors, each with the number of its last edit that was erased there.
	TagErased = 'n'
	// TagLedger, in any vault, is followed by a unique number. It lists keyed digests of the IDs of imported items.
	TagLedger = 'v'
	// TagPurgedItem, in any vault, is followed by the keyed digest of an imported item's ID. It has the key; see purged_items.go.
	TagPurgedItem = 'y'
	// KeyCredit, in the record whose ID is that of an edit or is a change's NoteRecord, has the ID and name of the device that wrote its values in an old vault.
	KeyCredit = "w"
	// KeyAcceptedOf, in the record whose ID is that of an edit or is a change's NoteRecord, has the ID of the device whose
	// held values that accepts, or whose purged ones it brings back. A checkpoint forgets the originals.
	KeyAcceptedOf = "o"

	TicketsPerNote = 2048
)

// Notes returns the current notes of moves between vaults.
func (s *State) Notes() Heads {
	if r := s.records[NotesRecord]; r != nil {
		return r.Heads(nil)
	}
	return nil
}

// MovedTo returns the vault to which the owner is said to have moved, and the revision that says so.
func (s *State) MovedTo() (vault format.Hash, by Origin, moved bool) {
	of := s.Notes().Of(KeyMovedTo)
	if len(of) == 0 || of[0].Unset() {
		return vault, by, false
	}
	copy(vault[:], of[0].Value)
	return vault, of[0].Of.src.Origin, true
}

// Credited is show, with the device that wrote the value in an old vault.
func (s *State) Credited(w Write, path string, current bool) Value {
	v := w.Show(path, current)
	v.AcceptedOf = s.acceptedOf(w.Of)
	id, name := s.EarlierAuthor(w.Of)
	if v.Earlier = name; name != "" && !w.Of.Applied() { // as in change.writer
		v.Writer = id
	}
	return v
}

// EarlierAuthor returns the device that wrote a change in an old vault, or no name. Only the change's own signer can say which.
func (s *State) EarlierAuthor(c *Change) (id format.DeviceID, name string) {
	r := s.records[c.src.Edit]
	if r == nil {
		r = s.records[NoteRecord(c.id)]
	}
	if r == nil {
		return id, ""
	}
	for _, credit := range r.Heads(nil).Of(KeyCredit) {
		var said format.DeviceID
		if rest := credit.Value[copy(said[:], credit.Value):]; credit.Of.src.Author == c.src.Author && codec.ValidName(rest, MaxName) {
			id, name = said, strings.Clone(rest)
		}
	}
	return id, name
}

// NoteRecord returns the ID of the record for notes about one change.
func NoteRecord(id codec.ChangeID) uint64 { return codec.Derive("keystead note 1", id[:]) }

func (s *State) acceptedOf(c *Change) *format.DeviceID {
	notes := []*Merged{s.records[NoteRecord(c.id)]}
	if _, accepted := c.Accepts(); accepted {
		notes = append(notes, s.records[c.src.Edit])
	}
	for _, r := range notes {
		if r == nil {
			continue
		}
		for _, note := range r.Heads(nil).Of(KeyAcceptedOf) {
			if note.Of.src.Author == c.src.Author && len(note.Value) == len(format.DeviceID{}) {
				return new(format.DeviceID([]byte(note.Value)))
			}
		}
	}
	return nil
}
