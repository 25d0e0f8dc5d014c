package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// Beyond the usual mailboxes an author leaves only word of a backlog, and counts that towards "left". A paired author's word
// keeps its reader behind. Nobody is behind a removed one, so a sweep must remember which boxes had only word.

// Announcement is a swept slot that tells of edits which it does not have.
type Announcement struct {
	_   struct{} `cbor:",toarray"`
	Box format.Digest
	// Tip is the writer's latest revision. It is zero if the slot has no parts and does not open, and so only may tell of any.
	Tip format.Ref
}

// maxAnnounced bounds those, and the tips of whole deposits. A thief can make up writers.
const maxAnnounced = 64

func nameOfBox(box wire.Name) format.Digest { return format.Hash(box).Short() }

// NoteAnnounced follows the reading of such a slot. To reach the bound is a doubt.
func (pl *Places) NoteAnnounced(a *Abandoned, box wire.Name, tip format.Ref) {
	reached := func(t format.Ref) bool { return t.Author == tip.Author && t.Seq >= tip.Seq }
	switch one := (Announcement{Box: nameOfBox(box), Tip: tip}); {
	case slices.Contains(a.Announced, one) || slices.ContainsFunc(a.Reached, reached):
	case len(a.Announced) >= maxAnnounced:
		pl.NoteBound()
	default:
		a.Announced = append(a.Announced, one)
		pl.observer.Unsaved(true)
	}
}

// NoteAnnouncersEdition takes the edition that the writer of such a slot has stated.
func (pl *Places) NoteAnnouncersEdition(a *Abandoned, serial uint64) {
	if serial != 0 && !slices.Contains(a.AnnouncedOn, serial) && len(a.AnnouncedOn) < maxAnnounced {
		a.AnnouncedOn = append(a.AnnouncedOn, serial)
	}
}

// HasSkippedAnnouncers reports whether one of those is unknown here. Its mailboxes then cannot be named.
func (pl *Places) HasSkippedAnnouncers(a *Abandoned) bool {
	return slices.ContainsFunc(a.AnnouncedOn, func(serial uint64) bool {
		return !slices.ContainsFunc(pl.editions.Current().Kept, func(k Edition) bool { return k.List.Serial == serial })
	})
}

// NoteReached follows a deposit that had all that its writer had left. The writer's word elsewhere tells of no more.
func (pl *Places) NoteReached(a *Abandoned, tip format.Ref) {
	below := func(t format.Ref) bool { return t.Author == tip.Author && t.Seq <= tip.Seq }
	a.Announced = slices.DeleteFunc(a.Announced, func(o Announcement) bool { return below(o.Tip) })
	if a.Reached = slices.DeleteFunc(a.Reached, below); len(a.Reached) < maxAnnounced {
		a.Reached = append(a.Reached, tip)
	}
	pl.observer.Unsaved(true)
}

// Announces reports whether a box has told of edits that have not come, and whether it has a slot that may.
func (a *Abandoned) Announces(box wire.Name, hasCome func(format.Ref) bool) (does, may bool) {
	for _, o := range a.Announced {
		if sealed := (o.Tip == format.Ref{}); o.Box == nameOfBox(box) {
			does, may = does || !sealed && !hasCome(o.Tip), may || sealed
		}
	}
	return does, may
}

// hasAnnounced reports whether a writer has such a slot. a may be nil.
func (pl *Places) hasAnnounced(a *Abandoned, writer format.Digest) bool {
	return a != nil && slices.ContainsFunc(a.Announced, func(o Announcement) bool {
		m := pl.trust.Roster().Get(o.Tip.Author)
		return m != nil && format.NameOfWriter(m.LinkDH) == writer
	})
}
