package records

import (
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// A record merges field by field, but a login is an address, a name and a password together. Where values conflict, the
// shown ones may be one writer's address and another's password. This file puts each value back with its own.

const keyPassword = string(rune(codec.TagField)) + "password"

// Login is a record as one page may have it. Its Fields lack what was saved for another site.
type Login struct {
	Record
	// Sides is empty unless a field has a conflict.
	Sides []Side
	// Mixed says that the record has the logins of several sites.
	Mixed bool
	// SavedFor is the host whose login this is, if that is only a sibling of the page's.
	SavedFor string
	// Crossed says that one of its secrets was saved without sight of the page's address. See crossed.go.
	Crossed bool
}

// Side is a record's fields as the writer of one value in a conflict had them.
type Side struct {
	Of     Value
	Fields map[string]string
}

// address returns the site that a write names. One that is no address is the zero Site, which no page gets.
func (w Write) address() (saved site.Site, ok bool) {
	if w.Key[0] != codec.TagField || w.Unset() || w.Value == "" || !site.IsField(w.Key[1:]) {
		return saved, false
	}
	saved, _ = site.Parse(strings.Clone(w.Value))
	return saved, true
}

func (w Write) isAddress() bool {
	_, is := w.address()
	return is
}

func byKey(a, b Write) int { return strings.Compare(a.Key, b.Key) }

// branches tells what each writer of a record had seen.
type branches struct {
	writes  map[string]Heads // to each field, replaced ones too, newest first
	parents map[*Change][]*Change
	seen    map[*Change]map[*Change]bool
	// accepted has the acceptances of each held change, and putBack the write for which each of an undo's stands.
	accepted map[*Change][]*Change
	putBack  map[Slot]Write
	splits   []siteSplit
	// noted has the changes whose parents a note gives. See sight.go.
	noted map[*Change][]*Change
	// inLines says that a move has left several devices' changes with no note, so that none is known to have seen another's.
	inLines bool
}

func (s *State) branchesOf(r *Merged) branches {
	b := s.ancestryOf(r)
	b.splits = b.findSplits(r.Heads(nil))
	return b
}

// ancestryOf is branchesOf without the splits.
func (s *State) ancestryOf(r *Merged) branches {
	b := branches{
		writes: map[string]Heads{}, parents: map[*Change][]*Change{}, seen: map[*Change]map[*Change]bool{},
		accepted: map[*Change][]*Change{}, putBack: map[Slot]Write{}, noted: r.notedSight(),
	}
	// A move to a new vault puts all old values in one line, whoever had seen them. But it makes one edit of each
	// device's changes, and a device has seen its own. That is all there is to go by where it has left no note.
	later, repeated := map[uint64]*Change{}, map[uint64]Heads{}
	for _, c := range slices.SortedFunc(r.All(), NewestFirst) {
		if noted, is := b.noted[c]; is {
			b.parents[c] = noted
		} else if !c.isMoved() {
			b.parents[c] = slices.Collect(s.ParentsOf(c))
		} else {
			b.parents[later[c.src.Edit]], later[c.src.Edit] = []*Change{c}, c
		}
		if !c.Applied() {
			continue
		}
		if id, ok := c.Accepts(); ok && s.Change(id) != nil {
			b.accepted[s.Change(id)] = append(b.accepted[s.Change(id)], c)
		}
		note, _ := c.Find(codec.KeyPutBack)
		repeated[c.src.Edit] = slices.AppendSeq(repeated[c.src.Edit], s.Mentioned(note))
		for w := range c.Writes() {
			if w.Key[0] == codec.TagField && r.Remembers(w) {
				b.writes[w.Key] = append(b.writes[w.Key], w)
			}
		}
	}
	b.inLines = len(later) > 1
	for _, writes := range b.writes {
		for _, w := range slices.Backward(writes) {
			isFirst := func(first Write) bool {
				return first.Key == w.Key && first.Same(w.Cell) && NewestFirst(w.Of, first.Of) < 0
			}
			if of := repeated[w.Of.src.Edit]; slices.ContainsFunc(of, isFirst) {
				b.putBack[w.Slot()] = b.first(of[slices.IndexFunc(of, isFirst)])
			}
		}
	}
	return b
}

// first returns the write that an undo has put back as w, or else w. An undo says nothing of what goes together.
func (b branches) first(w Write) Write {
	if first, ok := b.putBack[w.Slot()]; ok {
		return first
	}
	return w
}

// saw reports whether earlier is of the same change as w, or of an ancestor.
func (b branches) saw(w, earlier Write) bool {
	if b.seen[w.Of] == nil {
		seen := map[*Change]bool{w.Of: true}
		for todo := []*Change{w.Of}; len(todo) > 0; todo = todo[1:] {
			for _, p := range slices.Concat(b.parents[todo[0]], b.accepted[todo[0]]) {
				if !seen[p] {
					seen[p], todo = true, append(todo, p)
				}
			}
		}
		b.seen[w.Of] = seen
	}
	return b.seen[w.Of][earlier.Of]
}

// seenBy returns those of some writes that w's writer had seen.
func (b branches) seenBy(w Write, some Heads) Heads {
	return slices.DeleteFunc(slices.Clone(some), func(o Write) bool { return !b.saw(w, o) })
}

// latest returns those of some writes, which are newest first, that no other of them has seen.
func (b branches) latest(writes Heads) (left Heads) {
	for _, old := range writes {
		if !slices.ContainsFunc(left, func(later Write) bool { return b.saw(later, old) }) {
			left = append(left, old)
		}
	}
	return left
}

// had returns the values that w's writer had in a field: several, if they were in conflict.
func (b branches) had(w Write, key string) Heads { return b.latest(b.seenBy(w, b.writes[key])) }

// hadAddresses is had, for a field that holds addresses.
func (b branches) hadAddresses(w Write, key string) Heads {
	if !site.IsField(key[1:]) {
		return nil
	}
	return b.had(w, key)
}

// before returns the writes to a field that w's writer found.
func (b branches) before(w Write, key string) Heads {
	return slices.DeleteFunc(b.seenBy(w, b.writes[key]), func(o Write) bool { return o.Of == w.Of })
}

// replacedBy is had, without w's own change.
func (b branches) replacedBy(w Write, key string) Heads { return b.latest(b.before(w, key)) }

// addressesBefore is before, for all the fields that hold addresses.
func (b branches) addressesBefore(w Write) (all Heads) {
	for key := range b.writes {
		if site.IsField(key[1:]) {
			all = append(all, b.before(w, key)...)
		}
	}
	return all
}

// allFit reports whether some writes have an address, and whether the page gets every one.
func allFit(page site.Site, writes Heads) (some, all bool) {
	all = true
	for _, w := range writes {
		if saved, ok := w.address(); ok {
			some, all = true, all && page.Gets(saved)
		}
	}
	return some, all
}

// savedFor reports whether someone put a value together with the page's address, and if not, whether with any.
func (b branches) savedFor(page site.Site, w Write) (here, anywhere bool) {
	for key := range b.writes {
		if site.IsField(key[1:]) {
			fits, some := b.savedIn(key, page, b.first(w))
			here, anywhere = here || fits, anywhere || some
		}
	}
	return here, anywhere
}

// savedIn is savedFor, for the addresses in one field.
func (b branches) savedIn(key string, page site.Site, w Write) (here, anywhere bool) {
	together := []Heads{b.had(w, key)}
	for _, address := range b.writes[key] {
		if had := b.had(address, w.Key); !had.Conflicting() && slices.ContainsFunc(had, func(o Write) bool { return o.Of == w.Of }) {
			together = append(together, Heads{address})
		}
	}
	for _, addresses := range together {
		some, all := allFit(page, addresses)
		here, anywhere = here || some && all, anywhere || some
	}
	return here, anywhere
}

func fitsOne(page site.Site, addresses Heads) bool {
	return slices.ContainsFunc(addresses, func(w Write) bool { saved, ok := w.address(); return ok && page.Gets(saved) })
}

// ofSite returns those of some writes that name the same site as w.
func ofSite(w Write, writes Heads) Heads {
	return slices.DeleteFunc(slices.Clone(writes), func(o Write) bool { return !w.isAddress() || !o.isAddress() || ofSeveralSites(Heads{w, o}) })
}

func ofSeveralSites(writes Heads) bool {
	sites := map[site.Site]bool{}
	for _, w := range writes {
		if saved, ok := w.address(); ok {
			sites[saved] = true
		}
	}
	return len(sites) > 1
}

// mayHaveSplit reports whether a record has had enough addresses for two rivals and a choice, or for two twins to have one each.
func (r *Merged) mayHaveSplit() bool {
	n := 0
	for c := range r.All() {
		for w := range c.Writes() {
			if w.Key[0] == codec.TagField && site.IsField(w.Key[1:]) {
				n++
			}
		}
	}
	return n > 2 || n == 2 && r.twins != nil
}

// forPage returns those of a field's current values that were saved for a page, or for no site.
func (b branches) forPage(page site.Site, of Heads) Heads {
	kept := slices.DeleteFunc(slices.Clone(of), func(w Write) bool {
		if saved, ok := w.address(); ok {
			return !page.Gets(saved)
		}
		here, anywhere := b.meantFor(page, w)
		return !here && anywhere
	})
	// The record has been given a new address, and its values go with it. An import's rival does not take their place.
	if isOurs := func(w Write) bool { return !w.IsRival() }; !slices.ContainsFunc(kept, isOurs) {
		return slices.Concat(slices.DeleteFunc(slices.Clone(of), Write.IsRival), kept)
	}
	return kept
}

// beside returns the value of a field that goes with w, which is one of rivals.
func (b branches) beside(w Write, rivals, of Heads) (Write, bool) {
	related := func(to Write) func(Write) bool {
		return func(o Write) bool { return b.saw(o, to) || b.saw(to, o) }
	}
	if i := slices.IndexFunc(of, func(o Write) bool { return o.Of == w.Of }); i >= 0 {
		return of[i], true
	}
	if i := slices.IndexFunc(of, related(w)); i >= 0 {
		return of[i], true
	}
	// A name or an expiry that was saved with a rival password is that one's alone. Other conflicts undo no edit.
	if w.Key != keyPassword || !slices.ContainsFunc(rivals, related(of[0])) {
		return of[0], true
	}
	if had := b.had(w, of[0].Key); len(had) == 1 && (!w.Of.isMoved() || b.noted[w.Of] != nil || !b.inLines) {
		return had[0], true
	}
	return of[0], of[0].Of.Header().Record == w.Of.Header().Record // A twin's value is of another login.
}

// fieldsFor returns the current values of each field, and those of them that a page may have. mixed is as in Login.
func (b branches) fieldsFor(page site.Site, h Heads) (all, kept []Heads, mixed bool) {
	all = slices.DeleteFunc(slices.Collect(h.ByKey()), func(of Heads) bool { return of[0].Key[0] != codec.TagField || isApart(of[0].Key[1:]) })
	mixed = slices.ContainsFunc(b.splits, func(s siteSplit) bool { return s.isOpen(h) })
	for i, of := range all {
		kept = append(kept, b.forPage(page, slices.DeleteFunc(slices.Clone(of), func(w Write) bool { return b.withholds(page, w, h) })))
		mixed = mixed || of.Conflicting() && len(kept[i].Distinct()) < len(of.Distinct())
	}
	return all, kept, mixed
}

// mayMixSites is false for a record whose every value goes to each of its addresses.
func (r *Merged) mayMixSites() bool {
	if r.tally.Conflicts > 0 {
		for of := range r.Heads(nil).ByKey() {
			if of[0].Key[0] == codec.TagField && of.Conflicting() {
				return true
			}
		}
	}
	return r.mayHaveSplit()
}

// login returns a record that has an address which the page gets, with those of some heads that the page may have.
func (s *State) login(r *Merged, page site.Site, h Heads) Login {
	out := Login{Record: s.whole(r)}
	if !r.mayMixSites() {
		maps.DeleteFunc(out.Fields, func(name, _ string) bool { return isApart(name) })
		return out
	}
	b := s.branchesOf(r)
	all, kept, mixed := b.fieldsFor(page, h)
	out.Mixed = mixed
	shown := slices.Concat(kept...)
	out.Fields, out.User, out.Address = shown.Fields(), shown.firstOf("fusername", "femail"), shown.firstOf("furl")
	var contested []Heads // the passwords first, since most other values belong with one of them
	for i, of := range all {
		if of.Conflicting() && of[0].Key == keyPassword {
			contested = slices.Insert(contested, 0, kept[i])
		} else if of.Conflicting() {
			contested = append(contested, kept[i])
		}
	}
	for _, rivals := range contested {
		for _, w := range rivals {
			if !slices.ContainsFunc(out.Sides, func(o Side) bool { return o.Fields[w.Key[1:]] == w.Value }) {
				out.Sides = append(out.Sides, Side{s.Credited(w, out.Path, false), b.side(w, rivals, kept).Fields()})
			}
		}
	}
	return out
}

// side picks from each field the value that goes with w.
func (b branches) side(w Write, rivals Heads, fields []Heads) (side Heads) {
	side = Heads{w}
	for _, of := range fields {
		if len(of) > 1 && of[0].Key == keyPassword { // The rest must go with one password.
			w, _ = b.beside(w, rivals, of)
			rivals = of
		}
	}
	for _, of := range fields {
		if len(of) == 0 || of[0].Key == side[0].Key {
			continue
		}
		if value, ok := b.beside(w, rivals, of); site.IsField(of[0].Key[1:]) && (!ok || value.Dead()) {
			side = append(side, of[0]) // A side is at a present address.
		} else if ok {
			side = append(side, value)
		}
	}
	return side
}
