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

// branches tells what each writer of a record had seen.
type branches struct {
	writes  map[string]Heads // to each field, replaced ones too, newest first
	parents map[*Change][]*Change
	seen    map[*Change]map[*Change]bool
	// accepted has the acceptances of each held change, and putBack the write for which each of an undo's stands.
	accepted map[*Change][]*Change
	putBack  map[Slot]Write
}

func (s *State) branchesOf(r *Merged) branches {
	b := branches{map[string]Heads{}, map[*Change][]*Change{}, map[*Change]map[*Change]bool{}, map[*Change][]*Change{}, map[Slot]Write{}}
	// A move to a new vault puts all old values in one line, whoever had seen them. But it makes one edit of each
	// device's changes, and a device has seen its own.
	later, repeated := map[uint64]*Change{}, map[uint64]Heads{}
	for _, c := range slices.SortedFunc(r.All(), NewestFirst) {
		if c.Header().Flags&codec.ChangeMoved == 0 {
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

// had returns the values that w's writer had in a field: several, if they were in conflict.
func (b branches) had(w Write, key string) (had Heads) {
	for _, old := range b.writes[key] {
		if b.saw(w, old) && !slices.ContainsFunc(had, func(later Write) bool { return b.saw(later, old) }) {
			had = append(had, old)
		}
	}
	return had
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
		if had := b.had(address, w.Key); !had.Conflicting() && slices.ContainsFunc(had, func(o Write) bool { return o.Of == w.Of }) && b.takesAlong(address) {
			together = append(together, Heads{address})
		}
	}
	for _, addresses := range together {
		some, all := allFit(page, addresses)
		here, anywhere = here || some && all, anywhere || some
	}
	return here, anywhere
}

// takesAlong reports whether an address was saved for all that its writer had. One that replaced those of several sites, or was put back, was not.
func (b branches) takesAlong(address Write) bool {
	_, putBack := b.putBack[address.Slot()]
	rivals := b.before(address).had(address, address.Key)
	return !putBack && !ofSeveralSites(rivals)
}

// before returns the record as w's writer found it.
func (b branches) before(w Write) branches {
	past := b
	past.writes = map[string]Heads{}
	for key, writes := range b.writes {
		past.writes[key] = slices.DeleteFunc(slices.Clone(writes), func(o Write) bool { return o.Of == w.Of || !b.saw(w, o) })
	}
	return past
}

func fitsOne(page site.Site, addresses Heads) bool {
	return slices.ContainsFunc(addresses, func(w Write) bool { saved, ok := w.address(); return ok && page.Gets(saved) })
}

// isChoice reports whether a write picks one of the addresses that it replaces.
func isChoice(w Write, replaced Heads) bool {
	chosen, ok := w.address()
	return ok && len(replaced) > 1 && fitsOne(chosen, replaced)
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

// choice is a write that picked one of the rival addresses which it replaced, or ended a conflict between sites with none of them.
type choice struct {
	Write
	rivals Heads
	past   branches
}

// sides returns the sites that a value must have been saved for, all of them, to come along. A third address or a removal
// does not say which side was meant, so it keeps only what each side had.
func (c choice) sides() (sites []site.Site) {
	of := c.rivals
	if isChoice(c.Write, c.rivals) {
		of = Heads{c.Write}
	}
	for _, w := range of {
		if saved, ok := w.address(); ok {
			sites = append(sites, saved)
		}
	}
	return sites
}

func (b branches) choices() (all []choice) {
	for key, writes := range b.writes {
		for _, w := range writes {
			if site.IsField(key[1:]) {
				past := b.before(w)
				if rivals := past.had(w, key); isChoice(w, rivals) || ofSeveralSites(rivals) {
					all = append(all, choice{w, rivals, past})
				}
			}
		}
	}
	return all
}

// leftBehind returns a test for values that were saved only for one side of a conflict of addresses, and not the page's.
// To choose one of two addresses is not to move the other's values there, and nor is to go back on that choice.
func (b branches) leftBehind(page site.Site) func(Write) bool {
	choices := b.choices()
	return func(w Write) bool {
		w = b.first(w)
		_, accepted := w.Of.Accepts() // A snapshot forgets what its author had seen.
		return !site.IsField(w.Key[1:]) && slices.ContainsFunc(choices, func(c choice) bool {
			chosen, _ := c.address()
			here, anywhere := c.past.meantFor(page, w)
			had := b.had(w, c.Key)
			lost := fitsOne(page, c.rivals) && !page.Gets(chosen)
			comesAlong := !lost && !slices.ContainsFunc(c.sides(), func(side site.Site) bool {
				taken, _ := c.past.meantFor(side, w)
				return !taken && !fitsOne(side, had)
			})
			return !b.saw(w, c.Write) && (anywhere || accepted && ofSeveralSites(c.rivals)) && !here && !fitsOne(page, had) && !comesAlong
		})
	}
}

// mayHaveChosenAddress reports whether a record has had enough addresses for two rivals and a choice.
func (r *Merged) mayHaveChosenAddress() bool {
	n := 0
	for c := range r.All() {
		for w := range c.Writes() {
			if w.Key[0] == codec.TagField && site.IsField(w.Key[1:]) {
				n++
			}
		}
	}
	return n > 2
}

// forPage returns those of a field's current values that a page may have. Disputed says that the record's address is in
// conflict with one that the page does not get.
func (b branches) forPage(page site.Site, of Heads, disputed bool) Heads {
	kept := slices.DeleteFunc(slices.Clone(of), func(w Write) bool {
		if saved, ok := w.address(); ok {
			return !page.Gets(saved)
		}
		here, anywhere := b.meantFor(page, w)
		return !here && (anywhere || disputed)
	})
	// The record has been given a new address, and its values go with it. An import's rival does not take their place.
	if isOurs := func(w Write) bool { return !w.IsRival() }; !disputed && !slices.ContainsFunc(kept, isOurs) {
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
	if had := b.had(w, of[0].Key); len(had) == 1 && w.Of.Header().Flags&codec.ChangeMoved == 0 {
		return had[0], true
	}
	return of[0], of[0].Of.Header().Record == w.Of.Header().Record // A twin's value is of another login.
}

// fieldsFor returns the current values of each field, and those of them that a page may have. mixed is as in Login.
func (b branches) fieldsFor(page site.Site, h Heads) (all, kept []Heads, mixed bool) {
	all = slices.DeleteFunc(slices.Collect(h.ByKey()), func(of Heads) bool { return of[0].Key[0] != codec.TagField || isApart(of[0].Key[1:]) })
	disputed := false
	for _, of := range all {
		if _, fit := allFit(page, of); ofSeveralSites(of) {
			mixed, disputed = true, disputed || !fit
		}
	}
	leftBehind := b.leftBehind(page)
	for i, of := range all {
		left := slices.DeleteFunc(slices.Clone(of), leftBehind)
		kept = append(kept, b.forPage(page, left, disputed && !b.disputedSince(page, all, left)))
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
	return r.mayHaveChosenAddress()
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
