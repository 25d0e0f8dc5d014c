package records

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// An attachment's chunks can be lost for good, as when its author's disk dies before it has sent them.
// If it is held, or has been removed or replaced, a device can do without them.

// Lost tells whether a chunk will never come.
type Lost func(format.Hash) bool

// Attachments returns the chunks that a snapshot refers to.
func (s *State) Attachments() []format.Hash { return s.attachmentsOf(s.keepsAttachment) }

// PresentAttachments returns those of them that belong to values which apply and have not been replaced.
func (s *State) PresentAttachments() []format.Hash {
	return s.attachmentsOf(func(w Write) bool { return w.Of.Applied() && !w.Dead() })
}

// AttachmentsWithout returns a snapshot's chunks, less those of old and held values that have a lost one.
func (s *State) AttachmentsWithout(lost Lost) []format.Hash {
	return s.attachmentsOf(func(w Write) bool {
		if w.Of.Applied() && !w.Dead() {
			return true
		}
		return (w.Of.Applied() || !s.discarded(w)) && !slices.ContainsFunc(w.AppendChunks(nil), lost)
	})
}

// attached lists the families that have had an attachment. Few have, and some questions about them come with every edit.
type attached struct {
	walk
	families map[codec.Family]struct{}
}

func (s *State) withAttachments() map[codec.Family]struct{} {
	x := &s.attached
	if x.families == nil {
		x.families = map[codec.Family]struct{}{}
	}
	x.s = s
	x.finish(func(f codec.Family, first *Merged) {
		for m := range s.Members(first) {
			for c := range m.All() {
				for w := range c.Writes() {
					if len(w.Chunks) > 0 {
						x.families[f] = struct{}{}
					}
				}
			}
		}
	})
	return x.families
}
