package records

import (
	"bytes"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Drafting an edit needs records that do not exist yet, and merges of changes that the vault no longer has.
// What this file makes belongs to the caller, and is no part of a vault's State.

// Unwritten returns a record that has no changes yet.
func Unwritten(id uint64, path string) *Merged { return &Merged{id: id, path: path} }

// WholeFamily returns a record with the live changes of all of r's family, however those are shown.
func (s *State) WholeFamily(r *Merged) *Merged {
	whole := new(Merged)
	for m := range s.Members(r) {
		whole.live = append(whole.live, m.live...)
	}
	return whole
}

// ShowAll works out what the owner would see of a scratch State.
func (s *State) ShowAll() {
	for _, r := range s.records {
		if r.shown == nil {
			s.refresh(r)
		}
	}
}

// Rename gives a record of a scratch State another path, by which that cannot look it up.
func (r *Merged) Rename(path string) { r.path = path }

// Detached returns a copy that is in no State, and keeps no snapshot in memory.
func (c *Change) Detached() Change {
	return Change{id: c.id, alias: c.alias, dead: c.dead, raw: bytes.Clone(c.raw), src: new(*c.src)}
}

// With returns a copy that has another encoding, and other dead writes.
func (c *Change) With(raw []byte, dead uint64) Change {
	other := *c
	other.raw, other.dead = raw, dead
	return other
}

// CarriedBy returns a copy that comes from another revision.
func (c *Change) CarriedBy(src Source) Change {
	other := *c
	other.src = &src
	return other
}

// NewScratch returns an empty State to which changes can be added one by one. Call ShowAll before reading its records.
func NewScratch() *State {
	return &State{
		records: map[uint64]*Merged{}, changes: map[codec.ChangeID]*Change{}, waiting: map[codec.ChangeID][]*Change{}, paths: map[string][]*Merged{},
	}
}
