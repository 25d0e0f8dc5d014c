// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"bytes"

	"keystead.example/keystead/internal/proto/format"
)

// Confirms reports whether s has each live value that applies in other, just so and from the same revision.
func (s *State) Confirms(other *State) bool {
	for id, theirs := range other.changes {
		if theirs.spent || !theirs.Applied() {
			continue
		}
		ours := s.changes[id]
		if ours == nil || !ours.Applied() || ours.dead&^theirs.dead != 0 {
			return false
		}
		if ours.src.Origin != theirs.src.Origin || !bytes.Equal(ours.only(theirs.dead), theirs.only(theirs.dead)) {
			return false
		}
	}
	return true
}

// only encodes a change with some of its writes left out.
func (c *Change) only(leftOut uint64) []byte {
	b := c.Header().Append(nil)
	for w := range c.Writes() {
		if leftOut&w.Bit() == 0 {
			b = w.Append(b)
		}
	}
	return b
}

// AllFrom reports whether every change of s comes from a revision that passes.
func (s *State) AllFrom(pass func(Origin) bool) bool {
	for _, c := range s.changes {
		if !pass(c.src.Origin) {
			return false
		}
	}
	return true
}

// CopiesOf returns the revisions in s that are copies of those that pass.
func (s *State) CopiesOf(pass func(original format.Ref) bool) map[Origin]bool {
	copies := map[Origin]bool{}
	for _, c := range s.changes {
		if c.src.original.Seq != 0 && pass(c.src.original) {
			copies[c.src.Origin] = true
		}
	}
	return copies
}
