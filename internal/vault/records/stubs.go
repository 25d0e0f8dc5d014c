package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A snapshot forgets a purge, but a copy of a purged value may come at any time, and an absent original could also be
// one that has yet to arrive. So a purge leaves a stub of each change that it has seen. Stubs are kept apart from their
// records, since a record's ID would confirm a guess of its path.

// StubsRecord has the stubs of all purges. It has no date and no field, and so is never shown.
const StubsRecord uint64 = 0x7075726765640000

// noteStubs indexes a change of the StubsRecord.
func (s *State) noteStubs(c *Change) {
	if s.stubs == nil {
		s.stubs = map[codec.Stub][]*Change{}
	}
	list, _ := c.Find(codec.KeyStubs)
	for stub := range list.Stubs() {
		s.stubs[stub] = append(s.stubs[stub], c)
	}
}

func (s *State) hasStub(stub codec.Stub) bool {
	return slices.ContainsFunc(s.stubs[stub], (*Change).stands)
}

func (c *Change) stands() bool { return c.Applied() && c.dead == 0 }

// HasStub reports whether a purge that applies has left a stub of a change.
func (s *State) HasStub(id codec.ChangeID) bool { return s.hasStub(codec.StubOf(id)) }

// VoidedBy returns the edits that have purged the record of a copy, and had seen the write for which it stands.
func (s *State) VoidedBy(c *Change) (purges []Origin) {
	line := s.lineOf(c.id)
	if len(line) == 1 {
		return nil
	}
	for _, id := range line {
		stub := codec.StubOf(id)
		if c.Revives() {
			stub = stub.OfRevival()
		}
		for _, list := range s.stubs[stub] {
			if list.stands() {
				purges = append(purges, list.src.Origin)
			}
		}
	}
	return purges
}

// StubLists returns the lists that all have agreed on and that void nothing, and the others that this device has written.
func (s *State) StubLists() (done, own Heads) {
	r := s.records[StubsRecord]
	if r == nil || s.Agreed == nil {
		return nil, nil
	}
	needed := map[Origin]bool{}
	for _, c := range s.copies {
		for _, o := range s.VoidedBy(c) {
			needed[o] = true
		}
	}
	for _, list := range r.Heads(nil).Of(codec.KeyStubs) {
		switch o := list.Of.src.Origin; {
		case needed[o]:
		case s.Agreed(o):
			done = append(done, list)
		case s.Revocable != nil && !s.Revocable(o):
			own = append(own, list)
		}
	}
	return done, own
}

// Revives reports whether a change is a copy that its author wants in spite of a purge.
func (c *Change) Revives() bool {
	for w := range c.Writes() {
		return w.Flags&codec.WriteRevives != 0
	}
	return false
}

// touchStubbed appends to stale the records with copies that new stubs may have made void.
func (s *State) touchStubbed(stale []*Merged) []*Merged {
	if r := s.records[StubsRecord]; r == nil || !r.stale {
		return stale
	}
	for _, c := range s.copies {
		if c.void != (s.VoidedBy(c) != nil) {
			stale = touch(stale, s.records[c.Header().Record])
		}
	}
	return stale
}
