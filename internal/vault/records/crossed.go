package records

import (
	"iter"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// Edits to different fields all apply, so a new address from one device meets a new password from another in no conflict.
// But nobody has put those two together. Until one of them is saved again, a client asks before it gives that site that secret.

// crossing tells which of a record's changes were surely made without sight of each other.
type crossing struct {
	s     *State
	heads Heads
	// writes has those to the record's addresses, patterns and secrets, replaced ones too, newest first.
	writes Heads
	// notes are those of KeyCrossed. A move and a purge of the history forget who had seen what, so they write down the pairs that had crossed.
	notes Heads
	// repeats has the edits that write earlier values again, and say nothing of what goes together: undos, and refusals of a file.
	repeats map[uint64]bool
	// copied is set if a note says what the authors of some copies had seen.
	copied *branches
}

// crossingOf returns nothing for a record whose secrets and addresses all came in one edit, as most did.
func (s *State) crossingOf(r *Merged) (x crossing, ok bool) {
	if r.twins == nil && (r.Changes == nil || r.Changes.Next == nil) {
		return x, false
	}
	x.s, x.heads = s, r.Heads(nil)
	x.notes = x.heads.Of(codec.KeyCrossed)
	if ok = len(x.notes) > 0; x.heads.Has(codec.KeySight) {
		x.copied, ok = new(s.ancestryOf(r)), true
	}
	x.repeats = map[uint64]bool{}
	for _, c := range r.History() {
		_, isUndo := c.Find(codec.KeyPutBack)
		if _, settles := c.Find(KeyOffer); isUndo || settles && !c.Imported() {
			x.repeats[c.src.Edit] = true
		}
		for w := range c.Writes() {
			if w.Key[0] != codec.TagField || w.IsRival() || !r.Remembers(w) {
				continue
			}
			if name := w.Key[1:]; isFilledSecret(name) || site.IsField(name) || site.IsPattern(name) {
				x.writes = append(x.writes, w)
				ok = ok || x.original(c).src.Edit != x.original(x.writes[0].Of).src.Edit
			}
		}
	}
	return x, ok
}

// original returns the change that c only carries along, if that is still known, or else c.
func (x crossing) original(c *Change) *Change {
	if id, isCopy := c.Repeats(); isCopy && x.s.Change(id) != nil {
		return x.s.Change(id)
	}
	return c
}

// areApart reports whether neither change's author had seen the other. It is false where the history no longer shows that,
// since an ordinary login must not be doubted for good once its history has been purged or moved.
func (x crossing) areApart(a, b *Change) bool {
	if x.isBrought(a) || x.isBrought(b) {
		return !x.heads.HistoryPurged() && !x.copied.saw(Write{Of: a}, Write{Of: b}) && !x.copied.saw(Write{Of: b}, Write{Of: a})
	}
	if x.copied != nil && a.isMoved() && b.isMoved() { // The move has noted the pairs that had crossed.
		return false
	}
	earlier, later := x.original(a), x.original(b)
	if NewestFirst(earlier, later) < 0 {
		earlier, later = later, earlier
	}
	_, isCopy := earlier.Repeats()
	if isCopy || earlier.src.Edit == later.src.Edit || x.heads.purgedTogether(earlier, later) {
		return false
	}
	if isLastEdit(earlier) && isLastEdit(later) {
		return true
	}
	seen := map[*Change]bool{later: true}
	for todo := []*Change{later}; len(todo) > 0; todo = todo[1:] {
		c := todo[0]
		if x.original(c).src.Edit == earlier.src.Edit || x.hasLostPast(c, earlier) {
			return false
		}
		for p := range x.s.ParentsOf(c) {
			if !seen[p] {
				seen[p], todo = true, append(todo, p)
			}
		}
	}
	return true
}

// isBrought reports whether a change has a value that a follower brought, with a note of what its author had seen.
func (x crossing) isBrought(c *Change) bool {
	_, isAccepted := c.Accepts()
	return isAccepted && x.copied != nil && x.copied.noted[c] != nil
}

// isLastEdit reports whether a change has the mark of an edit, and no later edit has seen that.
func isLastEdit(c *Change) bool {
	mark, ok := c.Find(codec.KeyState)
	return ok && !mark.Dead() && c.Applied() && mark.Flags&codec.WriteFiller == 0
}

// hasLostPast reports whether c's author may have seen an earlier change although c's parents do not lead to that.
// Every edit names the marks of those before it, so its parents are complete only if it has a mark of its own.
func (x crossing) hasLostPast(c, earlier *Change) bool {
	h := c.Header()
	if h.Clock <= earlier.Header().Clock && !c.isMoved() {
		return false
	}
	for id := range h.ParentIDs() {
		if x.s.Change(id) == nil {
			return true
		}
	}
	_, isCopy := c.Repeats()
	_, isMarked := c.Find(codec.KeyState)
	return c.isMoved() || c.PastErased() || !isMarked && !isCopy
}

// wereTogether reports whether anybody who saved a secret's value had an address that fits, or saved one in sight of it.
func (x crossing) wereTogether(secret Write, fits func(Write) bool) bool {
	for _, saved := range x.writes {
		if saved.Key != secret.Key || !saved.Same(secret.Cell) {
			continue
		}
		note, isNoted := x.noteOn(saved, fits)
		replaced := map[string]Heads{} // the addresses that its writer had seen, so far
		for _, address := range x.writes {
			if isFilledSecret(address.Key[1:]) || isNoted && isBefore(address, note) || x.wereSavedApart(saved, address) {
				continue
			}
			isGone := slices.ContainsFunc(replaced[address.Key], func(by Write) bool { return by.Of.Names(address.Of.id) })
			if fits(address) && !isGone && !x.wasReplacedFor(saved, address) {
				return true
			}
			if NewestFirst(saved.Of, address.Of) <= 0 || x.isBrought(saved.Of) && x.copied.saw(saved, address) {
				replaced[address.Key] = append(replaced[address.Key], address)
			}
		}
	}
	return false
}

// wereSavedApart is areApart for two writes, or for those that they have put back.
func (x crossing) wereSavedApart(a, b Write) bool {
	return x.areApart(a.Of, b.Of) || len(x.repeats) > 0 && x.areApart(x.firstSaved(a).Of, x.firstSaved(b).Of)
}

// firstSaved returns the write that such edits have repeated as w, or else w.
func (x crossing) firstSaved(w Write) Write {
	for _, earlier := range x.writes {
		if x.repeats[w.Of.src.Edit] && NewestFirst(w.Of, earlier.Of) < 0 && sameWrite(w.Cell, earlier.Cell) {
			w = earlier
		}
	}
	return w
}

// noteOn returns a note which says that a secret had crossed a present address that fits.
func (x crossing) noteOn(secret Write, fits func(Write) bool) (Write, bool) {
	for _, note := range x.notes {
		if isBefore(secret, note) && slices.ContainsFunc(x.writes, func(address Write) bool {
			return strings.Contains(note.Value, crossedPair(secret, address)) && isBefore(address, note) && !address.Dead() && fits(address)
		}) {
			return note, true
		}
	}
	return Write{}, false
}

// isBefore reports whether a write is among those that a note speaks of.
func isBefore(w, note Write) bool {
	return w.Of.isMoved() || !note.Of.isMoved() && NewestFirst(note.Of, w.Of) < 0
}

// wasReplacedFor reports whether an address's writer had another value in a secret's place already.
func (x crossing) wasReplacedFor(secret, address Write) bool {
	return secret.Dead() && slices.ContainsFunc(x.writes, func(by Write) bool {
		return by.Key == secret.Key && by.Of.Names(secret.Of.id) && NewestFirst(address.Of, by.Of) <= 0 && !x.areApart(by.Of, address.Of)
	})
}

// unseen returns the secrets among some present values that were never together with an address that fits.
func (x crossing) unseen(h Heads, fits func(Write) bool) Heads {
	return slices.DeleteFunc(slices.Clone(h), func(w Write) bool {
		return w.Key[0] != codec.TagField || !isFilledSecret(w.Key[1:]) || w.Value == "" || w.IsRival() || x.wereTogether(w, fits)
	})
}

// bringsPage reports whether a write is an address or a pattern that, by itself, would give a page the login.
func (w Write) bringsPage(page site.Page) bool {
	if saved, ok := w.address(); ok {
		return page.Gets(saved)
	}
	_, fits := site.Rules{w.Key[1:]: {w.Value}}.Allow(page)
	return w.bringsPages() && fits
}

// isCrossed reports whether a page is given a secret that was saved without sight of the page's address.
func (s *State) isCrossed(r *Merged, page site.Page, l Login) bool {
	x, ok := s.crossingOf(r)
	if !ok {
		return false
	}
	given := slices.DeleteFunc(r.Heads(nil), func(w Write) bool {
		hasIt := func(side Side) bool { return side.Fields[w.Key[1:]] == w.Value }
		return !hasIt(Side{Fields: l.Fields}) && !slices.ContainsFunc(l.Sides, hasIt)
	})
	return len(x.unseen(given, func(w Write) bool { return w.bringsPage(page) })) > 0
}

// crossedPairs leaves out what a rebuilt record sets apart. It yields each present secret of a record with each address or pattern that was saved without sight of it.
func (s *State) crossedPairs(r *Merged) iter.Seq2[Write, Write] {
	return func(yield func(secret, address Write) bool) {
		x, ok := s.crossingOf(r)
		if !ok {
			return
		}
		present := slices.DeleteFunc(slices.Clone(x.heads), s.Apart(r).Has)
		for _, address := range slices.DeleteFunc(slices.Clone(present), func(w Write) bool { return !w.bringsPages() || w.IsRival() }) {
			page, err := site.ParsePage(address.Value)
			fits := func(w Write) bool {
				return w.Value == address.Value || err == nil && address.isAddress() && w.bringsPage(page)
			}
			for _, secret := range x.unseen(present, fits) {
				if !yield(secret, address) {
					return
				}
			}
		}
	}
}

// CrossedAddresses names the fields whose addresses or patterns were saved without sight of one of a record's present secrets.
func (s *State) CrossedAddresses(r *Merged) (fields []string) {
	for _, address := range s.crossedPairs(r) {
		fields = append(fields, strings.Clone(address.Key[1:]))
	}
	return slices.Compact(fields)
}

// crossedPair is a line of KeyCrossed. No field's name has a control character.
func crossedPair(secret, address Write) string {
	return "\n" + secret.Key[1:] + "\t" + address.Key[1:] + "\n"
}

// CrossedNote returns the write that a record whose secrets and addresses have crossed gets when it is written anew, or its history is purged.
func (s *State) CrossedNote(r *Merged) (note codec.Cell, isCrossed bool) {
	for secret, address := range s.crossedPairs(r) {
		if pair := crossedPair(secret, address); len(note.Value)+len(pair) <= codec.MaxValue {
			note.Key, note.Value = codec.KeyCrossed, note.Value+pair
		}
	}
	return note, note.Key != ""
}
