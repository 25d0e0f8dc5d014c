package records

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// An attachment's chunks can be lost for good, as when its author's disk dies before it has sent them.
// If it is held, or has been removed or replaced, a device can do without them.

// Lost tells whether a chunk will never come.
type Lost func(format.Hash) bool

// Attachments returns the chunks that a snapshot refers to.
func (s *State) Attachments() []format.Hash { return s.attachments(s.oldValues()) }

// PresentAttachments returns those of them that belong to values which apply and have not been replaced.
func (s *State) PresentAttachments() []format.Hash {
	return s.attachmentsOf(nil, func(w write) bool { return w.of.applied() })
}

// AttachmentsWithout returns a snapshot's chunks, less those of old and held values that have a lost one.
func (s *State) AttachmentsWithout(lost Lost) []format.Hash {
	return s.attachmentsOf(s.oldValues(), func(w write) bool {
		if w.of.applied() && !w.dead() {
			return true
		}
		return (w.of.applied() || !s.discarded(w)) && !slices.ContainsFunc(w.appendChunks(nil), lost)
	})
}
