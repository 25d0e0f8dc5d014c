package records

import (
	"iter"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Nothing proves the ID that a bare body states, and a removed device must not be able to give its words the ID of
// another's change. So while its revision does not apply, a bare change is a stand-in, with a hash for its ID.
// A revision can come to apply or stop, and later edits name whichever ID their authors saw. It answers to both.

// nameBare gives a bare change its second ID, which is its first while its revision is held.
func (c *Change) nameBare(hash codec.ChangeID, held bool) {
	if c.alias = &hash; held {
		c.swapNames()
	}
}

func (c *Change) swapNames() {
	id := c.id
	c.id, c.alias, c.standIn = *c.alias, &id, !c.standIn
}

// statedID is the ID that a change has in its body.
func (c *Change) statedID() codec.ChangeID {
	if c.standIn {
		return *c.alias
	}
	return c.id
}

// unmask makes a stand-in one more copy of the change that it claims to be, if s has or has had that.
// Its words then count for nothing, and nor does what it says is dead.
func (s *State) unmask(c *Change) {
	if !c.standIn {
		return
	}
	if _, gone := s.gone[*c.alias]; gone || s.changes[*c.alias] != nil {
		c.swapNames()
		c.unknown = c.dead
	}
}

// addAlias lets a change answer to a second ID, and returns its writes that have been replaced under that one.
func (s *State) addAlias(c *Change, alias *codec.ChangeID) (dead uint64) {
	if s.aliases == nil {
		s.aliases = map[codec.ChangeID][]*Change{}
	}
	c.alias, s.aliases[*alias] = alias, append(s.aliases[*alias], c)
	for _, child := range s.waiting[*alias] {
		dead |= child.replaces(c)
	}
	return dead
}

// ParentsOf yields the changes that answer to the IDs which c names.
func (s *State) ParentsOf(c *Change) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		for id := range c.Header().ParentIDs() {
			if p := s.changes[id]; p != nil && !yield(p) {
				return
			}
			for _, p := range s.aliases[id] {
				if !yield(p) {
					return
				}
			}
		}
	}
}
