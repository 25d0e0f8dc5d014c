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
func (s *State) Attachments() []format.Hash { return s.attachmentsOf(s.keepsAttachment) }

// PresentAttachments returns those of them that belong to values which apply and have not been replaced.
func (s *State) PresentAttachments() []format.Hash {
	return s.attachmentsOf(func(w write) bool { return w.of.applied() && !w.dead() })
}

// AttachmentsWithout returns a snapshot's chunks, less those of old and held values that have a lost one.
func (s *State) AttachmentsWithout(lost Lost) []format.Hash {
	return s.attachmentsOf(func(w write) bool {
		if w.of.applied() && !w.dead() {
			return true
		}
		return (w.of.applied() || !s.discarded(w)) && !slices.ContainsFunc(w.appendChunks(nil), lost)
	})
}

// attached lists the families that have had an attachment. Few have, and some questions about them come with every edit.
type attached struct {
	walk
	families map[family]struct{}
}

func (s *State) withAttachments() map[family]struct{} {
	x := &s.attached
	if x.families == nil {
		x.families = map[family]struct{}{}
	}
	x.s = s
	x.finish(func(f family, first *record) {
		for m := range s.members(first) {
			for c := range m.all() {
				for w := range c.writes() {
					if len(w.chunks) > 0 {
						x.families[f] = struct{}{}
					}
				}
			}
		}
	})
	return x.families
}
